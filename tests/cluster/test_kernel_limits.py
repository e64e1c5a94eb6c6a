"""Known issues: calls that the kernel answers without the mount, or whose request omits an argument."""

import array
import errno
import faulthandler
import fcntl
import multiprocessing
import os
import resource
import signal
import termios
import time
from contextlib import ExitStack, contextmanager

import pytest

from kernel_support import (LIBC, MNT_FORCE, get_address, map_file, mount_in_pid_namespaces,
                            read_with_sendfile, start_mount, submit_aio)
from known_issues import check_promise, expect_failure
from local_cluster import get_error_code, list_child_ids, run_command
from posix_support import MIB, open_descriptor, requires_cached_sendfile, requires_shared_mappings


@contextmanager
def open_outdated_file(cluster, flags=0):
    """Yields a descriptor of a file that another mount has changed from "old" to "new+tail"."""
    (cluster.mounts[1] / "file").write_bytes(b"old")
    with open_descriptor(cluster.mounts[0] / "file", flags) as descriptor:
        assert read_with_sendfile(descriptor, 3) == b"old"
        (cluster.mounts[1] / "file").write_bytes(b"new+tail")
        yield descriptor


def read_tail_with_aio(descriptor, directory):
    buffer = bytearray(5)
    return submit_aio(descriptor, False, get_address(buffer), 5, 3)


def copy_tail(descriptor, directory):
    with open_descriptor(directory / "copy") as output:
        return os.copy_file_range(descriptor, output, 5, 3, 0)


def count_unread_tail_bytes(descriptor, directory):
    count = array.array("i", [0])
    fcntl.ioctl(descriptor, termios.FIONREAD, count)
    return count[0] - 3


@expect_failure("the kernel uses its cached size without a request")
@pytest.mark.parametrize("measure_tail", [read_tail_with_aio, copy_tail, count_unread_tail_bytes])
def test_call_sees_the_current_end_of_the_file(cluster, measure_tail):
    with open_outdated_file(cluster, os.O_DIRECT) as descriptor:
        check_promise(measure_tail(descriptor, cluster.mounts[0]) == 5, "the call has used the old size")


@pytest.mark.parametrize("start, length, locked_offsets", [(-1, 1, [7]), (0, -2, [6, 7]), (0, 0, [8, 9])])
def test_lock_range_is_relative_to_the_current_end_of_the_file(cluster, start, length, locked_offsets):
    def list_locked_offsets():
        with open_descriptor(cluster.mounts[1] / "file") as other:
            return [offset for offset in range(10)
                    if get_error_code(lambda: fcntl.lockf(other, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, offset))]

    with open_outdated_file(cluster) as descriptor:
        fcntl.lockf(descriptor, fcntl.LOCK_EX, length, start, os.SEEK_END)
        assert list_locked_offsets() == locked_offsets
        os.truncate(cluster.mounts[1] / "file", 7)
        fcntl.lockf(descriptor, fcntl.LOCK_UN, 0, 0, os.SEEK_END)
        assert list_locked_offsets() == [offset for offset in locked_offsets if offset < 7]
        os.truncate(cluster.mounts[1] / "file", 1)
        code = get_error_code(lambda: fcntl.lockf(descriptor, fcntl.LOCK_EX, 1, -2, os.SEEK_END))
        assert code == errno.EINVAL


@expect_failure("the request has an absolute range, and the mount cannot read the call")
def test_lock_range_is_relative_to_the_current_end_without_thread_ids(start_cluster):
    with mount_in_pid_namespaces(start_cluster(mount_count=0)) as (mount, other):
        (other / "file").write_bytes(b"old")
        with open_descriptor(mount / "file") as descriptor, open_descriptor(other / "file") as writer:
            os.pwrite(writer, b"+tail", 3)
            fcntl.lockf(descriptor, fcntl.LOCK_EX, 1, -1, os.SEEK_END)
            code = get_error_code(lambda: fcntl.lockf(writer, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, 7))
    check_promise(code == errno.EAGAIN, "the lock has used the old size")


@pytest.mark.parametrize("mount_point", ["reachable", "covered"])
def test_lock_lowers_the_size_on_a_mount_that_cannot_inspect_its_caller(cluster, mount_point):
    (cluster.mounts[1] / "file").write_bytes(b"x" * 100)
    prefix = ["setpriv", "--bounding-set=-dac_read_search,-sys_ptrace"]
    with start_mount(cluster, "restricted", prefix) as mount:
        with open_descriptor(mount / "file", os.O_APPEND) as descriptor, ExitStack() as stack:
            if mount_point == "covered":
                run_command("mount", "-t", "tmpfs", "tmpfs", mount)
                stack.callback(run_command, "umount", mount)
            os.truncate(cluster.mounts[1] / "file", 10)
            if mount_point == "covered":
                assert get_error_code(lambda: fcntl.flock(descriptor, fcntl.LOCK_EX)) == errno.EIO
                with open_descriptor(cluster.mounts[1] / "file") as other:
                    fcntl.flock(other, fcntl.LOCK_EX | fcntl.LOCK_NB)
                    fcntl.flock(other, fcntl.LOCK_UN)
                os.fstat(descriptor)
            fcntl.flock(descriptor, fcntl.LOCK_EX)
            os.write(descriptor, b"y")
            assert os.pread(descriptor, 100, 10) == b"y"
            assert os.lseek(descriptor, 0, os.SEEK_CUR) == 11


@requires_cached_sendfile
@pytest.mark.parametrize("is_caller_visible", [True, pytest.param(
    False, marks=expect_failure("the kernel sends no interrupt, and the mount cannot see the signal"))])
def test_caught_signal_ends_sendfile_in_an_outage(start_cluster, is_caller_visible):
    def send_file():
        descriptor = os.open(mount / "file", os.O_RDONLY)
        signal.signal(signal.SIGALRM, lambda *_: os._exit(0))
        opened_event.set()
        outage_event.wait()
        signal.alarm(3)
        get_error_code(lambda: read_with_sendfile(descriptor, 1))

    cluster = start_cluster(mount_count=0)
    prefix = [] if is_caller_visible else ["unshare", "--pid", "--fork", "--kill-child"]
    with start_mount(cluster, "waiting", prefix, options="outage_timeout=900") as mount:
        (mount / "file").write_bytes(b"x")
        opened_event, outage_event = multiprocessing.Event(), multiprocessing.Event()
        caller = multiprocessing.Process(target=send_file)
        caller.start()
        assert opened_event.wait(60)
        with cluster.kill_temporarily(0, 1):
            time.sleep(2)  # The file's lease ends.
            outage_event.set()
            caller.join(12)
            has_ended = not caller.is_alive()
        caller.join(60)
    check_promise(has_ended, "sendfile still waits")


@requires_shared_mappings
@pytest.mark.unrecoverable
@expect_failure("the killed notifier waits for a page, and keeps the device open", is_race=True)
def test_callers_end_if_a_mount_and_its_notifier_are_killed_together(cluster):
    def fault_last_page():
        # The fault ends with SIGBUS.
        faulthandler.disable()
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        mapping = map_file(os.open(path, os.O_RDWR), 32 * MIB)
        assert mapping[0] == b"x"
        mapped_event.set()
        paused_event.wait()
        assert mapping[32 * MIB - 1] == b"x"

    path = cluster.mounts[0] / "file"
    (cluster.mounts[1] / "file").write_bytes(b"x" * 32 * MIB)
    process_id = cluster.get_process_id("mount", 0)
    [child_id] = list_child_ids(process_id)
    mapped_event, paused_event = multiprocessing.Event(), multiprocessing.Event()
    callers = [multiprocessing.Process(target=fault_last_page),
               multiprocessing.Process(target=get_error_code, args=(lambda: os.open(path, os.O_RDONLY),))]
    callers[0].start()
    try:
        assert mapped_event.wait(60)
        os.kill(child_id, signal.SIGSTOP)
        with open_descriptor(cluster.mounts[1] / "file") as other:
            os.pwrite(other, b"y", 0)
        # The notification for the open then meets a page whose READ the mount has not received.
        for step in (callers[1].start, lambda: os.kill(process_id, signal.SIGSTOP), paused_event.set,
                     lambda: os.kill(child_id, signal.SIGCONT)):
            step()
            time.sleep(1)
        for each_id in (child_id, process_id):
            os.kill(each_id, signal.SIGKILL)
        callers[0].join(5)
        has_ended = not callers[0].is_alive()
    finally:
        LIBC.umount2(bytes(cluster.mounts[0]), MNT_FORCE)
    for caller in callers:
        caller.join(60)
    check_promise(has_ended, "the page fault still waits")
