"""Calls that queue on a kernel lock, which another call holds while it waits in the mount."""

import errno
import os
import shutil
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest

from kernel_support import start_mount
from known_issues import check_promise, expect_failure
from local_cluster import get_error_code


def measure_call(function, *arguments, **options):
    """Returns the errno, or 0, and the duration in seconds."""
    start_time = time.monotonic()
    return get_error_code(lambda: function(*arguments, **options)), time.monotonic() - start_time


def test_outage_timeouts_in_one_directory_do_not_add_up(start_cluster):
    timeout_seconds, call_count = 8, 3
    cluster = start_cluster(mount_count=1, mount_options=f"outage_timeout={timeout_seconds}")
    (cluster.mounts[0] / "shot").mkdir()
    with ExitStack() as stack, ThreadPoolExecutor(call_count) as pool:
        stack.callback(os.close, directory := os.open(cluster.mounts[0] / "shot", os.O_RDONLY))
        time.sleep(1)
        cluster.control_server("kill", 1)
        os.fstat(directory)  # The permission check before the directory's lock then uses a lease.
        cluster.control_server("kill", 2)
        results = list(pool.map(lambda name: measure_call(os.mkdir, str(name), dir_fd=directory),
                                range(call_count)))
    assert {error_code for error_code, _ in results} <= {errno.EROFS, errno.EIO, errno.ENOMEM}
    assert all(timeout_seconds <= seconds < 2 * timeout_seconds for _, seconds in results), results


def check_timeouts_of_creating_opens(cluster, mount, timeout_seconds):
    def create_file(name):
        return measure_call(os.open, name, os.O_CREAT | os.O_WRONLY, dir_fd=directory)

    (mount / "shot").mkdir()
    with ExitStack() as stack, ThreadPoolExecutor(3) as pool:
        stack.callback(os.close, directory := os.open(mount / "shot", os.O_RDONLY))
        time.sleep(1)
        cluster.control_server("kill", 1)
        os.fstat(directory)
        os.kill(cluster.get_process_id("server", 2), signal.SIGKILL)
        results = list(pool.map(create_file, "abc"))
        cluster.control_server("start", 1, 2)
    assert {error_code for error_code, _ in results} <= {errno.EROFS, errno.EIO, errno.ENOMEM}
    check_promise(all(timeout_seconds <= seconds < 2 * timeout_seconds for _, seconds in results), results)


def test_outage_timeouts_of_creating_opens_do_not_add_up(start_cluster):
    cluster = start_cluster(mount_count=1, mount_options="outage_timeout=8")
    check_timeouts_of_creating_opens(cluster, cluster.mounts[0], 8)


@expect_failure("only /proc shows that a request belongs to a creating open", is_race=True)
def test_outage_timeouts_of_creating_opens_do_not_add_up_without_thread_ids(start_cluster):
    cluster = start_cluster(mount_count=0)
    with start_mount(cluster, "container", ["unshare", "--pid", "--fork"],
                     options="outage_timeout=8") as mount:
        check_timeouts_of_creating_opens(cluster, mount, 8)


def test_creating_open_right_after_a_refusal_has_its_own_outage_timeout(start_cluster):
    def create_file(name):
        return get_error_code(lambda: os.close(os.open(name, os.O_CREAT | os.O_WRONLY, dir_fd=directory)))

    timeout_seconds = 8
    cluster = start_cluster(mount_count=1, mount_options=f"outage_timeout={timeout_seconds}")
    (cluster.mounts[0] / "shot").mkdir()
    with ExitStack() as stack, ThreadPoolExecutor(1) as pool:
        stack.callback(os.close, directory := os.open(cluster.mounts[0] / "shot", os.O_RDONLY))
        pool.submit(os.fstat, directory).result()
        with cluster.kill_temporarily(1, 2):
            assert create_file("first") in (errno.EROFS, errno.EIO)
            start_time = time.monotonic()
            assert pool.submit(create_file, "second").result() == errno.EROFS
            assert time.monotonic() - start_time >= timeout_seconds


@pytest.mark.parametrize("flags, function, arguments",
                         [(os.O_WRONLY, os.ftruncate, [1]), (os.O_RDONLY, os.fchown, [1, 1])])
def test_announced_change_waits_for_one_outage_timeout(start_cluster, flags, function, arguments):
    timeout_seconds = 8
    cluster = start_cluster(mount_count=1, mount_options=f"outage_timeout={timeout_seconds}")
    (cluster.mounts[0] / "frame").write_text("pixels")
    with ExitStack() as stack:
        stack.callback(os.close, descriptor := os.open(cluster.mounts[0] / "frame", flags))
        with cluster.kill_temporarily(1, 2):
            time.sleep(1)  # The file's lease expires.
            error_code, seconds = measure_call(function, descriptor, *arguments)
    assert error_code == errno.EROFS and timeout_seconds <= seconds < 2 * timeout_seconds


@expect_failure("each refusal of a call in one directory takes its turn", is_race=True)
def test_late_refusals_of_1024_threads_take_at_most_a_second(start_cluster):
    """The directory's set keeps its quorum, so each refusal is that of a lookup under the kernel's lock."""
    def is_only_name_unavailable(directory, name):
        return (get_error_code(lambda: os.fstat(directory)) == 0
                and get_error_code(lambda: os.stat(name, dir_fd=directory)) == errno.EROFS)

    def measure_refusal(_):
        start_barrier.wait()
        error_code, seconds = measure_call(os.mknod, name, dir_fd=directory)
        assert error_code in (errno.EROFS, errno.EIO, errno.ENOMEM)
        return seconds

    cluster = start_cluster(set_count=2, mount_count=1)
    start_barrier = threading.Barrier(1024)
    with ExitStack() as stack, ThreadPoolExecutor(start_barrier.parties) as pool:
        directories = []
        for index in range(32):
            (cluster.mounts[0] / str(index)).mkdir()
            directories.append(os.open(cluster.mounts[0] / str(index), os.O_RDONLY))
            stack.callback(os.close, directories[-1])
        cluster.control_server("kill", 4, 5)
        time.sleep(7.5)
        directory, name = next((directory, name) for directory in directories for name in map(str, range(32))
                               if is_only_name_unavailable(directory, name))
        max_seconds = max(pool.map(measure_refusal, range(start_barrier.parties)))
    check_promise(max_seconds <= 1, f"a refusal took {max_seconds:.1f} s")


def test_refused_truncates_of_a_running_executable_delay_no_other_rename(cluster):
    mount, other = cluster.mounts
    for name in ("tools", "shots"):
        (mount / name / "final").mkdir(parents=True)
    program, frame = mount / "tools/cat", mount / "shots/frame"
    shutil.copy("/bin/cat", program)
    frame.touch()
    time.sleep(3)  # The file becomes old enough for a lease, so all truncates reach its lock together.
    with (subprocess.Popen([other / "tools/cat"], stdin=subprocess.PIPE), ThreadPoolExecutor(7) as pool):
        truncates = [pool.submit(get_error_code, lambda: os.truncate(program, 0)) for _ in range(6)]
        time.sleep(1)
        pool.submit(program.rename, mount / "tools/final/cat")
        time.sleep(0.5)
        error_code, seconds = measure_call(frame.rename, mount / "shots/final/frame")
    assert error_code == 0 and {truncate.result() for truncate in truncates} <= {errno.ETXTBSY, errno.ENOENT}
    assert seconds < 5
