"""A local cluster with spares, whose mounts wait for a quorum and whose disks can die and hang."""

import signal
from collections.abc import Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager
from pathlib import Path
from typing import Any

from hanging_disk import freeze_file_system, mount_hanging_disk
from local_cluster import (MENDFS_BINARY, Cluster, apply_test_memory_bytes, kill_processes, parse_report,
                           run_mendfs)

OUTAGE_TIMEOUT_SECONDS = 900
REPLACE_AFTER_SECONDS = 8


class MonthCluster(Cluster):
    def __init__(self, directory: Path, set_count: int, mount_count: int, spare_count: int) -> None:
        super().__init__(directory, set_count, mount_count, f"outage_timeout={OUTAGE_TIMEOUT_SECONDS}")
        self.spare_count = spare_count
        self.server_count += spare_count

    def start_servers(self, servers: list[int]) -> None:
        for server in servers:
            self.control_server("start", server, command_prefix=[
                "env", f"LD_PRELOAD={MENDFS_BINARY.with_name('libfailing_sync.so')}",
                f"FAIL_SYNCS_WHILE_EXISTS={self._get_trigger_path(server)}"])

    def kill_servers(self, servers: list[int], kill_signal: signal.Signals = signal.SIGKILL) -> None:
        kill_processes([self.get_process_id("server", server) for server in servers], kill_signal)

    def fail_disk(self, server: int) -> None:
        """Every later sync of the server fails, unless `start` has restarted it."""
        self._get_trigger_path(server).touch()

    def hang_disk(self, server: int) -> AbstractContextManager[None]:
        return freeze_file_system(self._get_backing_path(server))

    def get_status(self) -> dict[str, Any]:
        return parse_report(run_mendfs("status", "--json", "--config", self.config, check=False))

    @contextmanager
    def run_on_loop_disks(self) -> Iterator["MonthCluster"]:
        with ExitStack() as cleanup:
            try:
                run_mendfs("cluster", "up", self.directory, "--sets", self.set_count, "--mounts", 0,
                           "--spares", self.spare_count, "--replace-after", REPLACE_AFTER_SECONDS)
            finally:
                self.stop()
            apply_test_memory_bytes(self.config)
            for server in range(self.server_count):
                cleanup.enter_context(mount_hanging_disk(self.get_server_directory(server),
                                                         self._get_backing_path(server)))
                run_mendfs("format", "server", "--config", self.config, "--index", server)
            cleanup.callback(self.stop)
            self.start_servers(list(range(self.server_count)))
            self.start()
            yield self

    def _get_trigger_path(self, server: int) -> Path:
        return self.directory / f"dead-disk-{server}"

    def _get_backing_path(self, server: int) -> Path:
        return self.directory / f"backing-{server}"
