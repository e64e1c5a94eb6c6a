"""A process that has lost a lock reads no later change of the other files that it has open."""

import errno
import faulthandler
import fcntl
import mmap
import multiprocessing
import os
import resource
import signal
import struct
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest

from kernel_support import start_steps
from lmdb_table import use_table
from local_cluster import get_error_code
from lock_support import evict_lock
from posix_support import open_descriptor, requires_shared_mappings

pytestmark = requires_shared_mappings


def disable_crash_reports():
    faulthandler.disable()
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))


def map_path(path):
    with open(path, "rb") as file:
        return mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)


def overwrite_file(path, data):
    with open_descriptor(path) as descriptor:
        os.pwrite(descriptor, data, 0)


def read_mapping_in_process(path):
    """Returns the bytes that a process without locks finds in a mapping, or None if it is killed."""
    def read_mapping():
        disable_crash_reports()
        yield map_path(path)[:]

    with start_steps(read_mapping()) as run_step, suppress(EOFError):
        return run_step()


def assert_next_step_raises_sigbus(run_step, process_id):
    [process] = [child for child in multiprocessing.active_children() if child.pid == process_id]
    with pytest.raises(EOFError):
        print("the step has returned", run_step())
    process.join()
    assert process.exitcode == -signal.SIGBUS


@pytest.mark.parametrize("variant", ["own_fault", "preloaded_pages", "exited_opener"])
def test_evicted_lmdb_reader_reads_no_later_commit(cluster, variant):
    def read_in_transaction():
        disable_crash_reports()
        table_steps = use_table(mount / "lock.mdb")
        assert [next(table_steps) for _ in range(3)] == [0, 0, 1]
        if variant == "exited_opener":
            with ThreadPoolExecutor() as executor:
                data = executor.submit(map_path, mount / "data.mdb").result()
        else:
            data = map_path(mount / "data.mdb")
        assert data[:] == b"old"
        yield os.getpid()
        yield data[:]

    mount, other_mount = cluster.mounts
    (mount / "data.mdb").write_bytes(b"old")
    with start_steps(read_in_transaction()) as run_step:
        process_id = run_step()
        evict_lock(cluster.get_process_id("mount", 0), other_mount / "lock.mdb")
        overwrite_file(other_mount / "data.mdb", b"new")
        with open_descriptor(mount / "data.mdb") as descriptor:
            assert os.pread(descriptor, 3, 0) == b"new"
            if variant == "preloaded_pages":
                assert read_mapping_in_process(mount / "data.mdb") in (None, b"new")
            assert_next_step_raises_sigbus(run_step, process_id)
    assert read_mapping_in_process(mount / "data.mdb") == b"new"


def test_child_with_inherited_descriptors_reads_no_later_commit(cluster):
    def read_in_child():
        disable_crash_reports()
        fcntl.lockf(table_descriptor, fcntl.LOCK_SH, 1, 1)
        table = mmap.mmap(table_descriptor, 8)
        struct.pack_into("I", table, 4, os.getpid())
        table.flush()
        yield os.getpid()
        yield data[:]

    mount, other_mount = cluster.mounts
    (mount / "table").write_bytes(bytes(8))
    (mount / "data").write_bytes(b"old")
    with open_descriptor(mount / "table") as table_descriptor, map_path(mount / "data") as data:
        with start_steps(read_in_child()) as run_step:
            process_id = run_step()
            evict_lock(cluster.get_process_id("mount", 0), other_mount / "table")
            overwrite_file(other_mount / "data", b"new")
            assert_next_step_raises_sigbus(run_step, process_id)


@pytest.mark.sanitized
def test_lost_lock_fences_only_the_changed_files_of_its_process(cluster):
    def read_files():
        lock, changed = (os.open(mount / name, os.O_RDONLY) for name in ("lock", "changed"))
        library = map_path(mount / "library")
        fcntl.lockf(lock, fcntl.LOCK_SH)
        yield "locked"
        yield get_error_code(lambda: os.read(changed, 3)), library[:], map_path(mount / "later")[:]
        os.close(lock)
        yield os.read(changed, 3)

    def read_without_lock():
        mapping = map_path(mount / "unrelated")
        while True:
            yield mapping[:]

    mount, other_mount = cluster.mounts
    for name in ("lock", "changed", "library", "later", "unrelated"):
        (mount / name).write_bytes(b"old")
    with start_steps(read_files()) as run_step, start_steps(read_without_lock()) as run_other_step:
        assert (run_step(), run_other_step()) == ("locked", b"old")
        evict_lock(cluster.get_process_id("mount", 0), other_mount / "lock")
        for name in ("changed", "later", "unrelated"):
            overwrite_file(other_mount / name, b"new")
        assert run_step() == (errno.EIO, b"old", b"new")
        assert run_other_step() == b"new"
        assert read_mapping_in_process(mount / "library") == b"old"
        assert run_step() == b"new"


@pytest.mark.parametrize("maps_before_eviction", [False, True])
def test_evicted_holder_sees_no_mapped_store_of_a_successor_on_its_mount(cluster, maps_before_eviction):
    def read_under_lock():
        disable_crash_reports()
        fcntl.lockf(os.open(mount / "lock", os.O_RDONLY), fcntl.LOCK_SH)
        data, library = map_path(mount / "data"), map_path(mount / "library")
        assert data[:] == b"old"
        yield os.getpid()
        yield library[:]
        yield data[:]

    def store_under_lock(name):
        disable_crash_reports()
        data = None
        if maps_before_eviction:
            data = mmap.mmap(os.open(mount / name, os.O_RDWR), 0)
            assert data[:] == b"old"
        yield "started"
        fcntl.lockf(os.open(mount / "lock", os.O_RDWR), fcntl.LOCK_EX)
        yield "locked"
        data = data or mmap.mmap(os.open(mount / name, os.O_RDWR), 0)
        data[:] = b"new"
        yield data[:]

    mount, other_mount = cluster.mounts
    for name in ("lock", "data", "library", "unrelated"):
        (mount / name).write_bytes(b"old")
    with start_steps(read_under_lock()) as run_reader_step:
        with start_steps(store_under_lock("data")) as run_successor_step:
            process_id = run_reader_step()
            assert run_successor_step() == "started"
            evict_lock(cluster.get_process_id("mount", 0), other_mount / "lock")
            assert run_successor_step() == "locked"
            with suppress(EOFError):
                run_successor_step()
        with start_steps(store_under_lock("unrelated")) as run_step:
            assert [run_step() for _ in range(3)] == ["started", "locked", b"new"]
        assert run_reader_step() == b"old"
        with suppress(EOFError):
            assert run_reader_step() == b"old", f"process {process_id} has read the successor's store"
    with start_steps(store_under_lock("data")) as run_step:
        assert [run_step() for _ in range(3)] == ["started", "locked", b"new"]
