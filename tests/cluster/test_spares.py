"""The procedures of docs/spares.md."""

import re
from contextlib import ExitStack, contextmanager

import pytest

from frames import PublishLoad, find_damaged_frames, publish_frames
from local_cluster import MENDFS_BINARY, Cluster, parse_report, run_mendfs, wait_until
from operator_support import (expect_failure, fetch_url, get_status, recover_from, run_in_background,
                              run_monitor, run_on_cluster)

pytestmark = pytest.mark.sanitized

NEVER_SECONDS = 100000


@contextmanager
def publish_during(cluster):
    load = PublishLoad()
    with load.run_threads(cluster.mounts, "frame", 2):
        load.wait_for_frames(20)
        yield
        load.wait_for_frames(20)
    assert load.errors == []
    assert find_damaged_frames(cluster.mounts[0], load.acknowledged_names) == []


def list_members(cluster):
    return [server["index"] for server in get_status(cluster)["servers"]]


def wait_for_free_spares(cluster, count):
    wait_until(lambda: get_status(cluster)["free_spare_count"] == count, f"{count} free spares")


def test_spare_replaces_a_silent_server(start_with_spares, work_directory):
    cluster = start_with_spares(1, 3)
    wait_for_free_spares(cluster, 1)
    with publish_during(cluster):
        cluster.control_server("kill", 1)
        cluster.wait_for_heal()
    assert list_members(cluster) == [0, 3, 2]
    run_on_cluster(cluster, "fsck")
    status = run_on_cluster(cluster, "status").stdout
    assert "Spares:    0 of 1 free" in status and "no spare is left" in status
    location = parse_report(run_on_cluster(cluster, "locate", "/", "--json"))
    assert [replica["server"] for replica in location["data"]["replicas"]] == [0, 3, 2]
    assert cluster.read_logs()["server-0.log"].count("server 3 replaces server 1, which was silent") == 1
    with run_monitor(cluster.config, work_directory / "monitor.log") as url:
        metrics = fetch_url(url + "metrics").splitlines()
    assert {"mendfs_free_spares 0", 'mendfs_spare_usable{server="1"} 0',
            'mendfs_server_voting{set="0",server="3"} 1'} <= set(metrics)

    cluster.control_server("start", 1)
    wait_for_free_spares(cluster, 1)
    assert [(spare["index"], spare["state"]) for spare in get_status(cluster)["spares"]] == [(1, "spare")]


def test_old_configuration_works_without_any_first_member(start_with_spares):
    cluster = start_with_spares(3, 2, mount_count=0)
    run_on_cluster(cluster, "put", cluster.config, "/file")
    for index in range(3):
        cluster.control_server("kill", index)
        cluster.wait_for_heal()
    assert sorted(list_members(cluster)) == [3, 4, 5]
    assert run_on_cluster(cluster, "ls").stdout == "file\n"
    cluster.stop()
    run_mendfs("cluster", "up", cluster.directory, "--mounts", 1)
    assert (cluster.directory / "mounts/0/file").read_text() == cluster.config.read_text()
    wait_for_free_spares(cluster, 3)


def test_spare_replaces_a_dead_disk_at_once(start_with_spares):
    cluster = start_with_spares(1, NEVER_SECONDS)
    trigger = cluster.directory / "fail-syncs"
    cluster.control_server("kill", 2)
    cluster.control_server("start", 2, command_prefix=[
        "env", f"LD_PRELOAD={MENDFS_BINARY.with_name('libfailing_sync.so')}",
        "ASAN_OPTIONS=verify_asan_link_order=0", f"FAIL_SYNCS_WHILE_EXISTS={trigger}"])
    cluster.wait_for_heal()
    with publish_during(cluster):
        trigger.touch()
        wait_until(lambda: list_members(cluster) == [0, 1, 3], "the replacement")
        cluster.wait_for_heal()
    assert "server 3 replaces server 2, which reported a dead disk" in cluster.read_logs()["server-0.log"]


def test_operator_replaces_live_servers(start_with_spares):
    cluster = start_with_spares(1, NEVER_SECONDS)
    expect_failure(cluster, "no member", "server", "replace", "--index", 3)
    expect_failure(cluster, "server 1 is not a spare", "server", "replace", "--index", 0, "--spare", 1)
    with publish_during(cluster):
        for index, expected_members in [(0, [3, 1, 2]), (1, [3, 0, 2])]:
            wait_for_free_spares(cluster, 1)
            run_on_cluster(cluster, "server", "replace", "--index", index)
            assert list_members(cluster) == expected_members
            cluster.wait_for_heal()
    wait_for_free_spares(cluster, 1)
    cluster.control_server("kill", 1)
    expect_failure(cluster, "server 1 is unreachable", "server", "replace", "--index", 2)
    expect_failure(cluster, "servers 3 and 0 are both in set 0", "server", "check-stop", "--index", 0, 3)


def test_spare_is_added_to_a_running_cluster(start_cluster, work_directory):
    cluster = start_cluster(1, 1)
    names = publish_frames(cluster.mounts[0], "frame", 20)
    host, port = cluster.get_server_address(2)
    with cluster.config.open("a") as config:
        config.write(f'\n[[spares]]\naddress = "{host}:{port + 1000}"\ndirectory = "servers/3"\n')
    cluster.control_server("start", 3)
    wait_for_free_spares(cluster, 1)
    run_on_cluster(cluster, "server", "replace", "--index", 0)
    cluster.wait_for_heal()
    # Neither the mount nor the members have read the spare's address from the file.
    with cluster.kill_temporarily(1):
        names += publish_frames(cluster.mounts[0], "new", 5)
        assert find_damaged_frames(cluster.mounts[0], names) == []


def test_spare_survives_the_loss_of_both_peers(start_with_spares):
    cluster = start_with_spares(1, NEVER_SECONDS, mount_count=0)
    run_on_cluster(cluster, "put", cluster.config, "/file")
    run_on_cluster(cluster, "server", "replace", "--index", 1)
    cluster.wait_for_heal()
    cluster.control_server("kill", 0, 1, 2, 3)
    cluster.control_server("wipe", 0, 2)
    output = recover_from(cluster, 3, 0, 1, 2)
    assert re.findall(r"Start server (\d)", output) == ["3", "2", "0"]
    cluster.start()
    assert run_on_cluster(cluster, "ls").stdout == "file\n"


def test_deploy_with_a_spare(start_cluster, work_directory):
    host = start_cluster(1, 0).get_server_address(0)[0]
    servers = [f"{host}:{21000 + index}=rack{index}" for index in range(3)]
    run_mendfs("format", "cluster", work_directory / "conf", "--spare", f"{host}:21003=rack0", *servers)
    cluster = Cluster(work_directory / "conf", 1, 0)
    with ExitStack() as stack:
        for index in range(4):
            selection = ["--config", cluster.config, "--index", index,
                         "--directory", work_directory / f"disk{index}"]
            run_mendfs("format", "server", *selection)
            stack.enter_context(run_in_background(work_directory / f"{index}.log", "server", *selection))
        cluster.wait_for_heal()
        wait_for_free_spares(cluster, 1)
        expect_failure(cluster, 'same failure domain "rack0"', "server", "replace", "--index", 1)
        run_on_cluster(cluster, "server", "replace", "--index", 0)


def test_invalid_settings_are_refused(start_with_spares):
    cluster = start_with_spares(1, 7, mount_count=0)
    for option, value in [("--spares", 2), ("--replace-after", 8)]:
        result = run_mendfs("cluster", "up", cluster.directory, option, value, check=False)
        assert result.returncode == 1 and f"{option} {value} differs" in result.stderr
    text = cluster.config.read_text()
    spare_address, member_address = ("%s:%d" % cluster.get_server_address(index) for index in (3, 0))
    edited = Cluster(cluster.directory)
    edited.config = cluster.directory / "edited.toml"
    for old_text, new_text, expected_error in [("seconds = 7", "seconds = 0", "replace_after_seconds"),
                                               ("seconds = 7", f"seconds = {1 << 62}", "must be at most"),
                                               (spare_address, member_address, "servers 0 and 3")]:
        edited.config.write_text(text.replace(old_text, new_text))
        expect_failure(edited, expected_error, "status")
