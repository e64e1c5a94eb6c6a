"""The kernel has pages only under a lease, so mappings and sendfile show each acknowledged write."""

import ctypes
import errno
import faulthandler
import fcntl
import itertools
import mmap
import multiprocessing
import os
import random
import resource
import shutil
import signal
import subprocess
import time
from contextlib import ExitStack, contextmanager

import pytest

from kernel_support import (LIBC, MNT_FORCE, map_file, needs_page_read, read_with_sendfile, start_mount,
                            start_steps, unmap_file)
from local_cluster import get_error_code, kill_processes, run_command, wait_until
from posix_support import MIB, open_descriptor, requires_cached_sendfile, requires_shared_mappings

PAGE = mmap.PAGESIZE
UNPRIVILEGED_PREFIX = ["setpriv", "--bounding-set=-dac_read_search,-sys_ptrace"]


def map_privately(descriptor, length):
    return mmap.mmap(descriptor, length, mmap.MAP_PRIVATE, mmap.PROT_READ)


@contextmanager
def stop_mount(cluster, index):
    process_id = cluster.get_process_id("mount", index)
    os.kill(process_id, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(process_id, signal.SIGCONT)


@contextmanager
def start_processes(functions):
    """The processes share the mappings of the test, and are killed at the exit."""
    processes = [multiprocessing.Process(target=function) for function in functions]
    for process in processes:
        process.start()
    try:
        yield processes
    finally:
        for process in processes:
            process.kill()
            process.join(60)


def test_sendfile_is_current_without_a_request(cluster):
    (cluster.mounts[1] / "file").write_bytes(b"old")
    with open_descriptor(cluster.mounts[0] / "file") as descriptor:
        assert read_with_sendfile(descriptor, 3) == b"old"
        (cluster.mounts[1] / "file").write_bytes(b"new+tail")
        assert read_with_sendfile(descriptor, 8) == b"new+tail"


def test_mapping_is_current_without_a_request(cluster):
    (cluster.mounts[1] / "file").write_bytes(b"old")
    with open_descriptor(cluster.mounts[0] / "file") as descriptor, map_privately(descriptor, 3) as mapping:
        assert mapping[:] == b"old"
        (cluster.mounts[1] / "file").write_bytes(b"new")
        assert mapping[:] == b"new"


@pytest.mark.sanitized
@pytest.mark.parametrize("options", ["rw", "no_leases"])
def test_mapping_and_sendfile_show_each_write_beside_page_faults(cluster, options):
    def fault_forever():
        while True:
            mapping[::PAGE]

    (cluster.mounts[1] / "file").write_bytes(bytes(MIB))
    with start_mount(cluster, "reader", [], options=options) as mount, ExitStack() as stack:
        reader, writer = (stack.enter_context(open_descriptor(root / "file", 0))
                          for root in (mount, cluster.mounts[1]))
        mapping = stack.enter_context(map_privately(reader, MIB))
        stack.enter_context(start_processes([fault_forever] * 2))
        for value in range(1, 101):
            offset = value * 7919 % MIB
            os.pwrite(writer, bytes([value]), offset)
            assert (mapping[offset] if value % 2 else read_with_sendfile(reader, 1, offset)[0]) == value


def test_sendfile_ends_at_the_current_size_after_a_foreign_rewrite(cluster):
    def send_forever():
        while True:
            get_error_code(lambda: read_with_sendfile(descriptor, PAGE))

    (cluster.mounts[1] / "file").write_bytes(b"x")
    with open_descriptor(cluster.mounts[0] / "file") as descriptor, start_processes([send_forever]):
        with open_descriptor(cluster.mounts[1] / "file") as writer:
            for value in range(1, 51):
                os.pwrite(writer, bytes([value]) * 100, 0)
                assert read_with_sendfile(descriptor, PAGE) == bytes([value]) * 100
                os.ftruncate(writer, value)
                assert read_with_sendfile(descriptor, PAGE) == bytes([value]) * value


@pytest.mark.parametrize("first_reader", ["sendfile", "page_fault"])
@pytest.mark.parametrize("command_prefix", [
    [], ["unshare", "--pid", "--fork", "--kill-child"], UNPRIVILEGED_PREFIX
], ids=["root", "without_thread_ids", "unprivileged"])
def test_sendfile_ends_at_a_foreign_truncation_beside_own_writes(cluster, command_prefix, first_reader):
    """After the reply to a write, a short reply to an earlier READ no longer lowers the kernel's size."""
    def write_forever():
        while True:
            os.pwrite(descriptor, b"w", 0)

    other_path = cluster.mounts[1] / "file"
    other_path.write_bytes(b"x" * 2 * PAGE)
    with start_mount(cluster, "reader", command_prefix) as mount, ExitStack() as stack:
        descriptor = stack.enter_context(open_descriptor(mount / "file"))
        mapping = stack.enter_context(map_privately(descriptor, 2 * PAGE))
        mapping.madvise(mmap.MADV_RANDOM)
        stack.enter_context(start_processes([write_forever]))
        for length in range(100, 80, -1):
            os.truncate(other_path, PAGE + length)
            if first_reader == "page_fault":
                assert mapping[PAGE] == ord("x")
            assert read_with_sendfile(descriptor, PAGE, PAGE) == b"x" * length


def test_file_that_shrinks_and_grows_gives_neither_zeros_nor_sigbus(cluster):
    def send_until_zeros():
        while b"\0" not in read_with_sendfile(descriptor, 4 * PAGE):
            pass

    def repeat_forever(function, interval_seconds):
        while True:
            function()
            time.sleep(interval_seconds)

    (cluster.mounts[1] / "file").write_bytes(b"x" * 100)
    with ExitStack() as stack:
        descriptor, writer = (stack.enter_context(open_descriptor(mount / "file", os.O_APPEND))
                              for mount in cluster.mounts)
        mapping = stack.enter_context(map_privately(descriptor, 1))
        processes = stack.enter_context(start_processes([
            send_until_zeros, send_until_zeros, lambda: repeat_forever(lambda: mapping[0], 0.0002),
            lambda: repeat_forever(lambda: os.fstat(descriptor), 0.003),
            lambda: repeat_forever(lambda: os.fchmod(descriptor, 0o644), 0.05)]))
        for index in range(200):
            os.write(writer, b"x" * (9000 if index % 3 else 50))
            os.ftruncate(writer, index % 50 + 1)
        assert [process.exitcode for process in processes] == [None] * len(processes)


@requires_cached_sendfile
def test_sendfile_fails_if_the_mount_cannot_lower_the_size(cluster):
    (cluster.mounts[1] / "file").write_bytes(b"x" * 100)
    with start_mount(cluster, "reader", UNPRIVILEGED_PREFIX) as mount, ExitStack() as stack:
        descriptor = stack.enter_context(open_descriptor(mount / "file"))
        run_command("mount", "-t", "tmpfs", "tmpfs", mount)
        stack.callback(run_command, "umount", mount)
        os.truncate(cluster.mounts[1] / "file", 10)
        assert get_error_code(lambda: read_with_sendfile(descriptor, PAGE)) == errno.EIO
        wait_until(lambda: os.fstat(descriptor) and not get_error_code(
            lambda: read_with_sendfile(descriptor, PAGE)), "fstat has lowered the size")
        assert read_with_sendfile(descriptor, PAGE) == b"x" * 10


def test_mapping_shows_an_own_append_beyond_the_cached_size(cluster):
    path, other_path = (mount / "file" for mount in cluster.mounts)
    path.write_bytes(b"a" * 100)
    with open_descriptor(path, os.O_APPEND) as descriptor, map_privately(descriptor, 100) as mapping:
        os.truncate(other_path, 10)
        assert mapping[9:11] == b"a\0"
        os.write(descriptor, b"b")
        assert mapping[9:11] == b"ab"


def test_locks_attributes_and_a_rename_over_the_file_drop_no_page(cluster):
    path, other_path = (mount / "file" for mount in cluster.mounts)
    other_path.write_bytes(b"x" * PAGE)
    cluster.wait_for_heal()  # A replica that lacks the bytes takes any later value for a change of them.
    with open_descriptor(path) as descriptor, map_privately(descriptor, PAGE) as mapping:
        assert needs_page_read(mapping, 0)
        with open_descriptor(other_path) as other:
            fcntl.flock(other, fcntl.LOCK_EX)
        other_path.chmod(0o600)
        other_path.with_name("new").touch()
        other_path.with_name("new").rename(other_path)
        assert not needs_page_read(mapping, 0)


@pytest.mark.parametrize("pending_fault_count", [0, 1, 8])
def test_stopped_mount_shows_no_old_page(cluster, pending_fault_count):
    """A pending fault keeps its pages locked, which blocks an invalidation of the whole file."""
    def fault_after_stop(offset):
        stop_event.wait()
        mapping[offset]

    def read_after_write():
        write_event.wait()
        result.value = mapping[size - 1]

    size = 16 * MIB
    (cluster.mounts[1] / "file").write_bytes(b"o" * size)
    stop_event, write_event = multiprocessing.Event(), multiprocessing.Event()
    result = multiprocessing.Value(ctypes.c_int, 0)
    with ExitStack() as stack:
        reader, writer = (stack.enter_context(open_descriptor(mount / "file")) for mount in cluster.mounts)
        mapping = stack.enter_context(map_privately(reader, size))
        faults = [lambda index=index: fault_after_stop(index * MIB) for index in range(pending_fault_count)]
        processes = stack.enter_context(start_processes([read_after_write, *faults]))
        assert mapping[size - 1] == ord("o")
        with stop_mount(cluster, 0):
            stop_event.set()
            os.pwrite(writer, b"n", size - 1)
            write_event.set()
            processes[0].join(0.5)
            assert result.value == 0
        processes[0].join(60)
        assert result.value == ord("n")


@pytest.mark.unrecoverable
def test_killed_mount_shows_no_old_page(cluster):
    def read_mapping():
        faulthandler.disable()
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        mapping = map_privately(os.open(cluster.mounts[0] / "file", os.O_RDONLY), 1)
        yield mapping[0]
        yield mapping[0]

    (cluster.mounts[1] / "file").write_bytes(b"o")
    with start_steps(read_mapping()) as run_step:
        assert run_step() == ord("o")
        kill_processes([cluster.get_process_id("mount", 0)])
        (cluster.mounts[1] / "file").write_bytes(b"n")
        with pytest.raises(EOFError):  # SIGBUS.
            run_step()


@pytest.mark.unrecoverable
def test_page_faults_end_if_a_stopped_mount_is_killed(cluster):
    """The notifier's invalidations wait for their pages, so it must fail their requests before it exits."""
    def fault_after_stop(offset):
        faulthandler.disable()
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        stop_event.wait()
        mapping[offset]

    (cluster.mounts[1] / "file").write_bytes(b"o" * 16 * MIB)
    stop_event = multiprocessing.Event()
    descriptor = os.open(cluster.mounts[0] / "file", os.O_RDONLY)
    with ExitStack() as stack:
        stack.callback(get_error_code, lambda: os.close(descriptor))
        mapping = stack.enter_context(map_privately(descriptor, 16 * MIB))
        faults = [lambda index=index: fault_after_stop(index * MIB) for index in range(8)]
        processes = stack.enter_context(start_processes(faults))
        stack.callback(LIBC.umount2, bytes(cluster.mounts[0]), MNT_FORCE)
        assert mapping[-1] == ord("o")
        process_id = cluster.get_process_id("mount", 0)
        os.kill(process_id, signal.SIGSTOP)
        stop_event.set()
        time.sleep(1.5)
        os.kill(process_id, signal.SIGKILL)
        wait_until(lambda: all(process.exitcode == -signal.SIGBUS for process in processes),
                   "the faults end", 20)


def test_running_executable_waits_through_an_outage(cluster):
    """The outage lasts longer than the lease, and than the time after which calls are refused."""
    shutil.copy("/bin/bash", cluster.mounts[1] / "program")
    command = [cluster.mounts[0] / "program", "-c", 'while read line; do echo "$((line + 1))"; done']
    with ExitStack() as stack:
        survivor, victim = (
            stack.enter_context(subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                                                 bufsize=0)) for _ in range(2))
        for process in (survivor, victim):
            process.stdin.write(b"1\n")
            assert process.stdout.readline() == b"2\n"
        with cluster.kill_temporarily(0, 1):
            time.sleep(1.5)
            for process in (victim, survivor):
                process.stdin.write(b"2\n")
                time.sleep(4)
            assert get_error_code((cluster.mounts[0] / "program").stat) != 0
            victim.kill()
            assert victim.wait(20) == -signal.SIGKILL
            time.sleep(1)
            assert survivor.poll() is None
        assert survivor.communicate(timeout=60)[0] == b"3\n"
        assert survivor.returncode == 0


@requires_shared_mappings
@pytest.mark.parametrize("obstacle", ["none", "stopped_mount", "retention_limit"])
def test_store_after_the_last_close_survives_a_foreign_write_to_its_page(cluster, obstacle):
    path, other_path = (mount / "file" for mount in cluster.mounts)
    size = 66 * MIB if obstacle == "retention_limit" else PAGE
    path.write_bytes(b"a" * size)
    with open_descriptor(path) as descriptor:
        mapping = map_file(descriptor, size)
    assert mapping[::PAGE] == b"a" * (size // PAGE)
    mapping[size - 2] = b"A"
    with open_descriptor(other_path) as other:
        with stop_mount(cluster, 0) if obstacle == "stopped_mount" else ExitStack():
            os.pwrite(other, b"B", size - 1)
        assert mapping[size - 2:] == b"AB"
        unmap_file(mapping)
        wait_until(lambda: os.pread(other, 3, size - 3) == b"aAB", "both changes are stored")


@pytest.mark.exclusive
def test_growing_file_shows_no_zeros_beside_a_link_whose_thread_does_not_run(cluster):
    """The kernel applies the size in the reply to LINK when its thread runs again, however old it is then."""
    def link_forever():
        os.sched_setaffinity(0, [processor_index])
        for index in itertools.count():
            os.link(path, path.with_name(str(index % 2)))
            path.with_name(str(index % 2)).unlink()

    def occupy_processor():
        os.sched_setaffinity(0, [processor_index])
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
        while True:
            end_time = time.monotonic() + 0.4
            while time.monotonic() < end_time:
                pass
            time.sleep(0.05)

    def append_forever():
        writer = os.open(cluster.mounts[1] / "file", os.O_WRONLY | os.O_APPEND)
        while True:
            os.write(writer, b"x")
            time.sleep(0.1)

    processor_index = random.choice(list(os.sched_getaffinity(0)))
    path = cluster.mounts[0] / "file"
    path.write_bytes(b"x")
    with open_descriptor(path) as descriptor:
        with start_processes([link_forever, occupy_processor, append_forever]) as processes:
            end_time = time.monotonic() + 5
            while time.monotonic() < end_time:
                size = os.fstat(descriptor).st_size
                content = read_with_sendfile(descriptor, PAGE)
                assert set(content) == set(b"x") and len(content) >= size
            assert processes[0].is_alive() and processes[2].is_alive()
            if not processes[1].is_alive():
                pytest.skip("SCHED_FIFO is not permitted")
