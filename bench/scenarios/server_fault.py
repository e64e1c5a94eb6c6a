"""Under load, a server is killed, frozen, or cut off in both directions or in one."""

import time
from collections.abc import Iterator
from contextlib import contextmanager

from firewall import INBOUND, OUTBOUND, Firewall
from scenario import Scenario

VICTIM = 1


def run_scenario(scenario: Scenario) -> None:
    cluster = scenario.start_cluster(mount_count=0)
    firewall = Firewall(scenario, VICTIM)
    scenario.calibrate_load()

    @contextmanager
    def kill_server() -> Iterator[None]:
        cluster.control_server("kill", VICTIM)
        yield
        firewall.start_server()

    @contextmanager
    def freeze_server() -> Iterator[None]:
        cluster.control_server("pause", VICTIM)
        yield
        cluster.control_server("resume", VICTIM)

    faults = {"killed": kill_server(), "frozen": freeze_server(),
              "cut_off": firewall.drop_packets("ct mark != 0"),
              "cut_off_inbound": firewall.drop_packets(*INBOUND),
              "cut_off_outbound": firewall.drop_packets(*OUTBOUND)}
    for name, fault in faults.items():
        with scenario.run_load(name):
            time.sleep(1)
            with fault:
                # The full size outlasts every timeout of a connection.
                time.sleep(scenario.choose(2, 8))
            scenario.wait_for_heal()
    scenario.check_cluster()
