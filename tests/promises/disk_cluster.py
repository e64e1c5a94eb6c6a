"""A cluster behind a router whose servers have disks that can hang and fill."""

import fcntl
import os
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager
from pathlib import Path

from local_cluster import run_command
from routed_cluster import RoutedCluster

DISK_MEBIBYTE_COUNT = 2048
FIFREEZE, FITHAW = 0xC0045877, 0xC0045878


class DiskCluster(RoutedCluster):
    """Each server has an ext4 whose image lies on a second ext4. Freezing that one blocks its writes."""

    def start(self) -> None:
        for server in self.servers:
            backing_directory = self.directory / f"{server}.backing"
            self._mount_image(self.directory / f"{server}.img", backing_directory, DISK_MEBIBYTE_COUNT + 128,
                              "-O", "^has_journal")
            self._mount_image(backing_directory / "disk.img", self.directory / server, DISK_MEBIBYTE_COUNT)
        super().start()

    def get_server_directory(self, server_index: int) -> Path:
        return self.directory / self.servers[server_index]

    @contextmanager
    def hang_disks(self, servers: Sequence[str]) -> Iterator[None]:
        with ExitStack() as stack:
            for server in servers:
                descriptor = os.open(self.directory / f"{server}.backing", os.O_RDONLY)
                stack.callback(os.close, descriptor)
                fcntl.ioctl(descriptor, FIFREEZE, 0)
                stack.callback(fcntl.ioctl, descriptor, FITHAW, 0)
            yield

    def _mount_image(self, image: Path, mount_point: Path, mebibyte_count: int, *options: str) -> None:
        mount_point.mkdir(parents=True)
        run_command("mkfs.ext4", "-q", "-m", 0, "-b", 4096, "-N", 4096, *options, image, f"{mebibyte_count}M")
        run_command("mount", "-o", "loop", image, mount_point)
        if image.parent == self.directory:
            self.callback(image.unlink)
        self.callback(run_command, "umount", "--lazy", mount_point)
