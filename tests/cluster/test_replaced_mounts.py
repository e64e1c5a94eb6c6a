"""A mount that replaces a failed or dead one never uncovers the local directory."""

import errno
import os
import signal
import subprocess
from contextlib import contextmanager, suppress

import pytest

from known_issues import check_promise, expect_failure
from local_cluster import MENDFS_BINARY, get_error_code, kill_processes, run_command, wait_until
from posix_support import KERNEL_VERSION


@pytest.fixture(params=["private", "shared"])
def mount_point(request, work_directory):
    """Its parent is a mount with that propagation type."""
    (parent := work_directory / "parent").mkdir()
    run_command("mount", "-t", "tmpfs", f"--make-{request.param}", "tmpfs", parent)
    (parent / "mount").mkdir()
    (parent / "mount/local").touch()
    yield parent / "mount"
    run_command("umount", "--lazy", parent)


def list_sources(mount_point):
    return run_command("findmnt", "--noheadings", "--nocanonicalize", "--output", "SOURCE",
                       "--mountpoint", mount_point).stdout.split()


@contextmanager
def start_mount(cluster, mount_point, prefix=()):
    command = [*prefix, MENDFS_BINARY, "mount", "--foreground", "--config", cluster.config, mount_point]
    with subprocess.Popen(command, start_new_session=True) as process:
        try:
            yield process
        finally:
            with suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)


def disconnect_mount_point(cluster, mount_point, cause):
    (cluster.mounts[0] / "frame").touch()
    if cause == "failed":
        run_command(MENDFS_BINARY, "mount", "--config", cluster.directory / "none", mount_point, check=False)
    else:
        with start_mount(cluster, mount_point) as process:
            wait_until((mount_point / "frame").exists, "the first mount")
            kill_processes([process.pid])
    wait_until(lambda: get_error_code(lambda: os.listdir(mount_point)) == errno.ENOTCONN, "ENOTCONN")


def collect_names_until_mounted(process, mount_point):
    """Returns all names that the mount point has shown."""
    names = set()

    def has_frame():
        assert process.poll() is None
        with suppress(OSError):
            names.update(os.listdir(mount_point))
        return "frame" in names

    wait_until(has_frame, "the mount", interval_seconds=0.001)
    return names


def make_delay_prefix(*strace_options):
    """Extends each state between two changes of the mounts to 0.2 s."""
    return ["strace", "--follow-forks", "--output", os.devnull, "--trace", "umount2,mount,move_mount",
            "--inject", "umount2,mount:delay_enter=200000:delay_exit=200000", *strace_options]


@pytest.mark.parametrize("cause", ["failed", "dead"])
def test_replacement_never_shows_the_local_directory(cluster, mount_point, cause):
    disconnect_mount_point(cluster, mount_point, cause)
    with start_mount(cluster, mount_point, make_delay_prefix()) as process:
        assert collect_names_until_mounted(process, mount_point) == {"frame"}
        assert len(list_sources(mount_point)) == (1 if KERNEL_VERSION >= (6, 5) else 2)
        run_command("umount", "--lazy", mount_point)
        assert process.wait(60) == 0


def test_failed_mount_stays_below_if_the_kernel_cannot_mount_beneath_it(cluster, mount_point):
    disconnect_mount_point(cluster, mount_point, "failed")
    prefix = make_delay_prefix("--inject", "move_mount:error=EINVAL:when=1")
    with start_mount(cluster, mount_point, prefix) as process:
        assert collect_names_until_mounted(process, mount_point) == {"frame"}
        assert list_sources(mount_point) == ["mendfs-failed", "mendfs"]


def test_failed_replacement_leaves_the_failed_mount(cluster, mount_point):
    disconnect_mount_point(cluster, mount_point, "failed")
    prefix = make_delay_prefix("--inject", "move_mount:error=ENOMEM")
    with start_mount(cluster, mount_point, prefix) as process:
        assert process.wait(60) == 1
    assert list_sources(mount_point) == ["mendfs-failed"]


@expect_failure("fusermount3 can mount neither on a disconnected directory nor below it")
def test_replacement_without_root_never_shows_the_local_directory(cluster, mount_point):
    disconnect_mount_point(cluster, mount_point, "failed")
    prefix = make_delay_prefix("--inject", "unshare:error=EPERM", "--trace", "umount2,mount,unshare")
    with start_mount(cluster, mount_point, prefix) as process:
        names = collect_names_until_mounted(process, mount_point)
    check_promise(names == {"frame"}, f"the mount point has shown {names}")
