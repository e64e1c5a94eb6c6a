"""The small size of each scenario in bench/scenarios, which asserts correctness only."""

import os
import shutil
import sys

import pytest

from local_cluster import REPOSITORY, parse_report, run_command, wait_until
from loop_disks import replace_disk, unmount_disks_at_exit

SCENARIO_NAMES = ["large-file", "rename-race", "backlog", "half-healed", "server-fault", "disk-loss",
                  "corruption", "full-disk", "quorum-loss", "large-set", "steady-unlink", "restarts",
                  "frame-pieces", "growth"]


@pytest.mark.timeout(600)
@pytest.mark.parametrize("name", SCENARIO_NAMES)
def test_scenario(name):
    result = run_command(sys.executable, REPOSITORY / "bench/scenarios", name, "small", timeout_seconds=590)
    assert parse_report(result)["scenario"] == name


def test_files_with_one_copy_are_repaired_first(cluster):
    """Server 2 has no space for the new files, and server 1 loses its disk and has space for a third."""
    mebibyte = 1 << 20
    content = os.urandom(mebibyte // 4)
    for index in range(1500):
        (cluster.mounts[0] / f"old{index}").write_bytes(content)
    cluster.wait_for_heal()
    cluster.set_store_option("capacity_bytes", 128 * mebibyte)
    with cluster.kill_temporarily(2):
        for index in range(20):
            (cluster.mounts[0] / f"new{index}").write_bytes(content)
    wait_until(lambda: cluster.get_heal_status()["servers"][2]["pending_files"] == 20, "the records")

    def has_stopped_copying():
        status = cluster.get_heal_status()["servers"][1]
        return 0 < (status["pending_files"] or 0) < 1200 and status["bytes_per_second"] == 0

    with unmount_disks_at_exit(cluster):
        cluster.set_store_option("capacity_bytes", 0)
        filler = cluster.get_server_directory(1) / "filler"
        with cluster.kill_temporarily(1):
            replace_disk(cluster, 1, 640)
            free_bytes = shutil.disk_usage(filler.parent).free
        # A disk with less space would be refused, so another program takes the rest once the server has
        # joined. The copy of the data starts a lease later.
        wait_until(lambda: "rebuilding from both peers" in cluster.read_logs()["server-1.log"], "the join",
                   interval_seconds=0.005)
        cluster.control_server("pause", 1)
        run_command("fallocate", "--length", free_bytes - 160 * mebibyte, filler)
        cluster.control_server("resume", 1)
        wait_until(has_stopped_copying, "a full disk on server 1")
        cluster.control_server("kill", 0)
        assert all((cluster.mounts[1] / f"new{index}").read_bytes() == content for index in range(20))
        # The final fsck needs space for a complete repair.
        filler.unlink()
        cluster.control_server("kill", 2)
