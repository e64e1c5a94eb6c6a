"""An evicted lock holder changes nothing: not through a mapping, another descriptor or another file."""

import errno
import faulthandler
import fcntl
import mmap
import multiprocessing
import os
import resource
import signal
import sqlite3
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager, suppress

import pytest

from kernel_support import punch_hole, start_steps
from local_cluster import get_error_code, wait_until
from lock_support import EXCLUSIVE, call_fcntl
from posix_support import open_descriptor, requires_shared_mappings


@contextmanager
def pause_first_mount(cluster):
    process_id = cluster.get_process_id("mount", 0)
    os.kill(process_id, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(process_id, signal.SIGCONT)


@requires_shared_mappings
@pytest.mark.sanitized
def test_writeback_through_the_handle_of_another_program_is_fenced(cluster):
    def store_under_lock():
        descriptor, other_descriptor = (os.open(path, os.O_RDWR) for _ in range(2))
        mappings = [mmap.mmap(each, 3) for each in (descriptor, other_descriptor)]
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        mappings[0][:] = b"new"
        yield "stored"
        yield get_error_code(mappings[0].flush)

    path, other_path = (mount / "file" for mount in cluster.mounts)
    path.write_bytes(b"old")
    with start_steps(store_under_lock()) as run_step, open_descriptor(other_path) as successor:
        run_step()
        with pause_first_mount(cluster):
            fcntl.flock(successor, fcntl.LOCK_EX)
        assert run_step() == errno.EIO
        assert os.pread(successor, 3, 0) == b"old"


@pytest.mark.sanitized
def test_evicted_posix_holder_changes_no_file(cluster):
    def change_files():
        descriptor, second = (os.open(mount / "locked", os.O_RDWR) for _ in range(2))
        other, output = os.open(mount / "other", os.O_RDWR), os.open(mount / "locked", os.O_WRONLY)
        fcntl.lockf(descriptor, fcntl.LOCK_EX)
        yield "locked"
        yield [get_error_code(call) for call in (
            lambda: os.ftruncate(second, 0), lambda: punch_hole(second, 0, 1),
            lambda: os.copy_file_range(other, output, 1, 0, 0), lambda: os.truncate(mount / "locked", 0),
            lambda: os.pwrite(other, b"x", 0), lambda: os.ftruncate(other, 0),
            lambda: punch_hole(other, 0, 1),
            lambda: fcntl.lockf(other, fcntl.LOCK_EX), lambda: os.rename(mount / "other", mount / "locked"),
            lambda: os.unlink(mount / "other"))]
        os.close(descriptor)
        yield get_error_code(lambda: os.pwrite(other, b"x", 0))

    mount, other_mount = cluster.mounts
    for name in ("locked", "other"):
        (mount / name).write_text(name)
    with start_steps(change_files()) as run_step, open_descriptor(other_mount / "locked") as successor:
        run_step()
        with pause_first_mount(cluster):
            fcntl.lockf(successor, fcntl.LOCK_EX)
        assert run_step() == [errno.EIO] * 10
        assert [(other_mount / name).read_text() for name in ("locked", "other")] == ["locked", "other"]
        assert run_step() == 0


@requires_shared_mappings
def test_expired_lock_of_another_mount_fails_no_writeback(cluster):
    def hold_lock():
        fcntl.flock(os.open(cluster.mounts[0] / "file", os.O_RDONLY), fcntl.LOCK_SH)
        yield "locked"

    (cluster.mounts[0] / "file").write_bytes(b"old")
    with start_steps(hold_lock()) as run_step:
        run_step()
        with pause_first_mount(cluster), open_descriptor(cluster.mounts[1] / "file") as descriptor:
            time.sleep(20)  # Twice the timeout of a lock.
            fcntl.flock(descriptor, fcntl.LOCK_SH)
            with mmap.mmap(descriptor, 3) as mapping:
                mapping[:] = b"new"
                mapping.flush()
            assert os.pread(descriptor, 3, 0) == b"new"


def connect_to_database(mount):
    return closing(sqlite3.connect(mount / "assets.db", isolation_level=None, timeout=0))


def insert_row(connection):
    with suppress(sqlite3.OperationalError):
        return connection.execute("INSERT INTO frames VALUES('successor')")


@requires_shared_mappings
@pytest.mark.parametrize("last_statement", ["COMMIT", "ROLLBACK"])
def test_evicted_sqlite_connection_destroys_no_commit(cluster, last_statement):
    def hold_transaction():
        with connect_to_database(cluster.mounts[0]) as connection:
            for statement in ("PRAGMA journal_mode=WAL", "CREATE TABLE frames(name)", "BEGIN IMMEDIATE",
                              "INSERT INTO frames VALUES('evicted')"):
                connection.execute(statement)
            yield "begun"
            with suppress(sqlite3.OperationalError):
                connection.execute(last_statement)

    with start_steps(hold_transaction()) as run_step:
        run_step()
        with connect_to_database(cluster.mounts[1]) as connection:
            with pause_first_mount(cluster):
                time.sleep(12)
                wait_until(lambda: insert_row(connection), "a commit succeeds", interval_seconds=1)
            run_step()
    with connect_to_database(cluster.mounts[1]) as connection:
        assert connection.execute("SELECT name FROM frames").fetchall() == [("successor",)]


def read_in_evicted_transaction(cluster, mmap_size, preloads_pages=False):
    """Returns the rows that the transaction reads, or signal.SIGBUS if a refused page fault kills it."""
    def read_in_transaction():
        faulthandler.disable()
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        with connect_to_database(cluster.mounts[0]) as connection:
            connection.executescript(f"PRAGMA mmap_size={mmap_size}; BEGIN; SELECT * FROM shots")
            yield os.getpid()
            rows = []
            with suppress(sqlite3.DatabaseError):
                rows = connection.execute("SELECT name FROM frames").fetchall()
            yield rows

    def preload_pages():
        faulthandler.disable()
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        with open(cluster.mounts[0] / "assets.db", "rb") as file:
            yield b"successor" in mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ).read()

    with connect_to_database(cluster.mounts[1]) as connection:
        connection.executescript("PRAGMA journal_mode=WAL; CREATE TABLE frames(name); CREATE TABLE shots(id)")
    with start_steps(read_in_transaction()) as run_step:
        process_id = run_step()
        [reader] = [child for child in multiprocessing.active_children() if child.pid == process_id]
        with connect_to_database(cluster.mounts[1]) as connection:
            with pause_first_mount(cluster):
                time.sleep(12)
                wait_until(lambda: insert_row(connection), "a commit succeeds", interval_seconds=1)
                connection.execute("PRAGMA wal_checkpoint").fetchall()
            (cluster.mounts[0] / "assets.db").stat()  # Drops the pages that were read ahead.
            with ExitStack() as stack:
                if preloads_pages:
                    # The process has no lock. Its page fault is refused, or it keeps the file open.
                    with suppress(EOFError):
                        assert stack.enter_context(start_steps(preload_pages()))()
                try:
                    return run_step()
                except EOFError:
                    reader.join()
                    assert reader.exitcode == -signal.SIGBUS
                    return signal.SIGBUS


@requires_shared_mappings
@pytest.mark.parametrize("mmap_size", [0, 65536])
def test_evicted_sqlite_transaction_reads_no_later_commit(cluster, mmap_size):
    assert read_in_evicted_transaction(cluster, mmap_size) == (signal.SIGBUS if mmap_size else [])


@requires_shared_mappings
def test_evicted_sqlite_transaction_reads_no_later_commit_from_cached_pages(cluster):
    assert read_in_evicted_transaction(cluster, 65536, preloads_pages=True) == signal.SIGBUS


@requires_shared_mappings
def test_lock_test_reports_a_mapping_in_use_until_all_its_locks_are_gone(cluster):
    """SQLite trusts a stored index if F_GETLK reports a shared lock."""
    def use_mapping():
        descriptor = os.open(cluster.mounts[0] / "file", os.O_RDWR)
        fcntl.lockf(descriptor, fcntl.LOCK_SH, 1, 128)
        mapping = mmap.mmap(descriptor, 4096)
        mapping[0] = 1
        mapping.flush()
        yield "saved"

    (cluster.mounts[0] / "file").write_bytes(bytes(4096))
    with start_steps(use_mapping()) as run_step, open_descriptor(cluster.mounts[1] / "file") as successor:
        run_step()
        assert call_fcntl(successor, fcntl.F_GETLK, EXCLUSIVE, 128, 1)[0] == EXCLUSIVE
        with pause_first_mount(cluster):
            fcntl.lockf(successor, fcntl.LOCK_SH, 1, 0)
            assert call_fcntl(successor, fcntl.F_GETLK, EXCLUSIVE, 128, 1)[0] == fcntl.F_UNLCK


def replace_file(path):
    path.with_name("source").touch()
    path.with_name("source").rename(path)


def punch_first_byte(path):
    with open_descriptor(path) as descriptor:
        punch_hole(descriptor, 0, 1)


@pytest.mark.sanitized
def test_change_in_progress_is_not_applied_after_the_eviction_of_its_lock(cluster):
    def repeat_change(name):
        (mount / name / "file").touch()
        while (error_code := get_error_code(lambda: changes[name](mount / name / "file"))) == 0:
            started_names.add(name)
            (mount / name / "file").touch()
        return error_code

    def change_files():
        fcntl.lockf(os.open(mount / "locked", os.O_RDWR), fcntl.LOCK_EX)
        with ThreadPoolExecutor(len(changes)) as pool:
            error_codes = pool.map(repeat_change, changes)
            wait_until(lambda: len(started_names) == len(changes), "each thread has made a change")
            yield "running"
            yield set(error_codes)

    mount, other_mount = cluster.mounts
    calls = {"unlink": os.unlink, "rename": replace_file, "truncate": lambda path: os.truncate(path, 0),
             "fallocate": punch_first_byte}
    changes = {f"{kind}{index}": call for kind, call in calls.items() for index in range(16)}
    started_names = set()
    (mount / "locked").touch()
    for name in changes:
        (mount / name).mkdir()
    with start_steps(change_files()) as run_step, open_descriptor(other_mount / "locked") as successor:
        run_step()
        with pause_first_mount(cluster):
            fcntl.lockf(successor, fcntl.LOCK_EX)
            for name in changes:
                (other_mount / name / "file").write_text("successor")
        assert run_step() == {errno.EIO}
    paths = [other_mount / name / "file" for name in changes]
    assert [path.parent.name for path in paths if not path.exists() or path.read_text() != "successor"] == []
