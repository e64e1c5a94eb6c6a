"""Mount options, and the ways in which a mount process ends."""

import errno
import os
import subprocess
from contextlib import ExitStack, contextmanager

import pytest

from local_cluster import MENDFS_BINARY, run_command, run_mendfs, wait_until
from posix_support import expect_errno, switch_user


@pytest.fixture
def mount_point(work_directory):
    (work_directory / "mount").mkdir()
    return work_directory / "mount"


@contextmanager
def run_mount(cluster, mount_point, options):
    """Yields the process, which must exit with status 0 and leave nothing mounted."""
    command = [MENDFS_BINARY, "mount", "--foreground", "--config", cluster.config, "-o", options, mount_point]
    with subprocess.Popen(command) as process:
        try:
            wait_until(mount_point.is_mount, "the mount")
            yield process
        finally:
            process.terminate()
    assert process.returncode == 0
    assert str(mount_point) not in run_command("findmnt", "--list", "--notruncate").stdout


@pytest.mark.sanitized
def test_termination_with_open_handles_exits_cleanly(cluster, mount_point):
    with run_mount(cluster, mount_point, "rw"):
        descriptors = [os.open(mount_point, os.O_RDONLY),
                       os.open(mount_point / "file", os.O_CREAT | os.O_RDWR)]
        os.write(descriptors[1], b"content")
    os.close(descriptors[0])
    with expect_errno(errno.ENOTCONN):  # The FLUSH request that releases locks has no receiver.
        os.close(descriptors[1])
    assert (cluster.mounts[0] / "file").read_bytes() == b"content"


def test_termination_after_a_lazy_unmount_leaves_the_next_mount(cluster, mount_point):
    command = [MENDFS_BINARY, "mount", "--foreground", "--config", cluster.config, mount_point]
    with subprocess.Popen(command) as old_process, ExitStack() as stack:
        stack.callback(old_process.kill)
        wait_until(mount_point.is_mount, "the mount")
        stack.callback(os.close, os.open(mount_point, os.O_RDONLY))
        run_command("umount", "--lazy", mount_point)
        with run_mount(cluster, mount_point, "rw"):
            old_process.terminate()
            assert old_process.wait(timeout=60) == 0
            (mount_point / "frame").write_text("content")
    assert (cluster.mounts[0] / "frame").read_text() == "content"


def test_unmount_ends_the_process(cluster, mount_point):
    with run_mount(cluster, mount_point, "rw") as process:
        run_command("umount", mount_point)
        assert process.wait(timeout=60) == 0


def test_unknown_option_is_named(cluster, mount_point):
    result = run_mendfs("mount", "--config", cluster.config, "-o", "nonsense", mount_point, check=False)
    assert result.returncode != 0
    assert "nonsense" in result.stderr


def test_read_only_mount_refuses_changes(cluster, mount_point):
    (cluster.mounts[0] / "file").write_bytes(b"content")
    with run_mount(cluster, mount_point, "ro"):
        assert (mount_point / "file").read_bytes() == b"content"
        with expect_errno(errno.EROFS):
            (mount_point / "file").unlink()


def test_mount_without_a_quorum_fails_by_default(cluster, mount_point):
    cluster.control_server("kill", 0, 1)
    result = run_mendfs("mount", "--foreground", "--config", cluster.config, mount_point, check=False)
    assert result.returncode == 1
    assert "no quorum" in result.stderr


def test_allow_unavailable_mounts_before_the_servers_start(cluster, mount_point):
    (cluster.mounts[0] / "file").write_bytes(b"content")
    with ExitStack() as stack:
        with cluster.kill_temporarily(0, 1, 2):
            result = run_mendfs("mount", "--config", cluster.config, "-o", "allow_unavailable", mount_point)
            stack.callback(run_command, "umount", mount_point)
            assert "no quorum" in result.stderr
            with expect_errno(errno.EROFS):
                mount_point.stat()
        cluster.wait_for_heal()
        wait_until(mount_point.is_mount, "the mount reconnects")
        assert (mount_point / "file").read_bytes() == b"content"


def test_mode_of_a_fifo_is_enforced(cluster):
    fifo = cluster.mounts[0] / "fifo"
    os.mkfifo(fifo, 0o644)
    with switch_user(60001):
        os.close(os.open(fifo, os.O_RDONLY | os.O_NONBLOCK))
        with expect_errno(errno.EACCES):
            os.open(fifo, os.O_RDWR)
