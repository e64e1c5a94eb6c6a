"""The fence of a lost lock raises SIGBUS only in the process that has lost it."""

import errno
import fcntl
import mmap
import os
from contextlib import suppress

import pytest

from kernel_support import start_steps
from known_issues import check_promise, expect_failure
from local_cluster import get_error_code
from lock_support import evict_lock
from posix_support import open_descriptor, requires_shared_mappings
from test_kernel_read_fences import (assert_next_step_raises_sigbus, disable_crash_reports, map_path,
                                     overwrite_file, read_mapping_in_process)

pytestmark = requires_shared_mappings


def map_under_shared_lock(path):
    disable_crash_reports()
    descriptor = os.open(path, os.O_RDONLY)
    fcntl.lockf(descriptor, fcntl.LOCK_SH)
    mapping = mmap.mmap(descriptor, 0, prot=mmap.PROT_READ)
    assert mapping[:] == b"old"
    yield os.getpid()
    while True:
        yield mapping[:]


def map_repeatedly(path):
    disable_crash_reports()
    mapping = map_path(path)
    while True:
        yield mapping[:]


def test_unchanged_file_stays_mapped_after_the_eviction_of_another_process(cluster):
    path, other_path = (mount / "texture" for mount in cluster.mounts)
    other_path.write_bytes(b"old")
    with start_steps(map_under_shared_lock(path)) as run_holder_step:
        with start_steps(map_repeatedly(path)) as run_reader_step:
            run_holder_step()
            assert run_reader_step() == b"old"
            evict_lock(cluster.get_process_id("mount", 0), other_path)
            assert (run_reader_step(), run_holder_step()) == (b"old", b"old")


@pytest.mark.sanitized
@pytest.mark.parametrize("writer_index", [0, 1])
def test_later_process_maps_the_changed_file_of_an_evicted_one(cluster, writer_index):
    path, other_path = (mount / "texture" for mount in cluster.mounts)
    other_path.write_bytes(b"old")
    with start_steps(map_under_shared_lock(path)) as run_holder_step:
        process_id = run_holder_step()
        evict_lock(cluster.get_process_id("mount", 0), other_path)
        assert run_holder_step() == b"old"
        overwrite_file(cluster.mounts[writer_index] / "texture", b"new")
        assert read_mapping_in_process(path) == b"new"
        with start_steps(map_repeatedly(path)) as run_reader_step:
            assert run_reader_step() == b"new"
            assert_next_step_raises_sigbus(run_holder_step, process_id)
            assert run_reader_step() == b"new"


def test_process_that_has_given_up_its_lost_lock_sees_the_changes_of_later_openers(cluster):
    def map_beside_lock():
        disable_crash_reports()
        lock = os.open(mount / "lock", os.O_RDONLY)
        fcntl.lockf(lock, fcntl.LOCK_SH)
        mapping = map_path(mount / "data")
        yield mapping[0]
        os.close(lock)
        while True:
            yield mapping[0]

    mount, other_mount = cluster.mounts
    for name in ("lock", "data"):
        (other_mount / name).write_bytes(bytes(1))
    with start_steps(map_beside_lock()) as run_step:
        assert run_step() == 0
        evict_lock(cluster.get_process_id("mount", 0), other_mount / "lock")
        with open_descriptor(mount / "data") as descriptor, mmap.mmap(descriptor, 0) as mapping:
            for value in range(1, 100, 2):
                os.pwrite(descriptor, bytes([value]), 0)
                assert run_step() == value
                mapping[0] = value + 1
                mapping.flush()
                assert run_step() == value + 1


@expect_failure("the kernel cannot move a mapping to another inode")
def test_earlier_process_maps_the_changed_file_of_an_evicted_one(cluster):
    path, other_path = (mount / "texture" for mount in cluster.mounts)
    other_path.write_bytes(b"old")
    with start_steps(map_under_shared_lock(path)) as run_holder_step:
        with start_steps(map_repeatedly(path)) as run_reader_step:
            run_holder_step()
            assert run_reader_step() == b"old"
            evict_lock(cluster.get_process_id("mount", 0), other_path)
            overwrite_file(other_path, b"new")
            content = None
            with suppress(EOFError):
                content = run_reader_step()
    check_promise(content is not None, "the process without a lock has been killed")
    assert content == b"new"


@expect_failure("only one node of a file can have writers, and such a path leads to the other one")
def test_file_of_an_evicted_process_can_be_written_through_a_fixed_path(cluster):
    path, other_path = (mount / "texture" for mount in cluster.mounts)
    other_path.write_bytes(b"old")
    with start_steps(map_under_shared_lock(path)) as run_holder_step:
        run_holder_step()
        # Like a bind mount, it keeps the first node.
        fixed_descriptor = os.open(path, os.O_PATH)
        try:
            evict_lock(cluster.get_process_id("mount", 0), other_path)
            assert run_holder_step() == b"old"
            with open_descriptor(path):
                error_code = get_error_code(
                    lambda: os.close(os.open(f"/proc/self/fd/{fixed_descriptor}", os.O_WRONLY)))
        finally:
            os.close(fixed_descriptor)
    assert error_code in (0, errno.ESTALE)
    check_promise(error_code == 0, "the open for writing has given ESTALE")
