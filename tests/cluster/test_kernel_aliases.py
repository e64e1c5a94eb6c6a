"""A mount without thread ids gives a moved file a second kernel inode, but opens only one at a time."""

import errno
import fcntl
import mmap
import os
import sqlite3
import struct
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest

from kernel_support import mount_in_pid_namespaces, start_steps
from local_cluster import get_error_code, run_until_exit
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


@requires_shared_mappings
@pytest.mark.parametrize("has_other_link", [False, True])
def test_mappings_share_pages_after_each_foreign_rename(container_mounts, has_other_link):
    mount, other = container_mounts
    names = ["a", "b", "a", "directory/a", "b", "c", "b"]
    (other / "directory").mkdir()
    (other / "a").write_bytes(b"\0")
    if has_other_link:
        os.link(other / "a", other / "link")
    with open_descriptor(mount / "a") as descriptor, mmap.mmap(descriptor, 1) as first_mapping:
        for index, (old_name, new_name) in enumerate(zip(names, names[1:]), 1):
            os.rename(other / old_name, other / new_name)
            for name in [new_name, "link"] if has_other_link else [new_name]:
                with open(mount / name, "r+b") as file, mmap.mmap(file.fileno(), 1) as mapping:
                    assert mapping[0] == first_mapping[0]
                    first_mapping[0] = index
                    assert mapping[0] == index
    assert (other / names[-1]).read_bytes() == bytes([len(names) - 1])


def test_second_inode_of_an_open_file_cannot_be_opened_without_a_name(container_mounts):
    mount, other = container_mounts
    (other / "old").touch()
    with open_descriptor(mount / "old"):
        os.rename(other / "old", other / "new")
        with open_descriptor(mount / "new", os.O_PATH) as descriptor:
            assert get_error_code(lambda: os.open(f"/proc/self/fd/{descriptor}", os.O_RDWR)) == errno.ESTALE


def test_only_one_of_two_equal_renames_of_an_open_file_succeeds(container_mounts):
    def open_new_name(stop_event):
        while not stop_event.is_set():
            get_error_code((container_mounts[0] / f"{index}.new").read_bytes)

    def rename_file(mount):
        return get_error_code(lambda: os.rename(mount / str(index), mount / f"{index}.new"))

    with ThreadPoolExecutor(2) as executor:
        for index in range(200):
            (container_mounts[1] / str(index)).touch()
            with open_descriptor(container_mounts[0] / str(index)), run_until_exit([open_new_name]):
                assert sorted(executor.map(rename_file, container_mounts)) == [0, errno.ENOENT]


def test_wal_index_keeps_its_locks_after_a_foreign_rename(container_mounts):
    def lock_index(descriptor, lock_type):
        request = struct.pack("hhqqi4x", lock_type, os.SEEK_SET, 128, 1, 0)
        return get_error_code(lambda: fcntl.fcntl(descriptor, fcntl.F_OFD_SETLK, request))

    mount, other = container_mounts
    (other / "old-shm").touch()
    with open_descriptor(mount / "old-shm") as old_index:
        assert lock_index(old_index, fcntl.F_RDLCK) == 0
        os.rename(other / "old-shm", other / "new-shm")
        with open_descriptor(mount / "new-shm") as new_index, open_descriptor(other / "new-shm") as remote:
            assert lock_index(new_index, fcntl.F_WRLCK) == errno.EAGAIN
            assert lock_index(new_index, fcntl.F_RDLCK) == 0
            assert lock_index(remote, fcntl.F_RDLCK) == errno.EAGAIN
