"""Gives the servers of a cluster small file systems of their own."""

import errno
import os
import threading
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from functools import partial
from pathlib import Path

from local_cluster import Cluster, get_error_code, run_command, run_mendfs, run_until_exit

MEBIBYTE = 1 << 20


def replace_disk(cluster: Cluster, server_index: int, mebibyte_count: int) -> None:
    """Mounts an empty ext4 on the directory of the server, which must be stopped."""
    directory = cluster.get_server_directory(server_index)
    image = cluster.directory / f"disk{server_index}.img"
    if directory.is_mount():
        run_command("umount", directory)
    image.unlink(missing_ok=True)
    run_command("mkfs.ext4", "-q", "-m", 0, "-b", 4096, image, f"{mebibyte_count}M")
    run_command("mount", "-o", "loop", image, directory)


@contextmanager
def unmount_disks_at_exit(cluster: Cluster) -> Iterator[None]:
    """The exit first checks the consistency of the cluster, and stops it."""
    try:
        yield
        cluster.check_consistency()
    finally:
        cluster.stop()
        cluster.has_had_fault = False
        for directory in map(cluster.get_server_directory, range(cluster.server_count)):
            if directory.is_mount():
                run_command("umount", "--lazy", directory)


def format_on_loop_disks(cluster: Cluster, mebibyte_counts: Sequence[int]) -> None:
    """Restarts the cluster as an empty one, with a disk of the given size for each server."""
    cluster.stop()
    for server_index, mebibyte_count in enumerate(mebibyte_counts):
        replace_disk(cluster, server_index, mebibyte_count)
        run_mendfs("format", "server", "--config", cluster.config, "--index", server_index)
    cluster.start()


def take_free_blocks(path: Path) -> None:
    """Extends the file until its file system has no free block."""
    with path.open("ab") as file:
        size = os.fstat(file.fileno()).st_size
        for step in (16 * MEBIBYTE, MEBIBYTE // 4, 4096):
            while (error_code := get_error_code(lambda: os.posix_fallocate(file.fileno(), size, step))) == 0:
                size += step
            assert error_code == errno.ENOSPC


@contextmanager
def keep_disks_full(cluster: Cluster, server_indexes: Sequence[int]) -> Iterator[None]:
    """Acts as another program that takes every block of these servers' disks as soon as it is free."""
    def refill_disk(path: Path, stop_event: threading.Event) -> None:
        while not stop_event.wait(0.001):
            if os.statvfs(path).f_bavail > 0:
                take_free_blocks(path)

    paths = [cluster.get_server_directory(server_index) / "filler" for server_index in server_indexes]
    for path in paths:
        take_free_blocks(path)
    with run_until_exit([partial(refill_disk, path) for path in paths]):
        yield
    for path in paths:
        path.unlink()
