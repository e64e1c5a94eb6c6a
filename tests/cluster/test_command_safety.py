"""Commands leave other files alone, and keep stores and keys from other users."""

import os
import shutil
import stat
import subprocess
from pathlib import Path

import pytest

from local_cluster import MENDFS_BINARY, run_command, run_mendfs, wait_until
from operator_support import expect_failure, run_in_background, run_on_cluster

USER_ID = 61001


def list_accessible_paths(directory):
    return [path for path in directory.rglob("*") if path.lstat().st_mode & (stat.S_IRWXG | stat.S_IRWXO)]


def test_wipe_deletes_only_the_replica_of_a_stopped_local_server(start_cluster, work_directory):
    cluster = start_cluster(1, 0)
    cluster.control_server("kill", 0)
    directory = cluster.get_server_directory(0)
    (directory / "mendfs-notes").write_text("notes")
    with run_in_background(work_directory / "log", "server", "--config", cluster.config, "--index", 0):
        cluster.wait_for_heal()
        result = run_mendfs("cluster", "wipe", cluster.directory, 0, check=False)
        assert result.returncode == 1 and "another process uses" in result.stderr
        assert (directory / "mendfs-store/superblock").exists()

    config_text = cluster.config.read_text()
    moved = directory.rename(work_directory / "disk")
    cluster.config.write_text(config_text.replace('"servers/0"', f'"{moved}"'))
    assert "not created by" in run_mendfs("cluster", "wipe", cluster.directory, 0, check=False).stderr
    assert (moved / "mendfs-store/superblock").exists()
    cluster.config.write_text(config_text)
    moved.rename(directory)

    cluster.control_server("wipe", 0)
    assert os.listdir(directory) == ["mendfs-notes"]


def test_cluster_commands_leave_other_files_and_mounts(start_cluster, work_directory):
    cluster = start_cluster(1, 0)
    cluster.control_server("kill", 0)
    other_file = work_directory / "other"
    other_file.write_text("other")
    for name in ("run/server-0.pid", "logs/server-0.log"):
        path = cluster.directory / name
        path.unlink()
        path.symlink_to(other_file)
        assert run_mendfs("cluster", "start", cluster.directory, 0, check=False).returncode == 1
        assert other_file.read_text() == "other"
        path.unlink()

    before = sorted(os.listdir(work_directory))
    expect_failure(cluster, "holds no replica", "server", "adopt", "--index", 0,
                   "--directory", work_directory)
    assert sorted(os.listdir(work_directory)) == before

    run_command("unshare", "--mount", "bash", "-euc", """
        mount --mkdir -t tmpfs tmpfs "$1/mounts/0"
        "$0" cluster down "$1"
        mountpoint "$1/mounts/0"
        """, MENDFS_BINARY, cluster.directory)
    cluster.start()


def test_refused_adopt_leaves_a_copy_unadopted(start_cluster, work_directory):
    cluster = start_cluster(1, 0)
    cluster.stop()
    backup = shutil.copytree(cluster.get_server_directory(0), work_directory / "backup")
    superblock = (backup / "mendfs-store/superblock").read_bytes()
    expect_failure(cluster, "server 0", "server", "adopt", "--index", 1, "--directory", backup,
                   "--set-count", 1)
    assert (backup / "mendfs-store/superblock").read_bytes() == superblock


def test_stores_are_private(start_cluster):
    cluster = start_cluster(1, 1)
    servers = cluster.directory / "servers"
    assert list_accessible_paths(servers) == []
    cluster.stop()
    for directory in servers.iterdir():
        run_command("chmod", "-R", "go+rX", directory / "mendfs-store")
    cluster.set_store_option("memory_bytes", 1 << 20)  # Causes an early checkpoint.
    cluster.start()
    for index in range(2000):
        os.mknod(cluster.mounts[0] / f"{index:0200}")
    wait_until(lambda: list(servers.glob("0/mendfs-store/index/*.sst")), "an index file exists")
    cluster.stop()
    assert list_accessible_paths(servers) == []


def test_format_server_keeps_its_ancestors_traversable(start_cluster, work_directory):
    cluster = start_cluster(1, 0)
    subprocess.run([MENDFS_BINARY, "format", "server", "--config", cluster.config, "--index", "0",
                    "--directory", work_directory / "disks/0"], umask=0o022, check=True)
    assert stat.S_IMODE((work_directory / "disks").stat().st_mode) == 0o755
    assert list_accessible_paths(work_directory / "disks") == []


@pytest.mark.parametrize("command", ["format cluster {} 127.0.0.2:1 127.0.0.3:1 127.0.0.4:1",
                                     "cluster up {} --mounts 0"])
@pytest.mark.parametrize("owner_id, mode, cause", [(USER_ID, 0o600, f"belongs to user {USER_ID}"),
                                                   (0, 0o660, "writable by its group")])
def test_new_cluster_adopts_no_key_of_another_user(work_directory, command, owner_id, mode, cause):
    key = work_directory / "admin.key"
    key.write_text(os.urandom(32).hex())
    key.chmod(mode)
    os.chown(key, owner_id, USER_ID)
    result = run_mendfs(*command.format(work_directory).split(), check=False)
    run_mendfs("cluster", "down", work_directory, check=False)
    assert result.returncode == 1 and cause in result.stderr
    assert set(os.listdir(work_directory)) <= {"admin.key", "client.key"}


def test_key_must_belong_to_root_or_the_caller(start_cluster, work_directory, monkeypatch):
    """The second part is the monitor's unit: another user, with a private copy of the client key."""
    cluster = start_cluster(1, 0)
    key_copy = work_directory / "client.key"
    run_command("install", "-m", "400", "-o", USER_ID, cluster.directory / "client.key", key_copy)
    executable = work_directory / "mendfs"
    run_command("install", MENDFS_BINARY, executable)
    monkeypatch.setenv("MENDFS_CLIENT_KEY_FILE", str(key_copy))
    expect_failure(cluster, f"belongs to user {USER_ID}", "status")
    as_user = ["setpriv", f"--reuid={USER_ID}", f"--regid={USER_ID}", "--clear-groups", executable]
    run_command(*as_user, "ls", "--config", cluster.config)
    result = run_command(*as_user, "heal", "status", "--config", cluster.config, check=False)
    assert "admin.key (Permission denied)" in result.stderr


def test_background_mount_has_the_threads_of_a_foreground_mount(start_cluster, work_directory):
    """Without jemalloc's thread, an idle mount never returns freed memory."""
    def count_allocator_threads(process_directory):
        return sum("jemalloc" in path.read_text() for path in process_directory.glob("task/*/comm"))

    def is_mount_process(process_directory):
        try:
            return (bytes(mount_point) in (process_directory / "cmdline").read_bytes().split(b"\0")
                    and (process_directory / "comm").read_text() != "mendfs-notify\n")
        except OSError:
            return False

    cluster = start_cluster(1, 1)
    assert count_allocator_threads(Path(f"/proc/{cluster.get_process_id('mount', 0)}")) == 1
    mount_point = work_directory / "background"
    mount_point.mkdir()
    run_on_cluster(cluster, "mount", mount_point)
    try:
        [process_directory] = filter(is_mount_process, Path("/proc").glob("[0-9]*"))
        assert count_allocator_threads(process_directory) == 1
    finally:
        run_command("umount", mount_point)
