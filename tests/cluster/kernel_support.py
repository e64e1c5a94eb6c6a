"""Shared by the tests of what the kernel caches of a mount."""

import ctypes
import errno
import mmap
import multiprocessing
import os
import struct
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from local_cluster import (COMMAND_TIMEOUT_SECONDS, MENDFS_BINARY, Cluster, get_error_code, run_command,
                           wait_until)

LIBC = ctypes.CDLL(None, use_errno=True)
UNMAPPED_ADDRESS = 4096
MNT_FORCE = 1


def get_address(buffer: bytearray | mmap.mmap) -> int:
    return ctypes.addressof(ctypes.c_char.from_buffer(buffer))


def run_processes(cluster: Cluster, *functions: Callable[[], object]) -> None:
    """Runs each function in a process. After a timeout, aborts the mounts, since that ends any deadlock."""
    processes = [multiprocessing.Process(target=function) for function in functions]
    for process in processes:
        process.start()
    deadline = time.monotonic() + COMMAND_TIMEOUT_SECONDS
    for process in processes:
        process.join(max(0, deadline - time.monotonic()))
    exit_codes = [process.exitcode for process in processes]
    if None in exit_codes:
        for mount in cluster.mounts:
            LIBC.umount2(bytes(mount), MNT_FORCE)
        for process in processes:
            process.kill()
    assert exit_codes == [0] * len(processes)


def submit_aio(descriptor: int, is_write: bool, address: int, length: int, offset: int) -> int:
    """Runs one Linux AIO request. Returns its byte count or its negated errno."""
    libaio = ctypes.CDLL("libaio.so.1")
    context, event = ctypes.c_void_p(), ctypes.create_string_buffer(32)
    request = ctypes.create_string_buffer(
        struct.pack("QIIHhIQQqQII", 0, 0, 0, is_write, 0, descriptor, address, length, offset, 0, 0, 0))
    assert libaio.io_setup(1, ctypes.byref(context)) == 0
    assert libaio.io_submit(context, ctypes.c_long(1), (ctypes.c_void_p * 1)(ctypes.addressof(request))) == 1
    assert libaio.io_getevents(context, ctypes.c_long(1), ctypes.c_long(1), event, None) == 1
    libaio.io_destroy(context)
    return int(struct.unpack("QQqq", event.raw)[2])


def make_servers_full(cluster: Cluster) -> None:
    """Restarts the servers with a capacity below their reserve. The mounts keep running."""
    cluster.set_store_option("capacity_bytes", 480 << 20)
    cluster.control_server("kill", 0, 1, 2)
    cluster.control_server("start", 0, 1, 2)
    path = cluster.mounts[0] / "probe"
    wait_until(lambda: get_error_code(lambda: path.write_bytes(b"x")) == errno.ENOSPC, "the set is full")


@contextmanager
def poll_attributes(path: Path, process_count: int = 2) -> Iterator[None]:
    """Calls stat in other processes, whose replies make the kernel discard those of the caller."""
    def run_until_stopped() -> None:
        while not stop_event.is_set():
            for _ in range(20):
                os.stat(path)

    stop_event = multiprocessing.Event()
    processes = [multiprocessing.Process(target=run_until_stopped) for _ in range(process_count)]
    for process in processes:
        process.start()
    try:
        yield
    finally:
        stop_event.set()
        for process in processes:
            process.join()


@contextmanager
def mount_in_pid_namespaces(cluster: Cluster) -> Iterator[list[Path]]:
    """Yields two further mounts, to which every caller has the thread id 0."""
    mount_points = [cluster.directory / f"container-{index}" for index in range(2)]
    with ExitStack() as stack:
        for mount_point in mount_points:
            mount_point.mkdir()
            process = stack.enter_context(subprocess.Popen(
                ["unshare", "--pid", "--fork", "--kill-child", MENDFS_BINARY, "mount", "--foreground",
                 "--config", cluster.config, mount_point]))
            wait_until(lambda: mount_point.is_mount() or process.poll() is not None, "the mount has started")
            stack.callback(run_command, "umount", "--force", "--lazy", mount_point)
        yield mount_points
