"""Shared mappings on several mounts are coherent under locks, and otherwise fail with an error."""

import ctypes
import errno
import fcntl
import mmap
import multiprocessing
import os
import signal
import sqlite3
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager, suppress
from pathlib import Path

import pytest

from kernel_support import LIBC, make_servers_full
from local_cluster import get_error_code, kill_processes, list_child_ids, wait_until
from posix_support import MIB, expect_errno, open_descriptor, requires_shared_mappings

SYNC_FILE_RANGE_WRITE = 2  # Starts a writeback without waiting, as the kernel's flusher thread may.


@contextmanager
def map_on_each_mount(mounts, size=8192):
    """Yields the descriptors and the mappings of one file of zeros. All pages are cached."""
    (mounts[0] / "file").write_bytes(bytes(size))
    with ExitStack() as stack:
        descriptors = [os.open(mount / "file", os.O_RDWR) for mount in mounts]
        for descriptor in descriptors:
            stack.callback(get_error_code, lambda descriptor=descriptor: os.close(descriptor))
        mappings = [stack.enter_context(mmap.mmap(descriptor, size)) for descriptor in descriptors]
        assert all(mapping[:] == bytes(size) for mapping in mappings)
        yield descriptors, mappings


def test_private_mapping_is_current_after_a_lock(cluster):
    paths = [mount / "file" for mount in cluster.mounts]
    with open_descriptor(paths[0]) as writer, open_descriptor(paths[1]) as reader:
        os.pwrite(writer, b"0", 0)
        with mmap.mmap(reader, 1, mmap.MAP_PRIVATE, mmap.PROT_READ) as mapping:
            for digit in b"123":
                assert mapping[0] == digit - 1
                os.pwrite(writer, bytes([digit]), 0)
                fcntl.lockf(reader, fcntl.LOCK_SH)


@requires_shared_mappings
@pytest.mark.sanitized
@pytest.mark.parametrize("lock_file", [fcntl.flock, fcntl.lockf, lambda *call: fcntl.lockf(*call, 1)],
                         ids=["flock", "whole_file", "one_byte"])
def test_no_locked_increment_is_lost(cluster, lock_file):
    with map_on_each_mount(cluster.mounts) as (descriptors, mappings):
        for index in range(120):
            lock_file(descriptors[index % 2], fcntl.LOCK_EX)
            mappings[index % 2][0] += 1
            if index % 3 == 0:
                LIBC.sync_file_range(descriptors[index % 2], ctypes.c_long(0), ctypes.c_long(0),
                                     SYNC_FILE_RANGE_WRITE)
            lock_file(descriptors[index % 2], fcntl.LOCK_UN)
        assert os.pread(descriptors[0], 1, 0)[0] == 120


@requires_shared_mappings
def test_stores_of_two_mounts_to_different_bytes_of_a_page_are_merged(cluster):
    with map_on_each_mount(cluster.mounts) as (descriptors, mappings):
        mappings[0][0] = mappings[1][1] = 1
        for mapping in mappings:
            mapping.flush()
        assert os.pread(descriptors[0], 3, 0) == mappings[0][:3] == mappings[1][:3] == b"\1\1\0"


@requires_shared_mappings
@pytest.mark.parametrize("second_value", [1, 2])
def test_writeback_that_would_undo_another_change_fails(cluster, second_value):
    with map_on_each_mount(cluster.mounts) as (descriptors, mappings):
        mappings[0][0], mappings[1][0] = 1, second_value
        mappings[0].flush()
        with expect_errno(errno.EIO):
            mappings[1].flush()
        with expect_errno(errno.EIO):
            fcntl.flock(descriptors[1], fcntl.LOCK_SH)
        with expect_errno(errno.EIO):
            os.close(os.dup(descriptors[1]))
        assert os.pread(descriptors[0], 2, 0) == b"\1\0"


@requires_shared_mappings
def test_mounts_write_different_pages_without_locks(cluster):
    with map_on_each_mount(cluster.mounts, 4 * MIB) as (descriptors, mappings):
        for offset in range(0, 4 * MIB, 4096):
            mappings[offset // 4096 % 2][offset] = 1
        with ThreadPoolExecutor() as executor:
            list(executor.map(os.fsync, descriptors))
        assert (cluster.mounts[0] / "file").read_bytes() == (b"\1" + bytes(4095)) * 1024


@requires_shared_mappings
def test_own_changes_never_fail_a_writeback(cluster):
    with map_on_each_mount(cluster.mounts[:1]) as ([descriptor], [mapping]):
        mapping[:] = b"a" * 8192
        os.pwrite(descriptor, b"b", 1)
        mapping[0] = mapping[4096] = ord("c")
        os.ftruncate(descriptor, 4098)
        mapping[4097] = ord("d")
        assert LIBC.fallocate(descriptor, 3, ctypes.c_long(2), ctypes.c_long(4094)) == 0  # Punches a hole.
        mapping[2] = ord("e")
        os.fsync(descriptor)
    assert (cluster.mounts[1] / "file").read_bytes() == b"cbe" + bytes(4093) + b"cd"


@requires_shared_mappings
def test_unmapping_keeps_a_time_that_was_set(cluster):
    with map_on_each_mount(cluster.mounts[:1]) as ([descriptor], [mapping]):
        mapping[0] = 1
        os.utime(descriptor, ns=(5, 7))
    assert (cluster.mounts[1] / "file").read_bytes()[0] == 1
    assert (cluster.mounts[1] / "file").stat().st_mtime_ns == 7


@requires_shared_mappings
def test_mapped_frame_on_a_full_volume_fails_at_close(cluster):
    descriptor = os.open(cluster.mounts[0] / "frame", os.O_CREAT | os.O_RDWR)
    make_servers_full(cluster)
    os.ftruncate(descriptor, 4 * MIB)
    # Closes a duplicate of the descriptor, and ignores the error.
    with mmap.mmap(descriptor, 4 * MIB) as mapping:
        mapping[:] = b"x" * 4 * MIB
    with expect_errno(errno.ENOSPC):
        os.close(descriptor)


def connect_to_database(mount, first_statement):
    connection = sqlite3.connect(mount / "assets.db", isolation_level=None, timeout=0.2)
    connection.execute(first_statement)
    return connection


def count_rows(mount):
    with closing(connect_to_database(mount, "PRAGMA mmap_size=0")) as connection:
        assert connection.execute("PRAGMA integrity_check").fetchall() == [("ok",)]
        return connection.execute("SELECT count(*) FROM frames").fetchone()[0]


def test_sqlite_with_mapped_reads_loses_no_commit(cluster):
    connections = [connect_to_database(mount, "CREATE TABLE IF NOT EXISTS frames(number)")
                   for mount in cluster.mounts]
    for connection in connections:
        connection.execute("PRAGMA mmap_size=268435456")
    for row_count in range(0, 20, 2):
        for connection in connections:
            assert connection.execute("SELECT count(*) FROM frames").fetchall() == [(row_count,)]
        for connection in connections:
            connection.execute("INSERT INTO frames VALUES(1)")
    for connection in connections:
        connection.close()
    assert count_rows(cluster.mounts[0]) == 20


@requires_shared_mappings
def test_sqlite_wal_admits_one_mount_at_a_time(cluster):
    with closing(connect_to_database(cluster.mounts[0], "PRAGMA journal_mode=WAL")) as connection:
        connection.execute("CREATE TABLE frames(number)")
        with closing(sqlite3.connect(cluster.mounts[1] / "assets.db", timeout=0.2)) as other:
            with pytest.raises(sqlite3.OperationalError):
                other.execute("INSERT INTO frames VALUES(0)")
        connection.execute("INSERT INTO frames VALUES(1)")
    assert count_rows(cluster.mounts[1]) == 1


def insert_rows(mount):
    """Returns the number of successful commits of several short connections."""
    commit_count = 0
    for _ in range(6):
        with suppress(sqlite3.OperationalError), closing(connect_to_database(mount, "SELECT 1")) as database:
            for _ in range(5):
                database.execute("INSERT INTO frames VALUES(1)")
                commit_count += 1
    return commit_count


@requires_shared_mappings
def test_sqlite_wal_loses_no_commit_in_a_race(cluster):
    with closing(connect_to_database(cluster.mounts[0], "PRAGMA journal_mode=WAL")) as connection:
        connection.execute("CREATE TABLE frames(number)")
    with multiprocessing.Pool(2) as pool:
        commit_count = sum(pool.map(insert_rows, cluster.mounts, chunksize=1))
    assert count_rows(cluster.mounts[0]) == commit_count


def has_blocked_thread(process_id):
    with suppress(FileNotFoundError, ProcessLookupError):
        return any(") D " in path.read_text() for path in Path(f"/proc/{process_id}/task").glob("*/stat"))


def unlock_dirty_page(path, server_process_ids):
    """The unlock invalidates the page, which waits for a WRITE that no server answers."""
    descriptor = os.open(path, os.O_RDWR)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    mapping = mmap.mmap(descriptor, 1)
    mapping[0] = 1
    for process_id in server_process_ids:
        os.kill(process_id, signal.SIGSTOP)
    os._exit(get_error_code(lambda: fcntl.flock(descriptor, fcntl.LOCK_UN)))


@requires_shared_mappings
@pytest.mark.parametrize("kills_child", [False, True])
def test_mount_that_is_killed_during_a_notification_releases_its_callers(cluster, kills_child):
    (cluster.mounts[0] / "file").write_bytes(b"x")
    process_id = cluster.get_process_id("mount", 1)
    [child_id] = list_child_ids(process_id)
    caller = multiprocessing.Process(target=unlock_dirty_page,
                                     args=(cluster.mounts[1] / "file", cluster.list_process_ids()[:3]))
    caller.start()
    try:
        wait_until(lambda: has_blocked_thread(child_id), "the notification waits")
        time.sleep(0.2)
        kill_processes([process_id, child_id][:1 + kills_child])
        caller.join(30)
    finally:
        cluster.control_server("resume", 0, 1, 2)
    assert caller.exitcode in (errno.ECONNABORTED, errno.ENOTCONN)
