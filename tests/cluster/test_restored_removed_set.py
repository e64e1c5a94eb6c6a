"""All sets return to backups from before `set remove`."""

import shutil

import pytest

from local_cluster import parse_report, run_command, run_mendfs, wait_until
from operator_support import expect_failure, run_on_cluster

REBALANCE_TIMEOUT_SECONDS = 280


@pytest.mark.unrecoverable
def test_slots_of_a_removed_set_are_reported_and_can_be_restored(start_cluster, work_directory):
    cluster = start_cluster(2, 0)
    paths = [f"/frame{index}" for index in range(8)]
    (work_directory / "frame").write_text("frame")
    for path in paths:
        run_on_cluster(cluster, "put", work_directory / "frame", path)
    cluster.wait_for_heal()
    cluster.stop()
    run_command("cp", "-a", cluster.directory / "servers", work_directory / "backup")
    cluster.start()
    run_on_cluster(cluster, "set", "drain", 0)
    cluster.wait_for_rebalance(REBALANCE_TIMEOUT_SECONDS)
    run_on_cluster(cluster, "set", "remove", 0)
    cluster.stop()
    for index in range(6):
        shutil.rmtree(cluster.get_server_directory(index))
        (work_directory / "backup" / str(index)).rename(cluster.get_server_directory(index))

    expect_failure(cluster, "is removed", "server", "adopt", "--index", 0, "--set-count", 2)
    for index in (3, 4, 5):
        run_on_cluster(cluster, "server", "adopt", "--index", index, "--set-count", 2)
    cluster.control_server("start", 3, 4, 5)

    def reports_unserved_slots():
        report = parse_report(run_mendfs("status", "--json", "--config", cluster.config, check=False))
        return report["health"] == "unavailable" and "8192 slots have no owner" in str(report["problems"])

    wait_until(reports_unserved_slots, "status reports the slots of set 0")
    cluster.stop()
    config_text = cluster.config.read_text()
    cluster.config.write_text(config_text.replace(", removed = true", "").replace("removed = true\n", ""))
    for index in (0, 1, 2):
        run_on_cluster(cluster, "server", "adopt", "--index", index, "--set-count", 2)
    cluster.start()
    cluster.wait_for_heal()
    run_on_cluster(cluster, "repair")
    assert [run_on_cluster(cluster, "get", path, "-").stdout for path in paths] == ["frame"] * len(paths)
