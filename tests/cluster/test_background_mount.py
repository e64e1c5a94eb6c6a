"""A mount outlasts the job that started it, and the reader of its log."""

import ctypes
import errno
import fcntl
import os
import shutil
import signal
import socket
import subprocess
import threading
import time
from contextlib import suppress
from pathlib import Path

import pytest

from hanging_disk import freeze_file_system, mount_hanging_disk
from kernel_support import LIBC
from known_issues import check_promise, expect_failure
from local_cluster import MENDFS_BINARY, get_error_code, list_child_ids, run_command, wait_until
from posix_support import KERNEL_VERSION


@pytest.fixture
def mount_point(work_directory):
    path = work_directory / "mount"
    path.mkdir()
    yield path
    run_command("umount", "--lazy", path, check=False)


def unmount_replacement(mount_point, *options):
    """Before Linux 6.5, the failed mount stays below the one that has replaced it."""
    for _ in range(1 if KERNEL_VERSION >= (6, 5) else 2):
        run_command("umount", *options, mount_point)


def test_signal_to_the_job_leaves_its_background_mount(cluster, mount_point):
    script = '"$0" mount --config "$1" "$2"; echo mounted; sleep 100'
    with subprocess.Popen(["sh", "-ec", script, MENDFS_BINARY, cluster.config, mount_point],
                          stdout=subprocess.PIPE, start_new_session=True) as job:
        assert job.stdout.readline() == b"mounted\n"
        os.killpg(job.pid, signal.SIGKILL)
    time.sleep(2)
    (mount_point / "frame").write_text("content")
    assert (cluster.mounts[0] / "frame").read_text() == "content"


def test_mount_whose_child_was_killed_stays_attached(cluster, mount_point):
    command = [MENDFS_BINARY, "mount", "--foreground", "--config", cluster.config, mount_point]
    with subprocess.Popen(command) as mount:
        wait_until(mount_point.is_mount, "the mount")
        os.kill(list_child_ids(mount.pid)[0], signal.SIGKILL)
        assert mount.wait(60) == 1
    assert get_error_code((mount_point / "frame").touch) == errno.ENOTCONN


@pytest.mark.parametrize("flags", [[], ["--foreground"]])
@pytest.mark.parametrize("option", ["unknown", "outage_timeout=x"])
def test_failed_mount_refuses_calls_until_the_next_mount(cluster, mount_point, flags, option):
    command = [MENDFS_BINARY, "mount", "--config", cluster.config, mount_point]
    for expected_code in (errno.ENOTCONN, errno.ENOTCONN, 0):
        if expected_code == 0:
            run_command(*command)
        assert run_command(*command, *flags, "-o", option, check=False).returncode == 1
        assert get_error_code((mount_point / "frame").touch) == expected_code
    unmount_replacement(mount_point)
    assert os.listdir(mount_point) == [] and os.listdir(cluster.mounts[0]) == ["frame"]


@pytest.mark.parametrize("flags", [[], ["--foreground"]])
@pytest.mark.parametrize("case", ["working_directory", "no_fusermount"])
def test_corrected_command_replaces_a_failed_mount(cluster, mount_point, flags, case):
    (cluster.mounts[0] / "frame").touch()
    target = "." if case == "working_directory" else mount_point
    script = """cd "$1"; shift; "$@" -o unknown || exec "$@" """
    prefix = ["env", "PATH=/nonexistent"] if case == "no_fusermount" else []
    with subprocess.Popen(["sh", "-ec", script, "sh", mount_point, *prefix, MENDFS_BINARY, "mount", *flags,
                           "--config", cluster.config, target]) as mount:
        try:
            wait_until(lambda: mount.poll() is not None or os.path.exists(mount_point / "frame"), "the mount")
            assert os.listdir(mount_point) == ["frame"]
        finally:
            mount.terminate()


def cover_configuration(cluster, mount_point):
    """Returns the corrected command of a failed mount whose configuration is below mount_point."""
    shutil.copy(cluster.directory / "client.key", mount_point)
    command = [MENDFS_BINARY, "mount", "--config", shutil.copy(cluster.config, mount_point), mount_point]
    assert run_command(*command, "-o", "unknown", check=False).returncode == 1
    return command


@expect_failure("the configuration is readable only while the local directory is writable")
def test_corrected_command_reads_a_configuration_below_the_failed_mount(cluster, mount_point):
    result = run_command(*cover_configuration(cluster, mount_point), check=False)
    assert result.returncode == 0 or os.strerror(errno.ENOTCONN) in result.stderr, result
    check_promise(result.returncode == 0, result.stderr)


def test_repeated_failure_never_uncovers_the_local_directory(cluster, mount_point):
    command = cover_configuration(cluster, mount_point)
    descriptor = os.open(mount_point, os.O_PATH)
    try:
        assert run_command(*command, "-o", "unknown", check=False).returncode == 1
        # The root of a detached mount has the path "/".
        assert Path(f"/proc/self/fd/{descriptor}").readlink().name == mount_point.name
    finally:
        os.close(descriptor)


def test_failed_mount_with_swapped_paths_leaves_the_configuration_readable(work_directory, mount_point):
    (mount_point / "cluster.toml").touch()
    result = run_command(MENDFS_BINARY, "mount", "--config", work_directory, mount_point, check=False)
    assert result.returncode == 1
    assert os.listdir(mount_point) == ["cluster.toml"]


def test_file_system_below_a_failed_mount_keeps_its_files(cluster, mount_point):
    run_command("mount", "-t", "tmpfs", "tmpfs", mount_point)
    (mount_point / "local").touch()
    command = [MENDFS_BINARY, "mount", "--config", cluster.config, mount_point]
    run_command(*command, "-o", "unknown", check=False)
    assert get_error_code((mount_point / "frame").touch) == errno.ENOTCONN
    run_command(*command)
    unmount_replacement(mount_point, "--lazy")
    assert os.listdir(mount_point) == ["local"]


@pytest.mark.parametrize("cluster", ["rw", pytest.param("cached_paths", marks=expect_failure(
    "the notifier reloads a recalled directory through the mount point", is_race=True))], indirect=True)
def test_idle_mount_is_not_busy_after_a_foreign_change(cluster):
    (directory := cluster.mounts[0] / "show/shot/frames").mkdir(parents=True)
    mount_id = cluster.get_process_id("mount", 0)
    [notifier_id] = list_child_ids(mount_id)
    deadline = time.monotonic() + 3
    while time.monotonic() < deadline:
        directory.stat()
    # The pauses keep the reload running until the unmount.
    os.kill(notifier_id, signal.SIGSTOP)
    try:
        os.utime(cluster.mounts[1] / "show")
        os.kill(mount_id, signal.SIGSTOP)
    finally:
        os.kill(notifier_id, signal.SIGCONT)
    (timer := threading.Timer(2, os.kill, [mount_id, signal.SIGCONT])).start()
    time.sleep(0.5)
    result = LIBC.umount2(bytes(cluster.mounts[0]), 0)
    timer.join()
    check_promise(result == 0, f"umount fails with errno {ctypes.get_errno()}")


def test_mount_returns_without_standard_streams(cluster, mount_point):
    run_command("sh", "-c", 'exec "$0" mount --config "$1" "$2" <&- >&- 2>&-', MENDFS_BINARY, cluster.config,
                mount_point, timeout_seconds=60)
    assert mount_point.is_mount()


def test_mount_keeps_no_lock_of_its_caller(cluster, work_directory, mount_point):
    lock_path = work_directory / "lock"
    run_command("flock", lock_path, MENDFS_BINARY, "mount", "--config", cluster.config, mount_point)
    run_command("flock", "--nonblock", lock_path, "true")


def start_writer(cluster, mount_point):
    """The mount logs the killed server after about a second."""
    cluster.control_server("kill", 2)
    return subprocess.Popen(["sh", "-ec", 'for n in $(seq 30); do echo $n >"$0"; sleep 0.2; done',
                             mount_point / "frame"])


def test_full_pipe_of_the_log_blocks_no_call(cluster, mount_point):
    read_end, write_end = os.pipe()
    os.write(write_end, bytes(fcntl.fcntl(write_end, fcntl.F_GETPIPE_SZ)))
    with subprocess.Popen([MENDFS_BINARY, "mount", "--foreground", "--config", cluster.config, mount_point],
                          stderr=write_end) as mount:
        try:
            wait_until(mount_point.is_mount, "the mount")
            assert start_writer(cluster, mount_point).wait(90) == 0
        finally:
            mount.kill()
            os.close(read_end)
            os.close(write_end)


@expect_failure("the event loop writes the log, and poll calls a regular file writable", is_race=True)
def test_log_file_on_a_frozen_file_system_blocks_no_call(cluster, work_directory, mount_point):
    (log_directory := work_directory / "log").mkdir()
    command = [MENDFS_BINARY, "mount", "--foreground", "--config", cluster.config, mount_point]
    with mount_hanging_disk(log_directory, work_directory / "backing"):
        with open(log_directory / "mount.log", "w") as log, subprocess.Popen(command, stderr=log) as mount:
            try:
                wait_until(mount_point.is_mount, "the mount")
                with freeze_file_system(log_directory):
                    writer = start_writer(cluster, mount_point)
                    with suppress(subprocess.TimeoutExpired):
                        writer.wait(20)
                    has_ended = writer.poll() is not None
                writer.wait(90)
            finally:
                mount.kill()
    check_promise(has_ended, "the writer waits for the mount's log")


def test_stalled_syslog_daemon_blocks_no_call(cluster, work_directory, mount_point):
    """The mount runs in a mount namespace whose /dev/log is a socket of the test."""
    devices = work_directory / "devices"
    devices.mkdir()
    for name in ("fuse", "null", "urandom"):
        (devices / name).touch()
    script = """for name in fuse null urandom; do mount --bind /dev/$name "$3/$name"; done
        mount --rbind "$3" /dev; "$0" mount --config "$1" "$2"; echo mounted; read line; umount -l "$2" """
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as daemon:
        daemon.bind(str(devices / "log"))
        with subprocess.Popen(["unshare", "--mount", "sh", "-ec", script, MENDFS_BINARY, cluster.config,
                               mount_point, devices],
                              stdin=subprocess.PIPE, stdout=subprocess.PIPE) as shell:
            assert shell.stdout.readline() == b"mounted\n"
            for _ in range(100):  # Each sender has a buffer limit of its own.
                with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK) as sender:
                    with suppress(BlockingIOError):
                        for _ in range(10000):
                            sender.sendto(b"<30>other: message", str(devices / "log"))
            try:
                assert start_writer(cluster, Path(f"/proc/{shell.pid}/root{mount_point}")).wait(90) == 0
                daemon.settimeout(60)
                while b"mendfs" not in daemon.recv(65536):
                    pass
            finally:
                daemon.close()
                shell.communicate(b"\n")
    assert (cluster.mounts[0] / "frame").read_text() == "30\n"
