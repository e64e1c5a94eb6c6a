"""Finds and damages the files of a server's store."""

import os
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from local_cluster import Cluster


def get_store_path(cluster: Cluster, server_index: int, pattern: str) -> Path:
    """Returns the first match of pattern in the store."""
    return min(cluster.get_server_directory(server_index).glob(f"mendfs-store/{pattern}"))


def read_server_log(cluster: Cluster, server_index: int) -> str:
    return cluster.read_logs()[f"server-{server_index}.log"]


def flip_bit(path: Path, offset: int) -> None:
    with path.open("r+b") as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 0x10]), offset)


def write_zeros(path: Path, offset: int, size: int) -> None:
    with path.open("r+b") as file:
        os.pwrite(file.fileno(), bytes(size), offset)


def delete_redundancy(cluster: Cluster, server_index: int) -> None:
    """Leaves the store as 0.2.0 wrote it, so that one damaged block needs a salvage or a peer."""
    for pattern in ("superblock-backup", "log-parity", "index/table-parity-*"):
        for path in cluster.get_server_directory(server_index).glob(f"mendfs-store/{pattern}"):
            path.unlink()


def find_volatile_watermark(cluster: Cluster, server_index: int) -> Path:
    """The server must be running."""
    for descriptor in Path(f"/proc/{cluster.get_process_id('server', server_index)}/fd").iterdir():
        with suppress(FileNotFoundError):  # The server has closed the descriptor since the listing.
            if (target := descriptor.readlink()).match("/dev/shm/mendfs-*"):
                return target
    raise FileNotFoundError(f"server {server_index} has no open volatile watermark")


def delete_volatile_watermarks(directory: Path) -> None:
    """Deletes those of the current and former stores below directory."""
    for name in os.listdir("/dev/shm"):
        with suppress(OSError):  # The file has no such attribute, or another test has deleted it.
            if os.getxattr(f"/dev/shm/{name}", "user.mendfs.watermark").startswith(bytes(directory) + b"/"):
                os.unlink(f"/dev/shm/{name}")


@contextmanager
def create_store_directory(prefix: str, parent: Path | None = None) -> Iterator[str]:
    """Like TemporaryDirectory, and also deletes the volatile watermarks of the stores in it."""
    with tempfile.TemporaryDirectory(prefix=prefix, dir=parent) as directory:
        try:
            yield directory
        finally:
            delete_volatile_watermarks(Path(directory).resolve())
