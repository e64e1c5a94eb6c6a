"""Lock scenarios with one test body for a local directory and for mounts."""

import errno
import multiprocessing
import os
import resource
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import pytest

from lock_support import EXCLUSIVE, LOCK_APIS, SHARED, UNLOCKED, is_locked, set_lock
from posix_support import expect_errno, open_descriptor

EXCLUSIVE_CREATE_FLAGS = os.O_WRONLY | os.O_CREAT | os.O_EXCL


def replace_file(path):
    path.with_name("replacement").touch()
    path.with_name("replacement").rename(path)


@pytest.mark.parametrize("remover_index", [0, 2], ids=["by_holder", "by_third_mount"])
def test_the_next_holder_sees_the_link_count(views, remover_index):
    for index in range(60):
        api = LOCK_APIS[index % 3] if views[0] != views[1] else "flock"
        name = f"lock{index}"
        with open_descriptor(views[1] / name) as successor:
            with open_descriptor(views[0] / name) as holder:
                set_lock(holder, EXCLUSIVE, api)
                (os.unlink if index % 2 else replace_file)(views[remover_index] / name)
                if index % 4 < 2:
                    set_lock(holder, UNLOCKED, api)
            set_lock(successor, EXCLUSIVE, api, is_blocking=True)
            assert os.fstat(successor).st_nlink == 0, name


def test_the_next_holder_sees_an_unlink_that_preceded_the_lock(views):
    for name in map(str, range(20)):
        with open_descriptor(views[1] / name) as successor:
            with open_descriptor(views[0] / name) as holder:
                os.unlink(views[0] / name)
                set_lock(holder, EXCLUSIVE, "flock")
            set_lock(successor, EXCLUSIVE, "flock", is_blocking=True)
            assert os.fstat(successor).st_nlink == 0


def is_locked_for_other_process(path):
    program = "import sys, lock_support; print(lock_support.is_locked(sys.argv[1]))"
    output = subprocess.check_output([sys.executable, "-c", program, path], cwd=Path(__file__).parent)
    return {b"True\n": True, b"False\n": False}[output]


def test_the_exit_of_a_child_keeps_the_lock_of_its_parent(views):
    created = os.open(views[0] / "file", EXCLUSIVE_CREATE_FLAGS)
    set_lock(created, EXCLUSIVE)
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE, pass_fds=[created]) as child:
        os.close(created)
        with open_descriptor(views[0] / "file") as descriptor:
            set_lock(descriptor, EXCLUSIVE)
            child.communicate()
            assert is_locked_for_other_process(views[1] / "file")


def test_each_close_of_an_exclusively_created_file_releases_posix_locks(views):
    created = os.open(views[0] / "file", EXCLUSIVE_CREATE_FLAGS)
    set_lock(created, EXCLUSIVE)
    os.close(os.dup(created))
    assert not is_locked_for_other_process(views[1] / "file")
    program = f"import fcntl; fcntl.lockf({created}, fcntl.LOCK_EX)"
    subprocess.run([sys.executable, "-c", program], pass_fds=[created], check=True)
    assert not is_locked_for_other_process(views[1] / "file")
    with open_descriptor(views[0] / "file") as descriptor:
        set_lock(descriptor, EXCLUSIVE)
        os.close(created)
        assert not is_locked_for_other_process(views[1] / "file")


def hold_and_wait(held, awaited, barrier):
    """Each lock is (path, type, offset). Exits with the errno of the wait, or 0."""
    descriptors = {path: os.open(path, os.O_RDWR | os.O_CREAT) for path in {held[0], awaited[0]}}
    set_lock(descriptors[held[0]], held[1], start=held[2], length=1)
    barrier.wait()
    try:
        set_lock(descriptors[awaited[0]], awaited[1], start=awaited[2], length=1, is_blocking=True)
    except OSError as error:
        sys.exit(error.errno)


def run_waiting_processes(lock_pairs):
    context = multiprocessing.get_context("fork")
    barrier = context.Barrier(len(lock_pairs))
    processes = [context.Process(target=hold_and_wait, args=(*pair, barrier)) for pair in lock_pairs]
    with ExitStack() as stack:
        for process in processes:
            process.start()
            stack.callback(process.kill)
        for process in processes:
            process.join(timeout=15)
        return [process.exitcode for process in processes]


def test_exactly_one_process_of_a_cycle_gets_edeadlk(views):
    ranges = [(views[0] / "file", EXCLUSIVE, offset) for offset in range(3)]
    files = [(views[0] / f"file{index}", EXCLUSIVE, 0) for index in range(3)]
    cycles = [list(zip(locks, locks[1:] + locks[:1], strict=True))
              for locks in (ranges[:2], ranges, files[:2], files)]
    upgrades = [((views[0] / "file", SHARED, 0), ranges[0])] * 2
    for lock_pairs in *cycles, upgrades:
        exit_codes = run_waiting_processes(lock_pairs)
        assert exit_codes.count(errno.EDEADLK) == 1 and exit_codes.count(0) == len(lock_pairs) - 1, lock_pairs


@pytest.mark.parametrize("names", [["file"] * 2, ["first", "second", "third"]], ids=["ranges", "files"])
def test_a_cycle_across_mounts_gets_edeadlk(cluster, names):
    mounts = cluster.mounts * 2
    locks = list(zip(names, [EXCLUSIVE] * 3, range(3), strict=False))
    requests = zip(mounts, locks, locks[1:] + locks[:1], strict=False)
    exit_codes = run_waiting_processes([[(mount / name, mode, offset) for name, mode, offset in pair]
                                        for mount, *pair in requests])
    assert sorted(exit_codes, key=bool) == [0] * (len(names) - 1) + [errno.EDEADLK]


def test_a_chain_of_waiting_processes_is_no_deadlock(views):
    locks = [(views[0] / "file", EXCLUSIVE, offset) for offset in range(5)]
    assert run_waiting_processes(list(zip(locks, locks[1:]))) == [0] * 4


@pytest.mark.parametrize("apis", [("ofd", "ofd"), ("posix", "ofd"), ("ofd", "posix")], ids="_".join)
def test_a_cycle_with_an_ofd_lock_is_no_deadlock(views, apis):
    """Two threads wait for each other's locks, and a third one unlocks."""
    if apis == ("ofd", "posix") and views[0] == views[1]:
        pytest.skip("Linux reports a false EDEADLK if a POSIX request closes the cycle")
    with (open_descriptor(views[0] / "file") as first, open_descriptor(views[0] / "file") as second,
          ThreadPoolExecutor() as pool):
        descriptors, futures = [first, second], []
        for index in 0, 1:
            set_lock(descriptors[index], EXCLUSIVE, apis[index], start=index, length=1)
        for index in 0, 1:
            futures.append(
                pool.submit(set_lock, descriptors[index], EXCLUSIVE, apis[index], 1 - index, 1, True))
            time.sleep(0.5)
        for index in 0, 1:
            set_lock(descriptors[index], UNLOCKED, apis[index], start=index, length=1)
        assert [future.result() for future in futures] == [None, None]


def test_threads_that_wait_for_one_holder_are_no_deadlock(views):
    with (open_descriptor(views[0] / "file") as holder, open_descriptor(views[0] / "file") as waiter,
          ThreadPoolExecutor(4) as pool):
        set_lock(holder, EXCLUSIVE, "ofd", start=0, length=1)
        set_lock(waiter, EXCLUSIVE, start=1, length=1)
        futures = [pool.submit(set_lock, waiter, EXCLUSIVE, is_blocking=True) for _ in range(4)]
        threading.Timer(0.5, set_lock, [holder, UNLOCKED, "ofd"]).start()
        assert [future.result() for future in futures] == [None] * 4


@pytest.mark.parametrize("api", ["flock", "ofd"])
def test_thousands_of_descriptors_share_a_lock(views, api):
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    with open_descriptor(views[2] / "file") as writer, open_descriptor(views[0] / "file") as last_reader:
        with ExitStack() as stack, ThreadPoolExecutor(8) as pool:
            readers = [stack.enter_context(open_descriptor(views[index // 2000] / "file"))
                       for index in range(2100)]
            list(pool.map(lambda reader: set_lock(reader, SHARED, api), readers))
            set_lock(last_reader, SHARED, api)
            with expect_errno(errno.EAGAIN):
                set_lock(writer, EXCLUSIVE, api)
        assert is_locked(views[2] / "file", api)
        set_lock(last_reader, EXCLUSIVE, api, is_blocking=True)
        assert is_locked(views[2] / "file", api)
        set_lock(last_reader, UNLOCKED, api)
        set_lock(writer, EXCLUSIVE, api)
