"""`status`, the monitor and `server replace` count only the spares that can take over."""

import json
import os

import pytest

from hanging_disk import freeze_file_system, mount_hanging_disk
from local_cluster import wait_until
from operator_support import fetch_url, get_status, run_in_background, run_monitor, run_on_cluster


@pytest.mark.parametrize("fault", ["key", "disk"])
def test_unusable_spare_is_not_free(start_with_spares, work_directory, fault):
    cluster = start_with_spares(1, 900, mount_count=0)
    (work_directory / "frames").write_bytes(os.urandom(40 << 20))
    run_on_cluster(cluster, "put", work_directory / "frames", "/frames")
    cluster.control_server("kill", 3)
    cluster.control_server("wipe", 3)
    old_key = cluster.directory / "old.key"
    old_key.touch(0o600)
    old_key.write_text(os.urandom(32).hex())
    old_text, new_text, expected_cause = {
        "key": ('"admin.key"', '"old.key"', "check its keys"),
        "disk": ("capacity_bytes = 0", f"capacity_bytes = {32 << 20}", "its disk has space for")}[fault]
    config = cluster.directory / "spare.toml"
    config.write_text(cluster.config.read_text().replace(old_text, new_text))
    with run_in_background(work_directory / "spare.log", "server", "--config", config, "--index", 3):
        wait_until(lambda: any(expected_cause in note for note in get_status(cluster)["notes"]), "the note")
        assert get_status(cluster)["free_spare_count"] == 0


def test_monitor_remembers_the_address_of_a_moved_server(start_with_spares, work_directory):
    cluster = start_with_spares(1, 900, mount_count=0)
    address = f"{cluster.get_server_address(0)[0]}:21999"
    with run_monitor(cluster.config, work_directory / "monitor.log") as url:
        cluster.control_server("kill", 1)
        cluster.control_server("wipe", 1)
        run_on_cluster(cluster, "server", "replace", "--index", 1, "--address", address)
        cluster.control_server("start", 1)
        cluster.wait_for_heal()
        wait_until(lambda: address in fetch_url(url + "metrics"), "the monitor sees the move")
        run_on_cluster(cluster, "server", "replace", "--index", 1)
        wait_until(lambda: 'mendfs_spare_usable{server="1"} 1' in fetch_url(url + "metrics"), "a spare")


def test_monitor_outlives_an_outage_beside_a_wrong_key(start_cluster, work_directory):
    cluster = start_cluster(1, 0)
    key_path = cluster.directory / "client.key"
    key = key_path.read_text()
    with run_monitor(cluster.config, work_directory / "monitor.log") as url:
        with cluster.kill_temporarily(0):
            key_path.write_text("ab" * 32)
        wait_until(lambda: "authentication failed" in fetch_url(url + "status.json"), "the rejection")
        key_path.write_text(key)
        with cluster.kill_temporarily(1, 2):
            wait_until(lambda: json.loads(fetch_url(url + "status.json"))["voting_count"] == 0, "the outage")
    cluster.control_server("kill", 0)
    cluster.control_server("start", 0)


def test_replace_skips_a_spare_whose_disk_hangs(start_with_spares, work_directory):
    def list_states():
        return [spare["state"] for spare in get_status(cluster)["spares"]]

    cluster = start_with_spares(2, 900, mount_count=0)
    cluster.control_server("kill", 3)
    with mount_hanging_disk(cluster.get_server_directory(3), work_directory / "backing"):
        cluster.control_server("start", 3)
        try:
            wait_until(lambda: list_states() == ["spare", "spare"], "two spares")
            with freeze_file_system(work_directory / "backing"):
                wait_until(lambda: list_states() == ["stalled", "spare"], "the stall")
                result = run_on_cluster(cluster, "server", "replace", "--index", 1)
                assert "Server 4 has replaced" in result.stdout
        finally:
            cluster.control_server("kill", 3)
