"""SQLite connections on two mounts make progress on one database."""

import errno
import fcntl
import sqlite3
import time
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing, suppress

import pytest

from known_issues import check_promise
from local_cluster import get_error_code
from posix_support import open_descriptor, requires_shared_mappings

PROCESS_COUNT = 6
DURATION_SECONDS = 8


def connect_to_database(path):
    return closing(sqlite3.connect(path, timeout=2, isolation_level=None))


def count_commits(path):
    commit_count, deadline = 0, time.monotonic() + DURATION_SECONDS
    while time.monotonic() < deadline:
        with suppress(sqlite3.Error), connect_to_database(path) as connection:
            connection.execute("PRAGMA journal_mode=WAL")
            for _ in range(5):
                connection.execute("INSERT INTO frames VALUES(randomblob(3000))")
                commit_count += 1
    return commit_count


def measure_commit_count(mounts, name):
    with connect_to_database(mounts[0] / name) as connection:
        connection.executescript("PRAGMA journal_mode=WAL; CREATE TABLE frames(content)")
    paths = [mounts[index % len(mounts)] / name for index in range(PROCESS_COUNT)]
    with ProcessPoolExecutor(PROCESS_COUNT) as executor:
        commit_count = sum(executor.map(count_commits, paths))
    with connect_to_database(mounts[0] / name) as connection:
        assert connection.execute("PRAGMA integrity_check").fetchall() == [("ok",)]
        assert connection.execute("SELECT count(*) FROM frames").fetchall() == [(commit_count,)]
    return commit_count


@requires_shared_mappings
def test_sqlite_wal_makes_progress_on_two_mounts(cluster):
    one_mount_count = measure_commit_count(cluster.mounts[:1], "one_mount.db")
    two_mount_count = measure_commit_count(cluster.mounts, "two_mounts.db")
    check_promise(10 * two_mount_count >= one_mount_count,
                  f"{two_mount_count} commits on two mounts, and {one_mount_count} on one")


@pytest.mark.parametrize("name, offset, expected_error_code",
                         [("a.db-shm", 128, errno.EAGAIN), ("a.db-shm", 127, 0), ("a.db", 128, 0)])
def test_only_one_mount_opens_a_wal_index(cluster, name, offset, expected_error_code):
    def lock_byte(descriptor):
        return get_error_code(lambda: fcntl.lockf(descriptor, fcntl.LOCK_SH | fcntl.LOCK_NB, 1, offset))

    with open_descriptor(cluster.mounts[0] / name) as first:
        with open_descriptor(cluster.mounts[1] / name) as second:
            for holder, contender in ((first, second), (second, first)):
                assert lock_byte(holder) == 0
                assert lock_byte(contender) == expected_error_code
                fcntl.lockf(holder, fcntl.LOCK_UN)


def test_read_only_reader_keeps_another_mount_from_opening_a_wal_index(cluster):
    def open_index():
        return get_error_code(lambda: fcntl.lockf(writer, fcntl.LOCK_SH | fcntl.LOCK_NB, 1, 128))

    with open_descriptor(cluster.mounts[0] / "a.db-shm") as writer:
        with open(cluster.mounts[1] / "a.db-shm", "rb") as reader:
            fcntl.lockf(reader, fcntl.LOCK_SH, 1, 123)
            assert open_index() == errno.EAGAIN
        assert open_index() == 0
