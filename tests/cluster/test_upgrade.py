"""Servers and mounts change their release or their keys one at a time under load, and no call fails."""

import secrets
import signal

import pytest

from frames import PublishLoad, find_damaged_frames
from local_cluster import MENDFS_BINARY, kill_processes, parse_report, run_command, run_mendfs, wait_until
from operator_support import get_status

NEXT_BINARY = MENDFS_BINARY.with_name("mendfs_next")  # See tests/upgrade.
NEXT_VERSION = "99.0.0"
FRAMES_PER_STEP = 20


def restart_server(cluster, load, server_index, binary=MENDFS_BINARY):
    run_command(binary, "server", "check-stop", "--config", cluster.config, "--index", server_index,
                "--timeout", 60)
    cluster.terminate_server(server_index)
    load.wait_for_frames(FRAMES_PER_STEP)
    run_command(binary, "cluster", "start", cluster.directory, server_index)
    run_command(binary, "heal", "wait", "--config", cluster.config)
    load.wait_for_frames(FRAMES_PER_STEP)


def restart_mount(cluster, mount_index, binary=MENDFS_BINARY):
    kill_processes([cluster.get_process_id("mount", mount_index)], signal.SIGTERM)
    run_command(binary, "cluster", "up", cluster.directory)


def run_upgrade(cluster, *arguments, check=True):
    return run_command(NEXT_BINARY, "upgrade", *arguments, "--config", cluster.config, check=check)


def get_upgrade_status(cluster):
    return parse_report(run_upgrade(cluster, "status", "--json"))


def list_older_servers(cluster):
    return [server["index"] for server in get_upgrade_status(cluster)["older_servers"]]


def count_logs_with(cluster, text):
    return sum(text in log for log in cluster.read_logs().values())


@pytest.mark.unrecoverable  # The build of the fixture's final check is refused by then.
def test_cluster_upgrades_rolls_back_and_finalizes_under_load(start_with_spares):
    cluster = start_with_spares(spare_count=1, replace_after_seconds=900, mount_count=2, set_count=2)
    version = run_mendfs("--version").stdout.split()[1]
    assert "already in use" in run_mendfs("upgrade", "finalize", "--config", cluster.config).stdout
    load = PublishLoad()
    with load.run_threads(cluster.mounts[:1], "old", thread_count=4):
        assert "these sets lack them: 0, 1" in run_upgrade(cluster, "finalize", "--force", check=False).stderr
        for server_index in range(6):
            restart_server(cluster, load, server_index, NEXT_BINARY)
        restart_mount(cluster, 1, NEXT_BINARY)
        with load.run_threads(cluster.mounts[1:], "mixed", thread_count=4):
            restart_server(cluster, load, 1)
            status = get_upgrade_status(cluster)
            assert (status["version"], status["is_finalized"]) == (NEXT_VERSION, False)
            assert [(server["index"], server["version"]) for server in status["older_servers"]] == [
                (1, version), (6, version)]
            assert [(client["process_id"], client["version"]) for client in status["older_clients"]] == [
                (cluster.get_process_id("mount", 0), version)]
            assert [server["version"] for server in get_status(cluster)["servers"]] == [
                NEXT_VERSION, version, *[NEXT_VERSION] * 4]
            refusal = run_upgrade(cluster, "finalize", check=False)
            assert refusal.returncode == 1 and "3 of the programs" in refusal.stderr
            assert [line.split()[0] for line in refusal.stdout.splitlines()] == [
                "OLDER", "server", "spare", "client"]
            for server_index in (1, 6):
                restart_server(cluster, load, server_index, NEXT_BINARY)
    with load.run_threads(cluster.mounts[1:], "new", thread_count=4):
        restart_mount(cluster, 0, NEXT_BINARY)
        with load.run_threads(cluster.mounts[:1], "remounted", thread_count=4):
            assert list_older_servers(cluster) == []
            assert count_logs_with(cluster, "request with code 1000") == 0
            run_upgrade(cluster, "finalize")
            load.wait_for_frames(10 * FRAMES_PER_STEP)
    assert load.errors == []
    assert get_upgrade_status(cluster)["is_finalized"]
    assert count_logs_with(cluster, "request with code 1000") >= 4  # A read asks two servers of a set.
    assert find_damaged_frames(cluster.mounts[0], load.acknowledged_names) == []

    for command in (["ls", "/"], ["upgrade", "status"]):
        result = run_mendfs(*command, "--config", cluster.config, check=False)
        assert result.returncode == 1 and f"this program (mendfs {version}) supports only" in result.stderr
    for server_index in (0, 6):
        cluster.terminate_server(server_index)
        result = run_mendfs("server", "--config", cluster.config, "--index", server_index, check=False)
        assert result.returncode == 1 and "a finalized upgrade cannot be rolled back" in result.stderr
        run_command(NEXT_BINARY, "cluster", "start", cluster.directory, server_index)
    run_command(NEXT_BINARY, "heal", "wait", "--config", cluster.config)
    run_command(NEXT_BINARY, "fsck", "--config", cluster.config)


@pytest.mark.unrecoverable
def test_forced_finalization_locks_out_an_older_mount(start_cluster):
    cluster = start_cluster(set_count=1, mount_count=1)
    (cluster.mounts[0] / "frame").write_text("content")
    for server_index in range(3):
        cluster.terminate_server(server_index)
    run_command(NEXT_BINARY, "cluster", "up", cluster.directory)
    assert (cluster.mounts[0] / "frame").read_text() == "content"
    assert "client" in run_upgrade(cluster, "finalize", "--force").stdout
    with pytest.raises(OSError):
        (cluster.mounts[0] / "other frame").write_text("content")
    wait_until(lambda: "upgrade it" in cluster.read_logs()["mount-0.log"], "the mount logs the cause")
    restart_mount(cluster, 0, NEXT_BINARY)
    assert [path.read_text() for path in cluster.mounts[0].iterdir()] == ["content"]


def test_keys_change_under_load(start_cluster):
    cluster = start_cluster(set_count=1, mount_count=2)
    load = PublishLoad()

    def restart_servers():
        for server_index in range(3):
            restart_server(cluster, load, server_index)

    def count_second_key_connections():
        return sum(server["second_key_connection_count"] for server in get_status(cluster)["servers"])

    key_paths = [(cluster.directory / f"{role}.key", cluster.directory / f"second-{role}.key")
                 for role in ("client", "admin")]
    original_config = cluster.config.read_text()
    with load.run_threads(cluster.mounts[:1], "old", thread_count=4):
        for _, second_path in key_paths:
            second_path.touch(0o600)
            second_path.write_text(secrets.token_hex(32))
        cluster.config.write_text('second_client_key_file = "second-client.key"\n'
                                  'second_admin_key_file = "second-admin.key"\n' + original_config)
        restart_servers()
        for path, second_path in key_paths:
            old_key = path.read_text()
            path.write_text(second_path.read_text())
            second_path.write_text(old_key)
        restart_servers()
        restart_mount(cluster, 1)
        assert count_second_key_connections() >= 3
    with load.run_threads(cluster.mounts[1:], "new", thread_count=4):
        restart_mount(cluster, 0)
        wait_until(lambda: count_second_key_connections() == 0, "no connection uses an old key")
        cluster.config.write_text(original_config)
        restart_servers()
    assert load.errors == []
    assert find_damaged_frames(cluster.mounts[0], load.acknowledged_names) == []
    result = run_command("env", f"MENDFS_CLIENT_KEY_FILE={key_paths[0][1]}", MENDFS_BINARY, "ls", "--config",
                         cluster.config, "/", check=False)
    assert result.returncode == 1 and "different client keys" in result.stderr


@pytest.mark.parametrize("setting, key_name", [("second_client_key_file", "admin.key"),
                                               ("second_admin_key_file", "client.key")])
def test_second_key_must_differ_from_those_of_the_other_role(start_cluster, setting, key_name):
    cluster = start_cluster(set_count=1, mount_count=0)
    cluster.config.write_text(f'{setting} = "{key_name}"\n' + cluster.config.read_text())
    result = run_mendfs("server", "--config", cluster.config, "--index", 0, check=False)
    assert result.returncode == 1 and "would make every client an admin" in result.stderr
