"""A set returns to a backup from before the first `set add`, while the added set is down."""

import shutil

import pytest

from local_cluster import parse_report, run_command, run_mendfs, wait_until
from operator_support import get_status, run_on_cluster

DIRECTORY_COUNT = 40
REBALANCE_TIMEOUT_SECONDS = 280


@pytest.mark.unrecoverable
def test_backup_from_before_the_growth_serves_no_moved_slot(start_cluster, work_directory):
    cluster = start_cluster(mount_count=0)
    for index in range(DIRECTORY_COUNT):
        (work_directory / "tree" / str(index)).mkdir(parents=True)
        (work_directory / "tree" / str(index) / "frame").write_text("old")
    run_on_cluster(cluster, "put", "-r", work_directory / "tree", "/tree")
    cluster.wait_for_heal()
    cluster.stop()
    run_command("cp", "-a", cluster.directory / "servers", work_directory / "backup")
    original_config = shutil.copy(cluster.config, cluster.directory / "original.toml")
    cluster.start()
    cluster.add_set()
    cluster.wait_for_rebalance(REBALANCE_TIMEOUT_SECONDS)
    moved_path = next(
        path for path in (f"/tree/{index}/frame" for index in range(DIRECTORY_COUNT))
        if parse_report(run_on_cluster(cluster, "locate", "--json", path))["entry"]["set"] == 1)
    (work_directory / "new").write_text("new")
    run_on_cluster(cluster, "put", work_directory / "new", moved_path)
    cluster.stop()

    for index in range(3):
        shutil.rmtree(cluster.get_server_directory(index))
        (work_directory / "backup" / str(index)).rename(cluster.get_server_directory(index))
        adopt = ["server", "adopt", "--index", index]
        for arguments, cause in (([], "add --set-count"), (["--set-count", 2], "lists 1 sets")):
            result = run_mendfs(*adopt, *arguments, "--config", original_config, check=False)
            assert result.returncode == 1 and cause in result.stderr, result
        run_on_cluster(cluster, *adopt, "--set-count", 2)

    def read_from_restored_set():
        """Starts the servers with cluster.config. The client has the original configuration."""
        cluster.control_server("start", 0, 1, 2)
        wait_until(lambda: [server["state"] for server in get_status(cluster)["servers"][:3]]
                   == ["voting"] * 3, "set 0 votes")
        wait_until(lambda: "set 0 refuses reads and writes until all other sets have confirmed its slots"
                   in get_status(cluster)["problems"], "status reports the wait of set 0")
        result = run_mendfs("get", "--config", original_config, moved_path, "-", check=False)
        cluster.stop()
        return result.stdout

    assert read_from_restored_set() == ""
    shutil.copy(original_config, cluster.config)
    assert read_from_restored_set() == ""
