"""A cluster in which the disk of one server can stop completing writes. Needs root and loop devices."""

import fcntl
import os
from collections.abc import Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager
from pathlib import Path

from local_cluster import Cluster, run_command, run_mendfs

FIFREEZE = 0xC0045877
FITHAW = 0xC0045878


@contextmanager
def mount_hanging_disk(directory: Path, backing_directory: Path) -> Iterator[None]:
    """Mounts an ext4 on directory, whose loop image lies on a second ext4 on the new backing_directory."""
    backing_directory.mkdir()
    backing_image = backing_directory.with_suffix(".img")
    with ExitStack() as cleanup:
        cleanup.callback(backing_image.unlink)
        for image, size, mount_point in [(backing_image, "3G", backing_directory),
                                         (backing_directory / "disk.img", "2G", directory)]:
            run_command("mkfs.ext4", "-q", "-m", 0, "-E", "lazy_journal_init=1", image, size)
            run_command("mount", "-o", "loop,noinit_itable", image, mount_point)
            cleanup.callback(run_command, "umount", "--lazy", mount_point)
        yield


@contextmanager
def freeze_file_system(mount_point: Path) -> Iterator[None]:
    """On a backing_directory, it blocks a server's writes at block level, while its process keeps running."""
    # fsfreeze would block while it closes inherited descriptors of a mount without a quorum.
    descriptor = os.open(mount_point, os.O_RDONLY)
    with ExitStack() as cleanup:
        cleanup.callback(os.close, descriptor)
        fcntl.ioctl(descriptor, FIFREEZE, 0)
        cleanup.callback(fcntl.ioctl, descriptor, FITHAW, 0)
        yield


class HangingDiskCluster(Cluster):
    def __init__(self, directory: Path, server_index: int = 0, mount_count: int = 1) -> None:
        super().__init__(directory, mount_count=mount_count)
        self.server_index = server_index
        self._backing_directory = directory / "backing"
        self._cleanup = ExitStack()

    def __enter__(self) -> "HangingDiskCluster":
        super().__enter__()
        self.stop()
        with ExitStack() as cleanup:
            cleanup.enter_context(mount_hanging_disk(self.get_server_directory(self.server_index),
                                                     self._backing_directory))
            run_mendfs("format", "server", "--config", self.config, "--index", self.server_index)
            cleanup.callback(self.stop)
            self.start()
            self._cleanup = cleanup.pop_all()
        return self

    def __exit__(self, *exception: object) -> None:
        self._cleanup.close()

    def hang_disk(self) -> AbstractContextManager[None]:
        return freeze_file_system(self._backing_directory)
