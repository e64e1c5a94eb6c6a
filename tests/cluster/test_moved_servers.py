"""`server replace --address`: what becomes of the old machine and of its disk."""

import shutil

import pytest

from local_cluster import run_mendfs, wait_until
from operator_support import get_status, run_in_background, run_on_cluster


def test_old_machine_of_a_moved_spare_exits(start_cluster, work_directory):
    run_mendfs("cluster", "up", work_directory / "cluster", "--mounts", 0, "--spares", 1)
    cluster = start_cluster(1, 0)
    old_config = shutil.copy(cluster.config, cluster.directory / "old.toml")
    host, port = cluster.get_server_address(1)
    wait_until(lambda: get_status(cluster)["free_spare_count"] == 1, "the spare is free")
    cluster.control_server("kill", 1)
    run_on_cluster(cluster, "server", "replace", "--index", 1)
    cluster.wait_for_heal()
    run_on_cluster(cluster, "server", "replace", "--index", 1, "--address", f"{host}:{port + 1000}")
    log_path = work_directory / "old.log"
    with run_in_background(log_path, "server", "--config", old_config, "--index", 1) as old_server:
        wait_until(lambda: old_server.poll() is not None or "with an empty store" in log_path.read_text(),
                   "the old server exits or becomes a spare")
        assert old_server.poll() == 1 and "has been replaced" in log_path.read_text()

    run_on_cluster(cluster, "server", "replace", "--index", 1, "--address", f"{host}:{port}")
    cluster.control_server("start", 1)
    wait_until(lambda: get_status(cluster)["free_spare_count"] == 1, "the server is a spare again")


def test_adopt_makes_an_abandoned_address_usable_again(start_with_spares):
    cluster = start_with_spares(1, 900, mount_count=0)
    config_text = cluster.config.read_text()
    host, port = cluster.get_server_address(3)
    cluster.control_server("kill", 3)
    run_on_cluster(cluster, "server", "replace", "--index", 3, "--address", f"{host}:{port + 1000}")
    cluster.stop()
    cluster.config.write_text(config_text)
    for index in range(4):
        run_on_cluster(cluster, "server", "adopt", "--index", index, "--set-count", 1)
    cluster.start()
    wait_until(lambda: get_status(cluster)["free_spare_count"] == 1, "the spare is free")
    replace = ["server", "replace", "--index", 1]
    wait_until(lambda: run_on_cluster(cluster, *replace, check=False).returncode == 0, "the spare joins")


@pytest.mark.parametrize("is_adopted", [False, True])
def test_disk_of_a_member_follows_two_moves(start_cluster, is_adopted):
    cluster = start_cluster(1, 0)
    run_on_cluster(cluster, "put", cluster.config, "/file")
    host, port = cluster.get_server_address(2)
    for new_port in (port + 1000, port + 1001):
        cluster.wait_for_heal()
        cluster.control_server("kill", 2)
        run_on_cluster(cluster, "server", "replace", "--index", 2, "--address", f"{host}:{new_port}")
        if is_adopted:
            run_on_cluster(cluster, "server", "adopt", "--index", 2, "--accept-data-loss")
        with cluster.kill_temporarily(1):
            cluster.control_server("start", 2)
            wait_until(lambda: get_status(cluster)["servers"][2]["state"] == "voting", "server 2 votes")
            assert "file" in run_on_cluster(cluster, "ls").stdout
