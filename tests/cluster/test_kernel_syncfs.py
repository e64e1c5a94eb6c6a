"""syncfs waits for buffered writes wherever the kernel passes it on to the mount."""

import os
import signal
import subprocess
from contextlib import contextmanager

import pytest

from kernel_support import LIBC, start_mount, start_steps
from local_cluster import MENDFS_BINARY, run_command, wait_until
from posix_support import KERNEL_VERSION, MIB

pytestmark = pytest.mark.skipif(KERNEL_VERSION < (6, 18), reason="a fuseblk mount gets no FUSE_SYNCFS")


@contextmanager
def attach_loop_device(directory):
    """Yields the options of a fuseblk mount with buffered writes."""
    (image := directory / "empty.img").write_bytes(bytes(MIB))
    device = run_command("losetup", "--find", "--show", image).stdout.strip()
    try:
        yield f"buffered_writes,blkdev,fsname={device}"
    finally:
        run_command("losetup", "--detach", device)


def test_syncfs_waits_for_buffered_writes_on_a_fuseblk_mount(start_cluster):
    def sync_writes():
        descriptor = os.open(mount / "file", os.O_WRONLY | os.O_CREAT)
        for _ in range(2):
            os.write(descriptor, b"pixels")
            assert LIBC.syncfs(descriptor) == 0
        yield (cluster.mounts[0] / "file").read_bytes()
        os.write(descriptor, b"lost")
        yield LIBC.syncfs(descriptor)

    cluster = start_cluster(mount_count=1)
    with attach_loop_device(cluster.directory) as options:
        with start_mount(cluster, "blk", [], None, options) as mount, start_steps(sync_writes()) as run_step:
            assert run_step() == b"pixels" * 2
            with cluster.kill_temporarily(0, 1):
                assert run_step() == -1


def test_mount_that_gets_syncfs_ends_at_sigterm(start_cluster):
    cluster = start_cluster(mount_count=0)
    (mount := cluster.directory / "block").mkdir()
    with attach_loop_device(cluster.directory) as options:
        process = subprocess.Popen([MENDFS_BINARY, "mount", "--foreground", "--config", cluster.config,
                                    "-o", options, mount])
        wait_until(mount.is_mount, "the mount has started")
        process.send_signal(signal.SIGTERM)
        assert process.wait(30) == 0
    assert not mount.is_mount()
