"""A mount without thread ids gives a moved directory or file a second kernel inode, which loses no commit."""

import errno
import fcntl
import os
import sqlite3
from contextlib import closing

import pytest

from kernel_support import mount_in_pid_namespaces, start_steps
from local_cluster import get_error_code, wait_until
from posix_support import open_descriptor, requires_shared_mappings


@pytest.fixture
def container_mounts(start_cluster):
    with mount_in_pid_namespaces(start_cluster(mount_count=0)) as mounts:
        yield mounts


@requires_shared_mappings
def test_sqlite_keeps_its_commits_after_a_foreign_rename_of_an_ancestor(container_mounts):
    def connect(directory_name):
        return closing(sqlite3.connect(mount / directory_name / "data/jobs.db", isolation_level=None))

    def insert_row(directory_name):
        with connect(directory_name) as connection:
            connection.executescript("PRAGMA journal_mode=WAL; CREATE TABLE IF NOT EXISTS jobs(name);"
                                     "PRAGMA wal_checkpoint(TRUNCATE)")
            yield "connected"
            connection.execute("INSERT INTO jobs VALUES(?)", [directory_name])
            yield "committed"

    mount, other = container_mounts
    (mount / "old/data").mkdir(parents=True)
    with start_steps(insert_row("old")) as run_old_step, start_steps(insert_row("new")) as run_new_step:
        run_old_step()
        for path in (mount / "old/data").iterdir():
            path.stat()
        os.rename(other / "old", other / "new")
        for run_step in (run_new_step, run_old_step, run_new_step, run_old_step, run_new_step):
            run_step()
    with connect("new") as connection:
        assert connection.execute("SELECT name FROM jobs").fetchall() == [("old",), ("new",)]


def test_two_inodes_of_a_wal_index_exclude_each_other(container_mounts):
    def lock_index(descriptor):
        return get_error_code(lambda: fcntl.lockf(descriptor, fcntl.LOCK_SH | fcntl.LOCK_NB, 1, 128))

    mount, other = container_mounts
    (other / "old-shm").touch()
    with open(mount / "old-shm", "r+b") as old_index:
        assert lock_index(old_index) == 0
        os.rename(other / "old-shm", other / "new-shm")
        with open_descriptor(mount / "new-shm") as new_index:
            assert lock_index(new_index) == errno.EAGAIN
            old_index.close()
            wait_until(lambda: lock_index(new_index) == 0, "the second inode gets the lock")
