"""Writebacks of mapped pages beside the locks of another mount."""

import fcntl
import mmap
import os
import signal
import struct
import time
from contextlib import ExitStack, contextmanager

import pytest

from known_issues import check_promise
from local_cluster import get_error_code, wait_until
from posix_support import open_descriptor, requires_shared_mappings


def set_range_lock(descriptor, lock_type, page_index, length):
    request = struct.pack("hhqqi4x", lock_type, os.SEEK_SET, page_index * mmap.PAGESIZE, length, 0)
    fcntl.fcntl(descriptor, fcntl.F_OFD_SETLK, request)


@contextmanager
def lock_pages(path, page_indexes, length):
    """Yields one descriptor for each page, with an exclusive lock on the page's first `length` bytes."""
    with ExitStack() as stack:
        descriptors = [stack.enter_context(open_descriptor(path)) for _ in page_indexes]
        for descriptor, page_index in zip(descriptors, page_indexes):
            set_range_lock(descriptor, fcntl.F_WRLCK, page_index, length)
        yield descriptors


@requires_shared_mappings
@pytest.mark.parametrize("page_indexes, length", [((0, 1, 4, 5), mmap.PAGESIZE), ((0, 6), 100)])
def test_foreign_lock_between_locked_pages_fails_no_writeback(cluster, page_indexes, length):
    path, other_path = (mount / "file" for mount in cluster.mounts)
    path.write_bytes(bytes(8 * mmap.PAGESIZE))
    with lock_pages(other_path, [3], length), lock_pages(path, page_indexes, length) as descriptors:
        with mmap.mmap(descriptors[0], 0) as mapping:
            for page_index in page_indexes:
                mapping[page_index * mmap.PAGESIZE] = 1
                if page_index + 1 not in page_indexes:
                    mapping.flush()
    assert other_path.read_bytes()[::mmap.PAGESIZE] == bytes(index in page_indexes for index in range(8))


@requires_shared_mappings
@pytest.mark.parametrize("length", [mmap.PAGESIZE, 100])
def test_unlock_after_an_earlier_save_saves_its_page(cluster, length):
    path, other_path = (mount / "file" for mount in cluster.mounts)
    path.write_bytes(bytes(2 * mmap.PAGESIZE))
    with lock_pages(path, [0, 1], length) as descriptors, mmap.mmap(descriptors[0], 0) as mapping:
        mapping[0] = mapping[mmap.PAGESIZE] = 1
        mapping.flush()
        mapping[0] = 2
        set_range_lock(descriptors[0], fcntl.F_UNLCK, 0, length)
        assert other_path.read_bytes()[0] == 2


@requires_shared_mappings
def test_locks_of_readers_fail_no_writeback(cluster):
    path, other_path = (mount / "file" for mount in cluster.mounts)
    path.write_bytes(b"old")
    with path.open() as reader, other_path.open() as other_reader, open_descriptor(path) as descriptor:
        for file in (reader, other_reader):
            fcntl.flock(file, fcntl.LOCK_SH)
        with mmap.mmap(descriptor, 3) as mapping:
            mapping[:] = b"new"
            mapping.flush()
    assert other_path.read_bytes() == b"new"


@requires_shared_mappings
def test_unexpired_abandoned_lock_of_another_mount_fails_no_writeback(cluster):
    path, other_path = (mount / "file" for mount in cluster.mounts)
    path.write_bytes(b"old".ljust(mmap.PAGESIZE))
    server_process_ids = [cluster.get_process_id("server", index) for index in (0, 1)]
    holder = os.open(other_path, os.O_RDWR)
    fcntl.lockf(holder, fcntl.LOCK_SH, 1, 124)
    try:
        for process_id in server_process_ids:
            os.kill(process_id, signal.SIGSTOP)
        time.sleep(6)  # The mount confirms the outage, so close cannot release the lock.
        get_error_code(lambda: os.close(holder))
        time.sleep(1)
    finally:
        for process_id in server_process_ids:
            os.kill(process_id, signal.SIGCONT)
    wait_until(lambda: get_error_code((cluster.mounts[0] / "probe").touch) == 0, "a quorum")
    descriptor = os.open(path, os.O_RDWR)
    try:
        fcntl.lockf(descriptor, fcntl.LOCK_SH, 1, 128)
        with mmap.mmap(descriptor, 3) as mapping:
            mapping[:] = b"new"
            error_code = get_error_code(mapping.flush)
    finally:
        get_error_code(lambda: os.close(descriptor))  # It reports a failed writeback again.
    content = other_path.read_bytes()[:3]
    check_promise((error_code, content) == (0, b"new"),
                  f"msync gave errno {error_code}, and the file has {content!r}")
