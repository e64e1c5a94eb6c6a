"""A change returns only after the other mounts have updated the kernel's copy of their open file."""

import fcntl
import mmap
import os
import struct
import termios
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest

from kernel_support import get_address, pause_first_mount, punch_hole, submit_io_uring
from known_issues import check_promise, expect_failure
from local_cluster import wait_until
from posix_support import open_descriptor, requires_shared_mappings


def get_cached_size(descriptor):
    """Sends no request. The descriptor's offset must be 0."""
    return struct.unpack("i", fcntl.ioctl(descriptor, termios.FIONREAD, bytes(4)))[0]


@contextmanager
def map_on_first_mount(mounts):
    """Yields a function that returns the first mount's cached bytes and size, and a foreign descriptor."""
    (mounts[1] / "file").write_bytes(b"old...")
    with open_descriptor(mounts[0] / "file") as reader, open_descriptor(mounts[1] / "file") as writer:
        with mmap.mmap(reader, 3, mmap.MAP_PRIVATE, mmap.PROT_READ) as mapping:
            assert mapping[:] == b"old"
            yield lambda: (mapping[:], get_cached_size(reader)), writer


def store_and_sync(descriptor):
    with mmap.mmap(descriptor, 3) as mapping:
        mapping[:] = b"new"
        mapping.flush()


@pytest.mark.parametrize("change_file, expected", [
    pytest.param(lambda writer: os.pwrite(writer, b"new+tail", 0), (b"new", 8), id="write"),
    pytest.param(lambda writer: os.ftruncate(writer, 1), (b"o\0\0", 1), id="truncate"),
    pytest.param(lambda writer: os.posix_fallocate(writer, 0, 9), (b"old", 9), id="allocate"),
    pytest.param(lambda writer: punch_hole(writer, 0, 2), (b"\0\0d", 6), id="hole"),
    pytest.param(store_and_sync, (b"new", 6), id="msync", marks=requires_shared_mappings)])
def test_cache_is_current_when_a_foreign_change_returns(mounts, change_file, expected):
    with map_on_first_mount(mounts) as (read_cache, writer):
        change_file(writer)
        assert read_cache() == expected


@pytest.mark.sanitized
def test_cache_is_current_after_each_of_many_writes(cluster):
    with map_on_first_mount(cluster.mounts) as (read_cache, writer):
        for size in range(100, 400):
            os.pwrite(writer, (b"%d" % size).ljust(size), 0)
            assert read_cache() == (b"%d" % size, size)


def test_cache_is_current_after_the_fsync_of_a_buffered_write(start_cluster):
    with map_on_first_mount(start_cluster(mount_options="buffered_writes").mounts) as (read_cache, writer):
        os.pwrite(writer, b"new+tail", 0)
        os.fsync(writer)
        assert read_cache() == (b"new", 8)


@pytest.mark.sanitized
def test_paused_mount_delays_one_write_and_then_restores_its_leases(cluster):
    with map_on_first_mount(cluster.mounts) as (read_cache, writer):
        with pause_first_mount(cluster):
            start_time = time.monotonic()
            for content in [b"one"] * 30 + [b"two"]:
                os.pwrite(writer, content, 0)
            assert time.monotonic() - start_time < 15
        wait_until(lambda: read_cache() == (b"two", 6), "the mapping is current")
        os.pwrite(writer, b"six", 0)
        wait_until(lambda: read_cache() == (b"six", 6), "the lease is restored")


def test_leases_are_restored_after_a_restart_of_all_servers(cluster):
    with map_on_first_mount(cluster.mounts) as (read_cache, writer):
        with cluster.kill_temporarily(0, 1, 2):
            pass
        time.sleep(3)
        for content in (b"one", b"two"):
            os.pwrite(writer, content, 0)
            assert read_cache() == (content, 6)


@expect_failure("a cached page has no expiry, and a paused mount drops none")
def test_cache_of_a_paused_mount_is_current(cluster):
    with map_on_first_mount(cluster.mounts) as (read_cache, writer), pause_first_mount(cluster):
        os.pwrite(writer, b"new+tail", 0)
        check_promise(read_cache() == (b"new", 8), "the kernel has used old bytes or the old size")


def append_with_pwritev2(descriptor, record):
    return os.pwritev(descriptor, [record], 0, os.RWF_APPEND)


def append_with_io_uring(descriptor, record):
    return submit_io_uring(descriptor, True, get_address(record), len(record), 0, os.RWF_APPEND)


@pytest.mark.parametrize("append_record", [append_with_pwritev2, pytest.param(
    append_with_io_uring, marks=expect_failure("the request omits RWF_APPEND", is_race=True))])
def test_concurrent_writes_with_the_append_flag_lose_no_byte(cluster, append_record):
    def append_records(mount):
        with open_descriptor(mount / "file") as descriptor:
            for _ in range(300):
                assert append_record(descriptor, bytearray(b"x")) == 1

    (cluster.mounts[0] / "file").touch()
    with ThreadPoolExecutor() as executor:
        list(executor.map(append_records, cluster.mounts))
    size = (cluster.mounts[0] / "file").stat().st_size
    check_promise(size == 600, f"the file has {size} of 600 bytes")
