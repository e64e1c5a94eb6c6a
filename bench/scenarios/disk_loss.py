"""A disk is wiped, then restored from an old copy, and then its machine is replaced at a new address."""

import errno
import os
import shutil
import time
from contextlib import closing

from firewall import Firewall, match_repair_after
from frames import find_damaged_frames, publish_frames
from local_cluster import get_error_code, run_mendfs, wait_until
from scenario import MIB, Scenario
from sparse_file import SparseFile

VICTIM = 2
REPLACEMENT_ADDRESS = "127.0.0.2:21000"


def check_no_vote(scenario: Scenario) -> None:
    """Starts the server while only one peer runs. If it voted, the two would form a quorum."""
    cluster = scenario.cluster
    with cluster.kill_temporarily(0):
        scenario.start_server(VICTIM)
        assert get_error_code((cluster.mounts[0] / "refused").mkdir) == errno.EROFS
        assert get_error_code(lambda: os.listdir(cluster.mounts[0])) in (errno.EROFS, errno.EIO)
        assert scenario.get_server_status(VICTIM)["state"] != "voting"
        cluster.control_server("kill", VICTIM)
    scenario.wait_until_voting(0)


def rebuild_with_peer_reboot(scenario: Scenario, data_bytes: int) -> None:
    firewall = Firewall(scenario, VICTIM)
    # The blob copy stops before its end, so that the reboot falls within it on any machine.
    limit = match_repair_after(data_bytes // 3)

    def is_voting() -> bool:
        if scenario.get_server_status(VICTIM)["state"] == "voting":
            return True
        firewall.replace_rules(limit)  # The copy of the records must not use up the quota.
        return False

    with firewall.drop_packets(limit):
        firewall.start_server()
        wait_until(is_voting, "the copy of the records", 300)
        scenario.cluster.control_server("kill", 1)
        time.sleep(1)
        scenario.start_server(1)
        scenario.wait_until_voting(1)
        wait_until(firewall.has_dropped_packets, "the limit of the blob copy", 300)
        assert scenario.get_server_status(VICTIM)["pending_files"] > 0


def run_scenario(scenario: Scenario) -> None:
    cluster = scenario.start_cluster()
    server_directory, backup_directory = cluster.get_server_directory(VICTIM), scenario.directory / "backup"
    directory = cluster.mounts[0] / "frames"
    directory.mkdir()
    names = publish_frames(directory, "old", 200)
    with cluster.kill_temporarily(VICTIM):
        shutil.copytree(server_directory, backup_directory)
    scenario.wait_for_heal()
    scenario.calibrate_load()
    (directory / names.pop()).unlink()
    names += publish_frames(directory, "new", 200)
    with closing(SparseFile(cluster.mounts[0] / "large")) as file:
        file.write_ranges(range(0, scenario.choose_amount(64, 1024) * MIB, MIB), MIB)
        for fault in ("wiped", "restored", "replaced"):
            cluster.control_server("kill", VICTIM)
            cluster.control_server("wipe", VICTIM)
            if fault == "restored":
                shutil.copytree(backup_directory, server_directory, dirs_exist_ok=True)
            if fault != "replaced":
                check_no_vote(scenario)
            with scenario.run_load(fault):
                if fault == "replaced":
                    run_mendfs("server", "replace", "--config", cluster.config, "--index", VICTIM,
                               "--address", REPLACEMENT_ADDRESS)
                if fault == "wiped":
                    rebuild_with_peer_reboot(scenario, file.count_data_bytes())
                else:
                    scenario.start_server(VICTIM)
                scenario.wait_for_heal()
        for stopped_index in (0, 1):
            with cluster.kill_temporarily(stopped_index):
                assert sorted(os.listdir(directory)) == sorted(names)
                assert find_damaged_frames(directory, names) == []
                file.check_content()
            scenario.wait_for_heal()
    scenario.check_cluster()
