"""Calls that queue on a kernel lock, which another call holds while it waits in the mount."""

import errno
import os
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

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


@expect_failure("only a lookup counts the wait for the directory's lock", is_race=True)
def test_outage_timeouts_of_creating_opens_do_not_add_up(start_cluster):
    def create_file(name):
        return measure_call(os.open, name, os.O_CREAT | os.O_WRONLY, dir_fd=directory)

    timeout_seconds = 8
    cluster = start_cluster(mount_count=1, mount_options=f"outage_timeout={timeout_seconds}")
    (cluster.mounts[0] / "shot").mkdir()
    with ExitStack() as stack, ThreadPoolExecutor(3) as pool:
        stack.callback(os.close, directory := os.open(cluster.mounts[0] / "shot", os.O_RDONLY))
        time.sleep(1)
        cluster.control_server("kill", 1)
        os.fstat(directory)
        os.kill(cluster.get_process_id("server", 2), signal.SIGKILL)
        results = list(pool.map(create_file, "abc"))
        cluster.control_server("start", 1, 2)
    check_promise(all(seconds < 2 * timeout_seconds for _, seconds in results), results)


@expect_failure("each refusal of a call in one directory takes its turn", is_race=True)
def test_late_refusals_of_1024_threads_take_at_most_a_second(start_cluster):
    cluster = start_cluster(mount_count=1)
    directory = cluster.mounts[0] / "shot"
    directory.mkdir()
    cluster.control_server("kill", 1, 2)
    late_time = time.monotonic() + 7.5

    def measure_late_refusals(index):
        durations = [0]
        while (start_time := time.monotonic()) < late_time + 4:
            error_code, seconds = measure_call(os.mknod, directory / str(index))
            assert error_code in (errno.EROFS, errno.EIO, errno.ENOMEM)
            durations.append(seconds if start_time > late_time else 0)
        return max(durations)

    with ThreadPoolExecutor(1024) as pool:
        max_seconds = max(pool.map(measure_late_refusals, range(1024)))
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
