"""A read into a shared mapping is saved or refused, although each mmap makes the kernel drop pinned pages."""

import ctypes
import errno
import itertools
import mmap
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest

from kernel_support import (LIBC, get_address, map_file, mount_in_pid_namespaces, submit_aio,
                            submit_io_uring, unmap_file)
from known_issues import check_promise, expect_failure
from local_cluster import run_until_exit
from posix_support import KERNEL_VERSION, MIB, open_descriptor, requires_shared_mappings

pytestmark = requires_shared_mappings
TILE_COUNT = 8


@contextmanager
def map_output(mount):
    """Yields a descriptor of a source of one tile, and a descriptor and a mapping of the output."""
    (mount / "source").write_bytes(b"x" * MIB)
    with open_descriptor(mount / "source") as source, open_descriptor(mount / "output") as output:
        os.ftruncate(output, TILE_COUNT * MIB)
        with mmap.mmap(output, TILE_COUNT * MIB) as mapping:
            yield source, output, mapping


def read_tiles_beside_mmap(submit, source, output, mapping):
    """Returns the number of refused reads, each of which is repeated afterwards."""
    def map_repeatedly(stop_event):
        while not stop_event.wait(0.001):
            mmap.mmap(output, 4096).close()

    def read_tile(index):
        result = submit(source, False, get_address(mapping) + index * MIB, MIB, 0)
        assert result in (MIB, -errno.EINTR)
        return result == MIB

    with run_until_exit([map_repeatedly]):
        refused_indexes = [index for index in range(TILE_COUNT) if not read_tile(index)]
    for index in refused_indexes:
        # Each worker of io_uring can be refused once more.
        assert any(read_tile(index) for _ in range(100))
    return len(refused_indexes)


@pytest.mark.parametrize("submit", [submit_aio, submit_io_uring])
def test_asynchronous_read_into_a_mapping_is_saved_beside_another_mmap(cluster, submit):
    with map_output(cluster.mounts[0]) as arguments:
        refused_count = read_tiles_beside_mmap(submit, *arguments)
    assert submit is submit_io_uring or refused_count == 0
    assert 0 not in (cluster.mounts[1] / "output").read_bytes()


def test_read_into_a_mapping_is_saved_beside_another_mmap_without_thread_ids(start_cluster):
    with mount_in_pid_namespaces(start_cluster(mount_count=0)) as (mount, other):
        with map_output(mount) as arguments:
            read_tiles_beside_mmap(submit_aio, *arguments)
        assert 0 not in (other / "output").read_bytes()


def test_writeback_of_another_process_refuses_no_read_by_io_uring(cluster):
    with map_output(cluster.mounts[0]) as (_, _, mapping):
        mapping[0] = 0
        mapping.flush()
    buffer = bytearray(100)
    with open_descriptor(cluster.mounts[0] / "source") as source:
        assert submit_io_uring(source, False, get_address(buffer), 100, 0) == 100


def test_writeback_of_changed_pages_refuses_no_read_without_thread_ids(start_cluster):
    buffer = bytearray(100)
    with mount_in_pid_namespaces(start_cluster(mount_count=0)) as (mount, _):
        with map_output(mount) as (source, _, mapping):
            for value in range(1, 20):
                mapping[0] = value
                mapping.flush()
                assert submit_aio(source, False, get_address(buffer), 100, 0) == 100


@pytest.mark.parametrize("first_byte", [0, pytest.param(
    1, marks=pytest.mark.skipif(KERNEL_VERSION < (6, 16), reason="close reports EIO instead"))])
def test_read_into_a_page_is_saved_beside_one_mmap_without_thread_ids(start_cluster, first_byte):
    def read_page():
        return submit_aio(source, False, get_address(mapping), 4096, 0)

    # No command can start while the mmap waits.
    def signal_servers(signal_number):
        for process_id in server_ids:
            os.kill(process_id, signal_number)

    cluster = start_cluster(mount_count=0)
    server_ids = [cluster.get_process_id("server", index) for index in range(3)]
    with mount_in_pid_namespaces(cluster) as (mount, other):
        with map_output(mount) as (source, output, mapping), ThreadPoolExecutor() as executor:
            mapping[0] = first_byte
            signal_servers(signal.SIGSTOP)
            try:
                result = executor.submit(read_page)
                time.sleep(0.2)
                executor.submit(lambda: unmap_file(map_file(output, 4096)))
                time.sleep(0.2)
            finally:
                signal_servers(signal.SIGCONT)
            assert result.result() == 4096 or (result.result() == -errno.EINTR and read_page() == 4096)
        assert (other / "output").read_bytes()[:4096] == b"x" * 4096


def test_reads_of_several_threads_into_a_mapping_are_saved_without_thread_ids(start_cluster):
    def map_repeatedly(stop_event):
        while not stop_event.wait(0.02):
            unmap_file(map_file(output, 4096))

    def read_tile(index):
        return submit_aio(source, False, get_address(mapping) + index * MIB, MIB, index * MIB)

    with mount_in_pid_namespaces(start_cluster(mount_count=0)) as (mount, other):
        with map_output(mount) as (source, output, mapping), ThreadPoolExecutor(TILE_COUNT) as executor:
            (mount / "source").write_bytes(b"x" * TILE_COUNT * MIB)
            with run_until_exit([map_repeatedly]):
                results = list(executor.map(read_tile, range(TILE_COUNT)))
            for index, result in enumerate(results):
                # The first repetition is refused if a writeback has followed the refusal.
                assert result == MIB or (result == -errno.EINTR and MIB in map(read_tile, [index] * 2))
        assert 0 not in (other / "output").read_bytes()


def test_simultaneous_writebacks_of_changed_pages_refuse_no_read_without_thread_ids(start_cluster):
    def store_repeatedly(stop_event):
        for value in itertools.takewhile(lambda _: not stop_event.is_set(), itertools.count(1)):
            mapping[:8] = value.to_bytes(8)
            os.fsync(output)

    buffer = bytearray(100)
    with mount_in_pid_namespaces(start_cluster(mount_count=0)) as (mount, _):
        with map_output(mount) as (source, output, mapping), run_until_exit([store_repeatedly]):
            results = {LIBC.pread(source, ctypes.c_void_p(get_address(buffer)), 100, ctypes.c_long(0))
                       for _ in range(5000)}
    assert results == {100}


@expect_failure("the mount receives no request for the read", is_race=True)
def test_direct_read_from_another_file_system_is_saved_beside_another_mmap(cluster):
    with map_output(cluster.mounts[0]) as (_, output, mapping):
        with open_descriptor(cluster.mounts[1] / "source") as source:
            read_tiles_beside_mmap(submit_aio, source, output, mapping)
    check_promise(0 not in (cluster.mounts[1] / "output").read_bytes(), "some pages have stayed zeros")
