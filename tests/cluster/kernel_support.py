"""Shared by the tests of what the kernel caches of a mount."""

import ctypes
import errno
import mmap
import multiprocessing
import os
import resource
import struct
import subprocess
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any

import pytest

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


def serve_steps(steps: Iterator[Any], connection: Connection) -> None:
    connection.recv()
    for value in steps:
        connection.send(value)
        connection.recv()
    connection.send(None)
    os._exit(0)


@contextmanager
def start_steps(steps: Iterator[Any]) -> Iterator[Callable[[], Any]]:
    """Runs a generator in a process, whose descriptors the test's commands then do not inherit and close.

    Yields a function that returns the generator's next value. The last step awaits the exit.
    """
    def run_step() -> Any:
        connection.send(None)
        assert connection.poll(COMMAND_TIMEOUT_SECONDS)
        value = connection.recv()
        if value is None:
            process.join(COMMAND_TIMEOUT_SECONDS)
            assert process.exitcode == 0
        return value

    connection, child_connection = multiprocessing.Pipe()
    process = multiprocessing.Process(target=serve_steps, args=(steps, child_connection))
    process.start()
    child_connection.close()
    try:
        yield run_step
    finally:
        process.kill()
        process.join(COMMAND_TIMEOUT_SECONDS)


def map_file(descriptor: int, length: int) -> "ctypes.Array[ctypes.c_char]":
    """A shared, writable mapping. Unlike mmap.mmap, it neither calls fstat nor duplicates the descriptor."""
    LIBC.mmap.restype = ctypes.c_void_p
    address = LIBC.mmap(None, ctypes.c_size_t(length), mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED,
                        descriptor, ctypes.c_long(0))
    assert address != ctypes.c_void_p(-1).value
    return (ctypes.c_char * length).from_address(address)


def unmap_file(mapping: "ctypes.Array[ctypes.c_char]") -> None:
    assert LIBC.munmap(mapping, ctypes.c_size_t(len(mapping))) == 0


def needs_page_read(mapping: mmap.mmap, offset: int) -> bool:
    """Reads one byte. Returns True if the kernel had to ask the mount for its page."""
    fault_count = resource.getrusage(resource.RUSAGE_THREAD).ru_majflt
    mapping[offset]
    return resource.getrusage(resource.RUSAGE_THREAD).ru_majflt > fault_count


def punch_hole(descriptor: int, offset: int, length: int) -> None:
    if LIBC.fallocate(descriptor, 3, ctypes.c_long(offset), ctypes.c_long(length)) != 0:
        raise OSError(ctypes.get_errno(), "fallocate")


def read_with_sendfile(descriptor: int, length: int, offset: int = 0) -> bytes:
    with open(os.memfd_create("copy"), "rb") as copy:
        return os.pread(copy.fileno(), os.sendfile(copy.fileno(), descriptor, offset, length), 0)


def submit_aio(descriptor: int, is_write: bool, address: int, length: int, offset: int,
               flags: int = 0) -> int:
    """Runs one Linux AIO request. Returns its byte count or its negated errno."""
    libaio = ctypes.CDLL("libaio.so.1")
    context, event = ctypes.c_void_p(), ctypes.create_string_buffer(32)
    request = ctypes.create_string_buffer(
        struct.pack("QIIHhIQQqQII", 0, 0, flags, is_write, 0, descriptor, address, length, offset, 0, 0, 0))
    assert libaio.io_setup(1, ctypes.byref(context)) == 0
    assert libaio.io_submit(context, ctypes.c_long(1), (ctypes.c_void_p * 1)(ctypes.addressof(request))) == 1
    assert libaio.io_getevents(context, ctypes.c_long(1), ctypes.c_long(1), event, None) == 1
    libaio.io_destroy(context)
    return int(struct.unpack("QQqq", event.raw)[2])


def submit_io_uring(descriptor: int, is_write: bool, address: int, length: int, offset: int,
                    flags: int = 0) -> int:
    """The same through io_uring. Skips the test if that is disabled."""
    setup_call, enter_call, entries_offset, get_events_flag = 425, 426, 0x10000000, 1
    parameters = ctypes.create_string_buffer(120)
    ring = LIBC.syscall(setup_call, 1, parameters)
    if ring < 0:
        pytest.skip("io_uring is disabled")
    tail_offset, completions_offset = (struct.unpack_from("I", parameters, at)[0] for at in (44, 100))
    with open(ring), mmap.mmap(ring, 4096) as queues, mmap.mmap(ring, 64, offset=entries_offset) as entries:
        opcode = 23 if is_write else 22
        struct.pack_into("BBHiQQII", entries, 0, opcode, 0, 0, descriptor, offset, address, length, flags)
        struct.pack_into("I", queues, tail_offset, 1)
        assert LIBC.syscall(enter_call, ring, 1, 1, get_events_flag, None, ctypes.c_long(0)) == 1
        return int(struct.unpack_from("Qi", queues, completions_offset)[1])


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
def start_mount(cluster: Cluster, name: str, command_prefix: Sequence[str],
                config: Path | None = None, options: str = "rw") -> Iterator[Path]:
    """Yields a further mount, whose process runs under command_prefix."""
    mount_point = cluster.directory / name
    mount_point.mkdir()
    with subprocess.Popen([*command_prefix, MENDFS_BINARY, "mount", "--foreground", "--config",
                           config or cluster.config, "-o", options, mount_point]) as process:
        wait_until(lambda: mount_point.is_mount() or process.poll() is not None, "the mount has started")
        try:
            yield mount_point
        finally:
            run_command("umount", "--force", "--lazy", mount_point)


@contextmanager
def mount_in_pid_namespaces(cluster: Cluster, options: str = "rw") -> Iterator[list[Path]]:
    """Yields two further mounts, to which every caller has the thread id 0."""
    prefix = ["unshare", "--pid", "--fork", "--kill-child"]
    with start_mount(cluster, "container-0", prefix, options=options) as first:
        with start_mount(cluster, "container-1", prefix, options=options) as second:
            yield [first, second]
