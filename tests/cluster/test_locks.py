"""flock and fcntl locks across mounts. One process is a different lock owner on each mount."""

import errno
import fcntl
import multiprocessing
import os
import signal
import sqlite3
import subprocess
import sys
import threading
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager

import pytest

from local_cluster import kill_processes, wait_until
from lock_support import EXCLUSIVE, LOCK_APIS, SHARED, UNLOCKED, call_fcntl, is_locked, set_lock
from posix_support import expect_errno, open_descriptor

LOCK_TIMEOUT_SECONDS = 10
MAX_HOLDER_COUNT = 256
MAX_RANGE_COUNT = 1024


def list_foreign_locks(descriptor):
    """Returns (type, start, length) of each range that one other owner holds."""
    locks, offset = [], 0
    while True:
        lock_type, _, start, length, _ = call_fcntl(descriptor, fcntl.F_GETLK, EXCLUSIVE, offset, 0)
        if lock_type == UNLOCKED:
            return locks
        locks.append((lock_type, start, length))
        if length == 0:
            return locks
        offset = start + length


@contextmanager
def start_lock_process(path):
    """The process prints one line once it holds a POSIX lock, and exits at the end of its input."""
    program = ("import fcntl, sys; file = open(sys.argv[1], 'a'); fcntl.lockf(file, fcntl.LOCK_EX);"
               "print(flush=True); input()")
    with subprocess.Popen([sys.executable, "-c", program, path], stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as process:
        try:
            yield process
        finally:
            process.kill()


@pytest.fixture
def paths(cluster):
    """One file, as seen through each of two mounts."""
    (cluster.mounts[0] / "file").write_bytes(b"initial")
    return [mount / "file" for mount in cluster.mounts]


@pytest.mark.parametrize("api", LOCK_APIS)
def test_shared_and_exclusive_locks(paths, api):
    with open_descriptor(paths[0]) as first, open_descriptor(paths[1]) as second:
        set_lock(first, SHARED, api)
        set_lock(second, SHARED, api)
        with expect_errno(errno.EAGAIN):
            set_lock(second, EXCLUSIVE, api)
        set_lock(second, UNLOCKED, api)
        set_lock(first, EXCLUSIVE, api)
        with expect_errno(errno.EAGAIN):
            set_lock(second, SHARED, api)
        assert not is_locked(paths[1], "posix" if api == "flock" else "flock")
        assert os.pwrite(second, b"advisory", 0) == 8
        set_lock(first, SHARED, api)
        set_lock(second, SHARED, api)


def test_ranges_split_and_merge(paths):
    with open_descriptor(paths[0]) as holder, open_descriptor(paths[1]) as observer:
        set_lock(holder, EXCLUSIVE, start=10, length=90)
        set_lock(holder, UNLOCKED, start=40, length=10)
        set_lock(holder, SHARED, start=60, length=10)
        assert list_foreign_locks(observer) == [
            (EXCLUSIVE, 10, 30), (EXCLUSIVE, 50, 10), (SHARED, 60, 10), (EXCLUSIVE, 70, 30)]
        set_lock(holder, EXCLUSIVE, start=40, length=30)
        set_lock(holder, EXCLUSIVE, start=100)
        assert list_foreign_locks(observer) == [(EXCLUSIVE, 10, 0)]
        set_lock(observer, EXCLUSIVE, start=0, length=10)
        with expect_errno(errno.EAGAIN):
            set_lock(observer, SHARED, start=2**63 - 1, length=1)
        assert list_foreign_locks(holder) == [(EXCLUSIVE, 0, 10)]


def test_getlk_reports_the_process_only_on_its_own_mount(paths):
    with start_lock_process(paths[0]) as process:
        process.stdout.readline()
        for path, expected_process_id in zip(paths, [process.pid, 0], strict=True):
            with open_descriptor(path) as descriptor:
                assert call_fcntl(descriptor, fcntl.F_GETLK, SHARED, 0, 1)[4] == expected_process_id
    assert not is_locked(paths[1])


def test_closing_any_descriptor_releases_posix_locks(paths):
    with open_descriptor(paths[0]) as descriptor:
        set_lock(descriptor, EXCLUSIVE)
        with start_lock_process(paths[0].with_name("other")) as process:
            process.stdout.readline()
        assert is_locked(paths[1]), "a child's close released the parent's lock"
        os.close(os.open(paths[0], os.O_RDONLY))
        assert not is_locked(paths[1])


@pytest.mark.parametrize("api", ["flock", "ofd"])
def test_description_locks_last_until_the_last_close(paths, api):
    with open_descriptor(paths[0]) as descriptor:
        set_lock(descriptor, EXCLUSIVE, api)
        os.close(os.dup(descriptor))
        assert is_locked(paths[0], api)
        assert is_locked(paths[1], api)
    assert not is_locked(paths[1], api)


@pytest.mark.parametrize("api", LOCK_APIS)
def test_a_lock_is_free_on_every_mount_when_close_returns(paths, api):
    with open_descriptor(paths[1]) as contender:
        for _ in range(100):
            with open_descriptor(paths[0]) as descriptor:
                set_lock(descriptor, EXCLUSIVE, api)
            set_lock(contender, EXCLUSIVE, api)
            set_lock(contender, UNLOCKED, api)


@pytest.mark.parametrize("api", LOCK_APIS)
def test_locks_of_an_exclusively_created_file_end_with_its_description(cluster, api):
    own_path, other_path = (mount / "new" for mount in cluster.mounts)
    descriptor = os.open(own_path, os.O_WRONLY | os.O_CREAT | os.O_EXCL)
    set_lock(descriptor, EXCLUSIVE, api)
    assert is_locked(other_path, api)
    os.close(descriptor)
    assert not is_locked(own_path, api)
    assert not is_locked(other_path, api)


def test_the_lock_of_an_exclusively_created_file_is_free_when_close_returns(cluster):
    for name in map(str, range(50)):
        descriptor = os.open(cluster.mounts[0] / name, os.O_WRONLY | os.O_CREAT | os.O_EXCL)
        set_lock(descriptor, EXCLUSIVE, "flock")
        with open_descriptor(cluster.mounts[1] / name) as contender:
            os.close(descriptor)
            set_lock(contender, EXCLUSIVE, "flock")


def test_two_flock_upgrades_do_not_deadlock(paths):
    def upgrade(descriptor):
        set_lock(descriptor, EXCLUSIVE, "flock", is_blocking=True)
        set_lock(descriptor, UNLOCKED, "flock")

    with open_descriptor(paths[0]) as first, open_descriptor(paths[1]) as second:
        for descriptor in first, second:
            set_lock(descriptor, SHARED, "flock")
        with ThreadPoolExecutor() as pool:
            assert len(list(pool.map(upgrade, [first, second], timeout=60))) == 2


def wait_for_lock_until_signal(descriptor, api):
    def raise_timeout(*_):
        raise TimeoutError

    signal.signal(signal.SIGALRM, raise_timeout)
    signal.setitimer(signal.ITIMER_REAL, 0.3)
    set_lock(descriptor, EXCLUSIVE, api, is_blocking=True)


@pytest.mark.parametrize("api", LOCK_APIS)
def test_a_signal_interrupts_a_wait(paths, api):
    """A child process waits: signal handlers need the main thread, which pytest-xdist does not guarantee."""
    with (open_descriptor(paths[0]) as holder, open_descriptor(paths[1]) as waiter,
          ProcessPoolExecutor(1, multiprocessing.get_context("fork")) as pool):
        set_lock(holder, EXCLUSIVE, api)
        with pytest.raises(TimeoutError):
            pool.submit(wait_for_lock_until_signal, waiter, api).result()
        set_lock(holder, UNLOCKED, api)
        time.sleep(0.3)
        assert not is_locked(paths[0], api), "the interrupted request was granted later"


def test_limits(paths):
    with ExitStack() as stack:
        descriptors = [stack.enter_context(open_descriptor(paths[0])) for _ in range(MAX_HOLDER_COUNT + 1)]
        for index, descriptor in enumerate(descriptors[:-1]):
            set_lock(descriptor, SHARED, "ofd", length=1 + index)
        with expect_errno(errno.ENOLCK):
            set_lock(descriptors[-1], SHARED, "ofd")
    with open_descriptor(paths[0]) as descriptor:
        for index in range(MAX_RANGE_COUNT):
            set_lock(descriptor, EXCLUSIVE, start=4 * index, length=3)
        with expect_errno(errno.ENOLCK):
            set_lock(descriptor, UNLOCKED, start=1, length=1)
        set_lock(descriptor, EXCLUSIVE, start=3, length=1)
        set_lock(descriptor, UNLOCKED, start=1, length=1)


def increment_counter(path, api, stop_event):
    increment_count = 0
    with open_descriptor(path) as descriptor:
        while not stop_event.is_set() or increment_count < 20:
            set_lock(descriptor, EXCLUSIVE, api, is_blocking=True)
            os.pwrite(descriptor, b"%10d" % (int(os.pread(descriptor, 10, 0) or 0) + 1), 0)
            set_lock(descriptor, UNLOCKED, api)
            increment_count += 1
    return increment_count


def test_counters_stay_exact_while_servers_are_killed(start_cluster):
    cluster = start_cluster(mount_count=3)
    stop_event = threading.Event()
    with ThreadPoolExecutor(max_workers=9) as pool:
        futures = {api: [pool.submit(increment_counter, mount / api, api, stop_event)
                         for mount in cluster.mounts] for api in LOCK_APIS}
        try:
            for server_index in range(cluster.server_count):
                with cluster.kill_temporarily(server_index):
                    time.sleep(1)
                time.sleep(2)
        finally:
            stop_event.set()
        for api in LOCK_APIS:
            increment_counts = [future.result() for future in futures[api]]
            print(api, increment_counts)
            assert int((cluster.mounts[0] / api).read_text()) == sum(increment_counts)


@pytest.mark.parametrize("server_indexes", [(0,), (0, 1)], ids=["one_server", "quorum"])
@pytest.mark.parametrize("fault, recovery", [("kill", "start"), ("pause", "resume")])
def test_a_lock_outlasts_a_long_outage(cluster, paths, server_indexes, fault, recovery):
    with open_descriptor(paths[0]) as descriptor:
        set_lock(descriptor, EXCLUSIVE)
        cluster.control_server(fault, *server_indexes)
        time.sleep(LOCK_TIMEOUT_SECONDS + 3)
        cluster.control_server(recovery, *server_indexes)
        cluster.wait_for_heal()
        assert is_locked(paths[1])
        assert os.pwrite(descriptor, b"still held", 0) == 10


def test_a_killed_mount_loses_its_locks_to_the_first_request_after_the_timeout(cluster, paths):
    with start_lock_process(paths[0]) as process:
        process.stdout.readline()
        kill_processes([cluster.get_process_id("mount", 0)])
        assert is_locked(paths[1])
        time.sleep(LOCK_TIMEOUT_SECONDS + 5)
        assert "expired lock holders" not in "".join(cluster.read_logs().values())
        assert not is_locked(paths[1])


def test_a_terminated_mount_releases_its_locks_and_waiters(cluster, paths):
    with open_descriptor(cluster.mounts[1] / "other") as descriptor, start_lock_process(paths[0]) as holder:
        holder.stdout.readline()
        set_lock(descriptor, EXCLUSIVE)
        with start_lock_process(cluster.mounts[0] / "other") as waiter:
            time.sleep(0.5)
            os.kill(cluster.get_process_id("mount", 0), signal.SIGTERM)
            assert waiter.stdout.readline() == b""
        wait_until(lambda: not is_locked(paths[1]), "release")
    assert "expired lock holders" not in "".join(cluster.read_logs().values())


def test_a_frozen_mount_loses_its_locks_and_is_fenced(cluster):
    # Each file's first call after the eviction differs, because that call has to detect it.
    calls = [lambda descriptor: os.pwrite(descriptor, b"stale", 0),
             lambda descriptor: os.pread(descriptor, 5, 0),
             lambda descriptor: os.ftruncate(descriptor, 0),
             lambda descriptor: os.posix_fallocate(descriptor, 0, 100),
             lambda descriptor: set_lock(descriptor, SHARED, "ofd")]
    names_and_apis = [(str(index), LOCK_APIS[index % 3]) for index in range(len(calls))]
    process_id = cluster.get_process_id("mount", 0)
    with ExitStack() as stack:
        descriptors = [stack.enter_context(open_descriptor(cluster.mounts[0] / name))
                       for name, _ in names_and_apis]
        for descriptor, (_, api) in zip(descriptors, names_and_apis, strict=True):
            set_lock(descriptor, EXCLUSIVE, api)
        os.kill(process_id, signal.SIGSTOP)
        try:
            start_time = time.monotonic()
            for name, api in names_and_apis:
                with open_descriptor(cluster.mounts[1] / name) as successor:
                    set_lock(successor, EXCLUSIVE, api, is_blocking=True)
                    os.write(successor, b"successor")
            print(f"the locks passed on after {time.monotonic() - start_time:.1f} s")
        finally:
            os.kill(process_id, signal.SIGCONT)
        for descriptor, call in zip(descriptors, calls, strict=True):
            with expect_errno(errno.EIO):
                call(descriptor)
        for descriptor, (_, api) in zip(descriptors, names_and_apis, strict=True):
            set_lock(descriptor, UNLOCKED, api)
            with expect_errno(errno.EIO):
                os.write(descriptor, b"stale")
    for name, api in names_and_apis:
        assert (cluster.mounts[0] / name).read_bytes() == b"successor"
        assert not is_locked(cluster.mounts[0] / name, api)


def test_sqlite_transactions_from_two_mounts_survive_a_server_loss(cluster):
    transaction_count = 100

    def connect(mount):
        return closing(sqlite3.connect(mount / "database", timeout=120, isolation_level=None))

    def insert_rows(mount):
        with connect(mount) as connection:
            for _ in range(transaction_count):
                connection.execute("BEGIN IMMEDIATE")
                (row_count,) = connection.execute("SELECT count(*) FROM rows").fetchone()
                connection.execute("INSERT INTO rows VALUES (?, randomblob(2000))", [row_count])
                connection.execute("COMMIT")

    with connect(cluster.mounts[0]) as connection:
        connection.execute("CREATE TABLE rows (row_index INTEGER UNIQUE, payload BLOB)")
    with ThreadPoolExecutor() as pool:
        futures = [pool.submit(insert_rows, mount) for mount in cluster.mounts]
        cluster.control_server("kill", 0)
        for future in futures:
            future.result()
    with connect(cluster.mounts[1]) as connection:
        assert connection.execute("PRAGMA integrity_check").fetchall() == [("ok",)]
        assert connection.execute("SELECT count(*) FROM rows").fetchone() == (2 * transaction_count,)
