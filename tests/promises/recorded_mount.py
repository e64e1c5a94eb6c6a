"""System calls on a mount, each logged with what the checker needs. Paths are relative to the test tree."""

import errno
import fcntl
import mmap
import os
import stat
import struct
import time
from collections.abc import Collection, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path

from call_log import CallLog, get_time
from payload import INVALID_PREFIX, decode_cells, decode_payload, encode_payload
from tree_layout import MAPPED_FILES, QUOTA_FILE

ACL_VERSION = 2
ATOMIC_WRITE_BYTES = 1 << 20
CELL_COUNT = 12
LOG_RECORD_SIZE = 100
PAGE_COPY_ATTEMPT_COUNT = 3
UNPRIVILEGED_USER_ID = 65534


def get_cell_size(path: str) -> int:
    if path in MAPPED_FILES:
        return mmap.PAGESIZE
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


def copy_pages(descriptor: int, mapping: mmap.mmap | None) -> list[str]:
    """Copies the cells from `mapping`, or else by sendfile. A failed fault raises EIO, and no SIGBUS."""
    size = CELL_COUNT * mmap.PAGESIZE
    with open(os.memfd_create("pages"), "rb", buffering=0) as copy:
        try:
            copied_size = (os.sendfile(copy.fileno(), descriptor, 0, size) if mapping is None
                           else os.write(copy.fileno(), mapping))
        except OSError as error:
            if error.errno != errno.EFAULT:
                raise
            copied_size = 0
        if copied_size != size:
            raise OSError(errno.EIO, f"copied {copied_size} of {size} bytes")
        return decode_cells(os.pread(copy.fileno(), size, 0), mmap.PAGESIZE)


@dataclass
class OpenFile:
    descriptor: int
    path: str
    open_time: float
    is_buffered: bool
    has_failed_write: bool = False

    def get_arguments(self) -> dict[str, object]:
        """Returns what the record of a write or close says about the descriptor."""
        return {"opened": self.open_time, **({"follows_failure": True} if self.has_failed_write else {})}


class RecordedMount:
    def __init__(self, log: CallLog, root_descriptor: int, mount_options: Collection[str] = ()) -> None:
        """A descriptor, unlike a path, cannot resolve to the directory under a detached mount."""
        self._record = log.record_call
        self._root = root_descriptor
        self._mount_options = mount_options

    def open_file(self, operation: str, path: str, flags: int, **arguments: object) -> OpenFile:
        open_time = get_time()
        if "cached_reads" in self._mount_options and flags & os.O_ACCMODE == os.O_RDONLY:
            arguments["cached_since"] = open_time
        descriptor = self._record(operation, path, lambda: os.open(path, flags, 0o644, dir_fd=self._root),
                                  **arguments)
        return OpenFile(descriptor, path, open_time, "buffered_writes" in self._mount_options)

    def _write_bytes(self, operation: str, file: OpenFile, data: bytes, offset: int | None, flushes: bool,
                     **arguments: object) -> None:
        """On a mount with `buffered_writes`, `flushes` makes the acknowledgment part of the recorded call."""
        def write_and_flush() -> None:
            try:
                write_fully(file.descriptor, data, offset)
                if flushes and file.is_buffered:
                    os.close(os.dup(file.descriptor))
            except OSError:
                file.has_failed_write = file.is_buffered
                raise

        self._record(operation, file.path, write_and_flush, **file.get_arguments(), **arguments)

    def close_file(self, file: OpenFile) -> None:
        with suppress(OSError):
            self._record("close", file.path, lambda: os.close(file.descriptor), **file.get_arguments())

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
                is_last = index == part_count - 1
                self._write_bytes("write_frame", file, part, None, is_last, token=token, is_last=is_last,
                                  byte_count=len(part))

    def create_frame_with_table(self, path: str, size: int, piece_size: int) -> None:
        """Like OpenEXR, it writes zeros in place of an offset table, the pieces, and then the table."""
        data = encode_payload(path, size)
        table_offset, table_end = 150, 700
        draft = data[:table_offset] + bytes(table_end - table_offset) + data[table_end:]
        with self.use_file("create", path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, token=path) as file:
            for offset in range(0, size, piece_size):
                piece = draft[offset:offset + piece_size]
                self._write_bytes("write_frame", file, piece, None, False, token=path, is_last=False,
                                  byte_count=len(piece))
            self._write_bytes("write_frame", file, data[table_offset:table_end], table_offset, True,
                              token=path, is_last=True, byte_count=table_end - table_offset)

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
        self._write_bytes("write_cells", file, data, first_index * cell_size, True, token=token,
                          first_index=first_index, count=count)

    def truncate_cells(self, file: OpenFile, count: int) -> None:
        size = count * get_cell_size(file.path)
        self._record("truncate", file.path, lambda: os.ftruncate(file.descriptor, size), count=count,
                     opened=file.open_time)

    def read_cells(self, file: OpenFile) -> None:
        size = get_cell_size(file.path)
        self._record("read_cells", file.path,
                     lambda: decode_cells(os.pread(file.descriptor, CELL_COUNT * size + 1, 0), size),
                     opened=file.open_time)

    def map_cells(self, file: OpenFile) -> mmap.mmap:
        """Extends the file to all its cells. No client shortens such a file."""
        def extend_and_map() -> mmap.mmap:
            os.ftruncate(file.descriptor, CELL_COUNT * mmap.PAGESIZE)
            return mmap.mmap(file.descriptor, 0, prot=mmap.PROT_READ)

        mappings: list[mmap.mmap] = []
        self._record("map", file.path, lambda: mappings.append(extend_and_map()), opened=file.open_time)
        return mappings[0]

    def read_pages(self, file: OpenFile, mapping: mmap.mmap | None) -> None:
        """Copying a page is not atomic, so a copy with a torn cell is repeated."""
        def read_whole_cells() -> list[str]:
            for _ in range(PAGE_COPY_ATTEMPT_COUNT):
                cells = copy_pages(file.descriptor, mapping)
                if not any(cell.startswith(INVALID_PREFIX) for cell in cells):
                    break
            return cells

        self._record("read_cells", file.path, read_whole_cells, is_mapped=mapping is not None,
                     opened=file.open_time)

    def exceed_quota(self, directory: str, token: str, adds_file: bool) -> None:
        """Adds a file or bytes to the project `directory`, which is at both of its limits."""
        def add_file_or_bytes() -> None:
            if adds_file:
                os.mknod(f"{directory}/{token}", dir_fd=self._root)
                return
            descriptor = os.open(f"{directory}/{QUOTA_FILE}", os.O_WRONLY | os.O_APPEND, dir_fd=self._root)
            try:
                os.write(descriptor, token.encode())
            finally:
                os.close(descriptor)

        self._record("exceed_quota", directory, add_file_or_bytes, adds_file=adds_file)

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

    def set_search_acl(self, path: str, allows_search: bool) -> None:
        """Changes only the ACL entry of the user of `search_unprivileged`."""
        # The tags are those of the owner, a named user, the group, the mask and the others.
        entries = [(0x01, 7, 0), (0x02, 4 + allows_search, UNPRIVILEGED_USER_ID), (0x04, 5, 0), (0x10, 5, 0),
                   (0x20, 5, 0)]
        value = struct.pack("<I", ACL_VERSION) + b"".join(struct.pack("<HHI", *entry) for entry in entries)
        absolute_path = f"/proc/self/fd/{self._root}/{path}"
        self._record("set_acl", path, lambda: os.setxattr(absolute_path, "system.posix_acl_access", value),
                     allows_search=allows_search)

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
