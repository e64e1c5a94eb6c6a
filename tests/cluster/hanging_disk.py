"""A cluster in which the disk of one server can stop completing writes. Needs root and loop devices."""

import fcntl
import os
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from local_cluster import Cluster, run_command, run_mendfs

FIFREEZE = 0xC0045877
FITHAW = 0xC0045878


class HangingDiskCluster(Cluster):
    """Puts one server on an ext4 whose loop image lies on a second ext4.

    Freezing the second one blocks the server's writes at block level, while its process keeps running.
    """

    def __init__(self, directory: Path, server_index: int = 0, mount_count: int = 1) -> None:
        super().__init__(directory, mount_count=mount_count)
        self.server_index = server_index
        self._backing_directory = directory / "backing"
        self._cleanup = ExitStack()

    def __enter__(self) -> "HangingDiskCluster":
        super().__enter__()
        self.stop()
        with ExitStack() as cleanup:
            self._backing_directory.mkdir()
            server_directory = self.get_server_directory(self.server_index)
            for image, size, mount_point in [(self.directory / "backing.img", "3G", self._backing_directory),
                                             (self._backing_directory / "disk.img", "2G", server_directory)]:
                run_command("mkfs.ext4", "-q", "-E", "lazy_journal_init=1", image, size)
                run_command("mount", "-o", "loop,noinit_itable", image, mount_point)
                cleanup.callback(run_command, "umount", "--lazy", mount_point)
            run_mendfs("format", "server", "--config", self.config, "--index", self.server_index)
            cleanup.callback(self.stop)
            self.start()
            self._cleanup = cleanup.pop_all()
        return self

    def __exit__(self, *exception: object) -> None:
        self._cleanup.close()

    @contextmanager
    def hang_disk(self) -> Iterator[None]:
        # fsfreeze would block while it closes inherited descriptors of a mount without a quorum.
        descriptor = os.open(self._backing_directory, os.O_RDONLY)
        with ExitStack() as cleanup:
            cleanup.callback(os.close, descriptor)
            fcntl.ioctl(descriptor, FIFREEZE, 0)
            cleanup.callback(fcntl.ioctl, descriptor, FITHAW, 0)
            yield
