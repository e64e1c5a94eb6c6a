"""A cluster behind a router whose servers have disks that can hang and fill."""

from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager
from pathlib import Path

from hanging_disk import freeze_file_system, mount_hanging_disk
from routed_cluster import RoutedCluster


class DiskCluster(RoutedCluster):
    def start(self) -> None:
        for server in self.servers:
            (self.directory / server).mkdir(parents=True)
            self.enter_context(mount_hanging_disk(self.directory / server, self._get_backing_path(server)))
        super().start()

    def get_server_directory(self, server_index: int) -> Path:
        return self.directory / self.servers[server_index]

    @contextmanager
    def hang_disks(self, servers: Sequence[str]) -> Iterator[None]:
        with ExitStack() as stack:
            for server in servers:
                stack.enter_context(freeze_file_system(self._get_backing_path(server)))
            yield

    def _get_backing_path(self, server: str) -> Path:
        return self.directory / f"{server}-backing"
