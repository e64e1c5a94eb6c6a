"""A file is extended while one server holds only half of it. Then each other server is stopped in turn."""

from contextlib import closing

from firewall import Firewall, match_repair_after
from local_cluster import wait_until
from scenario import MIB, Scenario
from sparse_file import SparseFile

VICTIM = 2


def run_scenario(scenario: Scenario) -> None:
    file_bytes = scenario.choose_amount(128, 512) * MIB
    cluster = scenario.start_cluster()
    scenario.calibrate_load()
    firewall = Firewall(scenario, VICTIM)
    with closing(SparseFile(cluster.mounts[0] / "file")) as file, scenario.run_load("half_healed"):
        cluster.control_server("kill", VICTIM)
        file.write_ranges(range(0, file_bytes, MIB), MIB)
        with firewall.drop_packets(match_repair_after(file_bytes // 2)):
            firewall.start_server()
            wait_until(lambda: scenario.get_server_status(VICTIM).get("healed_bytes"), "the first blob")
            for stopped_index in (0, 1):
                file.write_range(max(file.ranges) + 3 * MIB, MIB)
                cluster.control_server("kill", stopped_index)
                file.check_content()
                file.write_range(max(file.ranges) + 2 * MIB, MIB)
                file.write_range(stopped_index * MIB, MIB)
                file.check_content()
                scenario.start_server(stopped_index)
                scenario.wait_until_voting(stopped_index)
            wait_until(firewall.has_dropped_packets, "the copy reaches its quota")
            healed_bytes = scenario.get_server_status(VICTIM)["healed_bytes"]
            scenario.record("healed_share", healed_bytes / file_bytes)
            assert healed_bytes <= file_bytes // 2
        scenario.wait_for_heal()
        file.check_content()
    scenario.check_cluster()
