"""A conditional write of a distant mount ends beside another mount's writes to the same file."""

import fcntl
import mmap
import os
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from corrupting_proxy import run_proxies
from kernel_support import LIBC, map_file, start_mount, unmap_file
from local_cluster import COMMAND_TIMEOUT_SECONDS, run_until_exit
from posix_support import open_descriptor, requires_shared_mappings


def delay_request(data, is_request):
    time.sleep(0.15 if is_request else 0)
    return data


@pytest.fixture
def distant_path(cluster):
    (cluster.mounts[0] / "file").write_bytes(bytes(2 * mmap.PAGESIZE))
    with run_proxies(cluster, [0, 1, 2], delay_request) as config:
        with start_mount(cluster, "distant", [], config) as mount:
            yield mount / "file"


def run_beside_writes(path, function):
    def write_second_page(stop_event):
        while not stop_event.is_set():
            os.pwrite(descriptor, b"z", mmap.PAGESIZE)

    with ThreadPoolExecutor() as executor, open_descriptor(path) as descriptor:
        with run_until_exit([write_second_page] * 4):
            time.sleep(1)
            future = executor.submit(function)
            has_ended = bool(wait([future], COMMAND_TIMEOUT_SECONDS).done)
    assert has_ended
    return future.result()


@requires_shared_mappings
def test_msync_of_a_distant_mount_is_not_starved(cluster, distant_path):
    with open_descriptor(distant_path) as descriptor:
        mapping = map_file(descriptor, mmap.PAGESIZE)
        LIBC.memset(mapping, ord("x"), 1)  # Releases the GIL, which the proxies need during the page fault.
        assert run_beside_writes(cluster.mounts[0] / "file", lambda: LIBC.msync(mapping, 1, 4)) == 0
        unmap_file(mapping)
    assert (cluster.mounts[0] / "file").read_bytes()[::mmap.PAGESIZE] == b"xz"


def test_write_of_a_distant_lock_holder_is_not_starved(cluster, distant_path):
    with open_descriptor(distant_path.with_name("lock")) as lock, open_descriptor(distant_path) as descriptor:
        fcntl.lockf(lock, fcntl.LOCK_EX)
        assert run_beside_writes(cluster.mounts[0] / "file", lambda: os.pwrite(descriptor, b"x", 0)) == 1
    assert (cluster.mounts[0] / "file").read_bytes()[::mmap.PAGESIZE] == b"xz"
