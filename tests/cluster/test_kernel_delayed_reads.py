"""A read into a mapping whose page is dropped before its request arrives, or while the mount answers it."""

import ctypes
import errno
import mmap
import os
import platform
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest

from kernel_support import (LIBC, get_address, map_file, mount_in_pid_namespaces, submit_aio,
                            submit_io_uring, unmap_file)
from known_issues import check_promise, expect_failure
from local_cluster import get_error_code, wait_until
from posix_support import KERNEL_VERSION, open_descriptor, requires_shared_mappings

pytestmark = requires_shared_mappings
PAGE = mmap.PAGESIZE
MAP_FIXED = 0x10
SYNC_FILE_RANGE_WRITE = 2
SYS_WRITEV = 20 if platform.machine() == "x86_64" else 66


@contextmanager
def stop_process(process_id):
    os.kill(process_id, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(process_id, signal.SIGCONT)


def has_thread_in_kernel_function(*name_parts):
    for path in Path("/proc/self/task").glob("*/wchan"):
        with suppress(OSError):
            if any(part in path.read_text() for part in name_parts):
                return True
    return False


@contextmanager
def map_changed_page(mount):
    """Yields the descriptors of a source and an output, and a mapping whose first page has a store."""
    (mount / "source").write_bytes(b"x" * 2 * PAGE)
    with open_descriptor(mount / "source") as source:
        output = os.open(mount / "output", os.O_RDWR | os.O_CREAT)
        os.ftruncate(output, 2 * PAGE)
        mapping = map_file(output, 2 * PAGE)
        try:
            mapping[0] = b"s"
            yield source, output, mapping
        finally:
            unmap_file(mapping)
            LIBC.close(output)  # It repeats the error of a writeback.


def repeat_refused_read(result, read):
    """Each worker of io_uring can be refused once."""
    for _ in range(100):
        if result == -errno.EINTR:
            result = read()
    return result


def read_with_delayed_request(cluster, mount, submit, delay_seconds):
    """Returns the first page of the output. The buffer's second page is that of a stopped mount."""
    def read():
        return submit(source, False, get_address(mapping), 2 * PAGE, 0)

    (cluster.mounts[1] / "obstacle").write_bytes(b"o" * PAGE)
    with map_changed_page(mount) as (source, output, mapping), ThreadPoolExecutor() as executor:
        with open_descriptor(cluster.mounts[1] / "obstacle") as obstacle:
            address = get_address(mapping) + PAGE
            assert address == LIBC.mmap(ctypes.c_void_p(address), ctypes.c_size_t(PAGE),
                                        mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_PRIVATE | MAP_FIXED,
                                        obstacle, ctypes.c_long(0))
        mapping[0] = b"t"  # The replacement of the second page has written back the first.
        with stop_process(cluster.get_process_id("mount", 1)):
            result = executor.submit(read)
            wait_until(lambda: has_thread_in_kernel_function("folio"), "the read has pinned its first page")
            unmap_file(map_file(output, PAGE))
            time.sleep(delay_seconds)
        assert repeat_refused_read(result.result(), read) == 2 * PAGE
    return (cluster.mounts[1] / "output").read_bytes()[:PAGE]


@pytest.mark.parametrize("submit", [submit_aio, submit_io_uring])
def test_read_is_saved_if_its_request_arrives_long_after_the_writeback(cluster, submit):
    # The delay exceeds kMaxPinDuration.
    assert read_with_delayed_request(cluster, cluster.mounts[0], submit, 10.5) == b"x" * PAGE


@expect_failure("the requests equal those of a store and a read into private memory")
def test_read_is_saved_if_its_request_arrives_after_the_writeback_without_thread_ids(cluster):
    with mount_in_pid_namespaces(cluster) as (mount, _):
        page = read_with_delayed_request(cluster, mount, submit_aio, 0)
    check_promise(page == b"x" * PAGE, "the page lacks the bytes of the read")


@pytest.fixture
def tracer(cluster):
    """At the end of its input it blocks the replies of mount 0. A later exec would write back the mapping."""
    command = ["sh", "-c", 'read -r line; exec "$@"', "sh", "strace", "-o", os.devnull, "-P", "/dev/fuse",
               "-p", str(cluster.get_process_id("mount", 0)), "-e", "inject=writev:delay_enter=300s"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stderr=subprocess.PIPE) as process:
        yield process
        process.kill()


@contextmanager
def block_replies(tracer):
    try:
        tracer.stdin.close()
        assert any(b"attached" in line for line in tracer.stderr)
        yield
    finally:
        tracer.kill()


def is_sending_reply_with_data(process_id):
    fields = Path(f"/proc/{process_id}/syscall").read_text().split()
    return (fields[0] == str(SYS_WRITEV) and fields[3] == "0x2"
            and os.readlink(f"/proc/{process_id}/fd/{int(fields[1], 16)}") == "/dev/fuse")


@pytest.mark.parametrize("starts_writeback", [False, True])
def test_read_by_io_uring_is_saved_or_reported_if_its_reply_overtakes_a_writeback(
        cluster, tracer, starts_writeback):
    """Before Linux 6.16 the queued WRITE has a copy of the page from before the reply."""
    def map_again():
        if starts_writeback:
            zero = ctypes.c_long(0)
            assert LIBC.sync_file_range(output, zero, zero, SYNC_FILE_RANGE_WRITE) == 0
        unmap_file(map_file(output, PAGE))

    mount_id = cluster.get_process_id("mount", 0)
    with map_changed_page(cluster.mounts[0]) as (source, output, mapping), ThreadPoolExecutor() as executor:
        # The first use of io_uring sends a POLL request.
        buffer = bytearray(PAGE)
        assert submit_io_uring(source, False, get_address(buffer), PAGE, 0) == PAGE
        with block_replies(tracer):
            result = executor.submit(submit_io_uring, source, False, get_address(mapping), PAGE, 0)
            wait_until(lambda: is_sending_reply_with_data(mount_id), "the mount has checked the buffer")
            remapping = executor.submit(map_again)
            wait_until(lambda: remapping.done() or has_thread_in_kernel_function("writeback", "folio"),
                       "the kernel has queued the WRITE")
        remapping.result()
        assert result.result() == PAGE
        error_code = get_error_code(lambda: os.fsync(output))
        if KERNEL_VERSION >= (6, 16) or error_code != errno.EIO:
            assert error_code == 0
            assert (cluster.mounts[1] / "output").read_bytes()[:PAGE] == b"x" * PAGE
