"""Asynchronous I/O and releases, which the kernel may send in any order, reorder and block nothing."""

import ctypes
import fcntl
import mmap
import os
import resource
import time

from kernel_support import LIBC, get_address, run_processes, submit_aio
from posix_support import MIB, open_descriptor, requires_shared_mappings

LOAD_SECONDS = 8


def test_parts_of_an_asynchronous_append_stay_in_order(cluster):
    record = bytearray(b"".join(bytes([index]) * MIB for index in range(1, 21)) + b"." * 100)
    for index in range(8):
        path = cluster.mounts[0] / str(index)
        with open_descriptor(path, os.O_APPEND | os.O_DIRECT) as descriptor:
            time.sleep(0.3)  # The first write after a pause has the fewest parts in flight.
            assert submit_aio(descriptor, True, get_address(record), len(record), 0) == len(record)
        is_in_order = path.read_bytes() == record
        assert is_in_order


@requires_shared_mappings
def test_exit_with_locks_on_many_mapped_files_blocks_nothing(cluster):
    def lock_files():
        for path in paths:
            fcntl.flock(os.open(path, os.O_RDONLY), fcntl.LOCK_SH)

    def store_beside_exits():
        resource.setrlimit(resource.RLIMIT_NOFILE, (4096, 4096))
        mappings = []
        for path in paths:
            with open_descriptor(path) as descriptor:
                os.ftruncate(descriptor, 4096)
                mappings.append(mmap.mmap(descriptor, 4096))
        for _ in range(2):
            if (child_id := os.fork()) == 0:
                os.closerange(3, 4096)
                lock_files()
                os._exit(0)
            end_time = None
            while end_time is None or time.monotonic() < end_time:
                for mapping in mappings:
                    mapping[0] ^= 1
                if end_time is None and os.waitpid(child_id, os.WNOHANG)[0] != 0:
                    end_time = time.monotonic() + 1
                time.sleep(0.001)

    paths = [cluster.mounts[0] / str(index) for index in range(400)]
    run_processes(cluster, store_beside_exits)


@requires_shared_mappings
def test_asynchronous_read_into_a_mapping_blocks_nothing(cluster):
    def read_into_mapping():
        with open_descriptor(source_path, os.O_DIRECT) as source, open_descriptor(path) as descriptor:
            with mmap.mmap(descriptor, MIB) as mapping:
                while time.monotonic() < end_time:
                    assert submit_aio(source, False, get_address(mapping), MIB, 0) == MIB

    def write_pages_back():
        while time.monotonic() < end_time:
            with open_descriptor(path) as descriptor:
                LIBC.sync_file_range(descriptor, ctypes.c_long(0), ctypes.c_long(0), 2)

    source_path, path = cluster.mounts[0] / "source", cluster.mounts[0] / "scratch"
    source_path.write_bytes(b"x" * MIB)
    path.write_bytes(bytes(MIB))
    end_time = time.monotonic() + LOAD_SECONDS
    run_processes(cluster, *[read_into_mapping] * 4, write_pages_back)
