"""System calls on a mount, each logged with what the checker needs. Paths are relative to the test tree."""

import errno
import fcntl
import os
import stat
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path

from call_log import CallLog, get_time
from payload import decode_cells, decode_payload, encode_payload

ATOMIC_WRITE_BYTES = 1 << 20
CELL_COUNT = 12
LOG_RECORD_SIZE = 100
UNPRIVILEGED_USER_ID = 65534


def get_cell_size(path: str) -> int:
    return 20_000 if path.endswith(".large.cells") else 700


def write_fully(descriptor: int, data: bytes, offset: int | None = None) -> None:
    """Continues after whole atomic parts, to get the error of the next one. A torn part raises EIO."""
    written_size = os.write(descriptor, data) if offset is None else os.pwrite(descriptor, data, offset)
    if written_size == len(data):
        return
    if written_size == 0 or written_size % ATOMIC_WRITE_BYTES:
        raise OSError(errno.EIO, f"wrote {written_size} of {len(data)} bytes")
    write_fully(descriptor, data[written_size:], None if offset is None else offset + written_size)


def read_to_end(descriptor: int, first_read_size: int) -> bytes:
    data = b""
    while chunk := os.pread(descriptor, max(first_read_size, 8 * len(data)), len(data)):
        data += chunk
    return data


@dataclass
class OpenFile:
    descriptor: int
    path: str
    open_time: float


class RecordedMount:
    def __init__(self, log: CallLog, root_descriptor: int) -> None:
        """A descriptor, unlike a path, cannot resolve to the directory under a detached mount."""
        self._record = log.record_call
        self._root = root_descriptor

    def open_file(self, operation: str, path: str, flags: int, **arguments: object) -> OpenFile:
        open_time = get_time()
        descriptor = self._record(operation, path, lambda: os.open(path, flags, 0o644, dir_fd=self._root),
                                  **arguments)
        return OpenFile(descriptor, path, open_time)

    def close_file(self, file: OpenFile) -> None:
        with suppress(OSError):
            self._record("close", file.path, lambda: os.close(file.descriptor), opened=file.open_time)

    @contextmanager
    def use_file(self, operation: str, path: str, flags: int, **arguments: object) -> Iterator[OpenFile]:
        file = self.open_file(operation, path, flags, **arguments)
        try:
            yield file
        finally:
            self.close_file(file)

    def create_frame(self, path: str, token: str, size: int, part_count: int) -> None:
        data = encode_payload(token, size)
        with self.use_file("create", path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, token=token) as file:
            for index in range(part_count):
                part = data[size * index // part_count:size * (index + 1) // part_count]
                self._record("write_frame", path, lambda: write_fully(file.descriptor, part), token=token,
                             is_last=index == part_count - 1, byte_count=len(part), opened=file.open_time)

    def read_frame(self, file: OpenFile, first_read_size: int = 8192) -> str:
        return self._record("read_frame", file.path,
                            lambda: decode_payload(read_to_end(file.descriptor, first_read_size)),
                            opened=file.open_time)

    def lock_file(self, file: OpenFile) -> None:
        """Takes an exclusive lock without waiting. Closing the file releases it."""
        self._record("lock", file.path, lambda: fcntl.flock(file.descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB),
                     opened=file.open_time)

    def write_cells(self, file: OpenFile, token: str, first_index: int, count: int) -> None:
        cell_size = get_cell_size(file.path)
        data = b"".join(encode_payload(f"{token}@{index}", cell_size)
                        for index in range(first_index, first_index + count))
        self._record("write_cells", file.path,
                     lambda: write_fully(file.descriptor, data, first_index * cell_size),
                     token=token, first_index=first_index, count=count, opened=file.open_time)

    def truncate_cells(self, file: OpenFile, count: int) -> None:
        size = count * get_cell_size(file.path)
        self._record("truncate", file.path, lambda: os.ftruncate(file.descriptor, size), count=count,
                     opened=file.open_time)

    def read_cells(self, file: OpenFile) -> None:
        size = get_cell_size(file.path)
        self._record("read_cells", file.path,
                     lambda: decode_cells(os.pread(file.descriptor, CELL_COUNT * size + 1, 0), size),
                     opened=file.open_time)

    def append_record(self, file: OpenFile, token: str) -> None:
        data = encode_payload(token, LOG_RECORD_SIZE)
        self._record("append", file.path, lambda: write_fully(file.descriptor, data), token=token,
                     opened=file.open_time)

    def read_log(self, file: OpenFile, first_index: int, limit: int) -> int:
        """Reads up to `limit` records in one call, and returns their count."""
        def read_records() -> list[str]:
            data = os.pread(file.descriptor, limit * LOG_RECORD_SIZE, first_index * LOG_RECORD_SIZE)
            return decode_cells(data, LOG_RECORD_SIZE)

        return len(self._record("read_log", file.path, read_records, first_index=first_index, limit=limit,
                                opened=file.open_time))

    def get_size(self, path: str) -> int:
        return self._record("stat", path, lambda: os.stat(path, dir_fd=self._root).st_size)

    def get_mode(self, path: str) -> int:
        return self._record("get_mode", path, lambda: stat.S_IMODE(os.stat(path, dir_fd=self._root).st_mode))

    def get_summary(self, path: str, opens: bool) -> None:
        """Records the link count and the modification time. `opens` requires a directory."""
        def read_attributes() -> list[int]:
            if opens:
                descriptor = os.open(path, os.O_RDONLY | os.O_DIRECTORY, dir_fd=self._root)
                try:
                    attributes = os.fstat(descriptor)
                finally:
                    os.close(descriptor)
            else:
                attributes = os.stat(path, dir_fd=self._root)
            return [attributes.st_nlink, attributes.st_mtime_ns]

        self._record("get_summary", path, read_attributes, opens=opens)

    def set_mode(self, path: str, mode: int) -> None:
        self._record("chmod", path, lambda: os.chmod(path, mode, dir_fd=self._root), mode=mode)

    def search_unprivileged(self, directory: str) -> None:
        """Looks up a name in `directory` as another user. Requires root."""
        def open_anchor() -> None:
            os.seteuid(UNPRIVILEGED_USER_ID)
            try:
                os.stat(f"{directory}/anchor", dir_fd=self._root)
            finally:
                os.seteuid(0)

        self._record("search", directory, open_anchor)

    def rename_path(self, source: str, destination: str, **arguments: object) -> None:
        self._record("rename", source,
                     lambda: os.rename(source, destination, src_dir_fd=self._root, dst_dir_fd=self._root),
                     destination=destination, **arguments)

    def link_file(self, target: str, path: str) -> None:
        self._record("link", path,
                     lambda: os.link(target, path, src_dir_fd=self._root, dst_dir_fd=self._root))

    def unlink_file(self, path: str) -> None:
        self._record("unlink", path, lambda: os.unlink(path, dir_fd=self._root))

    def make_directory(self, path: str) -> None:
        self._record("mkdir", path, lambda: os.mkdir(path, dir_fd=self._root))

    def remove_directory(self, path: str) -> None:
        self._record("rmdir", path, lambda: os.rmdir(path, dir_fd=self._root))

    def list_directory(self, path: str) -> list[str]:
        def list_names() -> list[str]:
            descriptor = os.open(path, os.O_RDONLY | os.O_DIRECTORY, dir_fd=self._root)
            try:
                return os.listdir(descriptor)
            finally:
                os.close(descriptor)

        return self._record("list", path, list_names)


def open_tree(tree: Path, timeout_seconds: float) -> int:
    """Returns a descriptor of `tree`, and retries while its mount is dead, detached or without a quorum."""
    deadline = time.monotonic() + timeout_seconds
    while True:
        try:
            return os.open(tree, os.O_PATH | os.O_DIRECTORY)
        except OSError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.1)
