"""The mount option outage_timeout, with which calls wait for a lost quorum."""

import errno
import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import contextmanager
from pathlib import Path

import pytest

from local_cluster import get_error_code, run_mendfs, wait_until
from lock_support import EXCLUSIVE, is_locked, set_lock
from posix_support import open_descriptor

WAITING_OPTIONS = "outage_timeout=900"
# Beyond the default refusal, which takes up to 8 s.
OUTAGE_SECONDS = 12

# Python repeats a call after EINTR, so the calls go through ctypes. A line of input starts the call.
CALLER_SCRIPT = """
import ctypes, fcntl, mmap, os, signal, sys
libc = ctypes.CDLL(None, use_errno=True)
signal.signal(signal.SIGUSR1, lambda *_: None)
path = sys.argv[1].encode()
descriptor = os.open(path, os.O_RDWR)
exec(sys.argv[2])
print("ready", flush=True)
input()
result = eval(sys.argv[3])
print(ctypes.get_errno() if result == -1 else 0, flush=True)
"""

# Starts a readahead on each descriptor, and waits for that of the last one.
READAHEAD_SCRIPT = """
import mmap, os, sys
for descriptor in map(int, sys.argv[1:]):
    os.posix_fadvise(descriptor, 0, 4096, os.POSIX_FADV_WILLNEED)
assert mmap.mmap(descriptor, 7, mmap.MAP_PRIVATE).read() == b"Content"
"""


@contextmanager
def start_caller(path, expression, setup=""):
    with subprocess.Popen([sys.executable, "-c", CALLER_SCRIPT, path, setup, expression],
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1) as caller:
        assert caller.stdout.readline() == "ready\n"
        yield caller


def wait_until_blocked(caller):
    wait_channel = Path(f"/proc/{caller.pid}/wchan")
    wait_until(lambda: any(word in wait_channel.read_text() for word in ("request_wait", "fuse", "folio")),
               "the caller waits for the mount")


@contextmanager
def stop_servers(cluster, action, *server_indexes):
    """Restarts the servers also after a failed assertion, so that no call keeps waiting."""
    cluster.control_server(action, *server_indexes)
    try:
        yield
    finally:
        cluster.control_server("start", *server_indexes)


def publish_frames(directory, name, end_time):
    """Returns the content of each frame by its path."""
    frames = {}
    with open(directory / f"{name}.log", "ab", buffering=0) as log:
        while time.monotonic() < end_time or not frames:
            path = directory / f"{name}-{len(frames)}"
            frames[path] = os.urandom(100_000)
            path.with_suffix(".tmp").write_bytes(frames[path])
            path.with_suffix(".tmp").rename(path)
            assert path.read_bytes() == frames[path]
            log.write(b"x")
            time.sleep(0.005)
    assert (directory / f"{name}.log").stat().st_size == len(frames)
    return frames


@pytest.mark.parametrize(("action", "server_indexes", "options"), [
    ("kill", (0, 1, 2), WAITING_OPTIONS), ("pause", (0, 1), WAITING_OPTIONS + ",buffered_writes")])
def test_no_call_fails_and_files_and_locks_survive(start_cluster, action, server_indexes, options):
    cluster = start_cluster(mount_options=options)
    first, second = cluster.mounts
    for name in ("locked", "unlinked"):
        (first / name).write_bytes(b"content")
    with (open_descriptor(first / "locked") as locked, open_descriptor(first / "unlinked") as unlinked,
          ThreadPoolExecutor(4) as executor):
        set_lock(locked, EXCLUSIVE, "ofd")
        (second / "unlinked").unlink()
        end_time = time.monotonic() + 3
        futures = [executor.submit(publish_frames, cluster.mounts[index % 2], f"node{index}", end_time)
                   for index in range(4)]
        time.sleep(0.5)
        with stop_servers(cluster, action, *server_indexes):
            time.sleep(OUTAGE_SECONDS)
        for future in futures:
            for path, content in future.result().items():
                assert (second / path.name).read_bytes() == content
        assert is_locked(second / "locked", "ofd")
        assert os.pwrite(locked, b"C", 0) == 1
        assert os.pread(unlinked, 100, 0) == b"content"


def test_call_is_refused_after_the_timeout(start_cluster):
    cluster = start_cluster(mount_count=1, mount_options=f"outage_timeout={OUTAGE_SECONDS}")
    with stop_servers(cluster, "kill", 0, 1):
        start_time = time.monotonic()
        assert get_error_code((cluster.mounts[0] / "directory").mkdir) == errno.EROFS
        assert OUTAGE_SECONDS <= time.monotonic() - start_time < 2 * OUTAGE_SECONDS
    assert not (cluster.mounts[0] / "directory").exists()


def test_signal_ends_the_wait_with_eintr_if_nothing_was_applied(start_cluster):
    cluster = start_cluster(mount_count=1, mount_options=WAITING_OPTIONS)
    path = cluster.mounts[0] / "file"
    path.write_bytes(b"content")
    for expressions in (["libc.write(descriptor, b'x', 1)", "libc.mkdir(path + b'.new', 0o755)"],
                        ["libc.flock(descriptor, fcntl.LOCK_EX)", "libc.read(descriptor, bytes(8), 8)"]):
        with start_caller(path, expressions[0]) as first, start_caller(path, expressions[1]) as second:
            with stop_servers(cluster, "kill", 0, 1):
                time.sleep(2)  # The leases expire.
                for caller in (first, second):
                    print(file=caller.stdin)
                    wait_until_blocked(caller)
                    caller.send_signal(signal.SIGUSR1)
                    assert int(caller.stdout.readline()) == errno.EINTR
    assert path.read_bytes() == b"content"
    assert os.listdir(path.parent) == ["file"]


def test_signal_ends_the_wait_with_eio_if_the_outcome_is_unknown(start_cluster):
    cluster = start_cluster(mount_count=1, mount_options=WAITING_OPTIONS)
    path = cluster.mounts[0] / "file"
    path.write_bytes(b"content")
    # Between two writes the mount keeps its ballot, so the failing one has sent its accept.
    expression = "next(-1 for _ in iter(int, 1) if libc.pwrite(descriptor, b'x', 1, 0) < 0)"
    with start_caller(path, expression) as caller:
        print(file=caller.stdin)
        wait_until(lambda: path.read_bytes() == b"xontent", "the first write")
        with stop_servers(cluster, "pause", 0, 1):
            time.sleep(3)
            caller.send_signal(signal.SIGUSR1)
            assert int(caller.stdout.readline()) == errno.EIO


def test_signals_do_not_fail_calls_on_a_set_with_a_quorum(start_cluster):
    cluster = start_cluster(mount_count=1, mount_options=WAITING_OPTIONS)
    path = cluster.mounts[0] / "file"
    path.touch()
    setup = "signal.signal(signal.SIGALRM, lambda *_: None); signal.setitimer(signal.ITIMER_REAL, 1e-3, 1e-3)"
    expression = ("(min(min(libc.write(descriptor, b'x', 1), libc.access(path, 0)) for _ in range(1000)),"
                  " signal.setitimer(signal.ITIMER_REAL, 0))[0]")
    with start_caller(path, expression, setup) as caller, stop_servers(cluster, "pause", 0):
        print(file=caller.stdin)
        assert int(caller.stdout.readline()) == 0
    assert path.stat().st_size == 1000


@pytest.mark.parametrize("options", [WAITING_OPTIONS, WAITING_OPTIONS + ",buffered_writes"])
def test_killed_process_exits_and_its_lock_is_released_after_the_outage(start_cluster, options):
    cluster = start_cluster(mount_options=options)
    path = cluster.mounts[0] / "file"
    path.touch()
    with start_caller(path, "libc.write(descriptor, b'x', 1) and libc.fsync(descriptor)",
                      "fcntl.lockf(descriptor, fcntl.LOCK_EX)") as caller:
        with stop_servers(cluster, "kill", 0, 1):
            print(file=caller.stdin)
            wait_until_blocked(caller)
            caller.kill()
            assert caller.wait(timeout=20) == -signal.SIGKILL
    # The lock of a dead mount would last for 10 s.
    cluster.wait_for_heal()
    wait_until(lambda: not is_locked(cluster.mounts[1] / "file"), "the release", timeout_seconds=7)


def test_caught_signal_does_not_fail_a_page_fault(start_cluster):
    cluster = start_cluster(mount_count=1, mount_options=WAITING_OPTIONS)
    path = cluster.mounts[0] / "file"
    path.write_bytes(b"content")
    setup = "mapping = mmap.mmap(descriptor, 7, mmap.MAP_PRIVATE); mapping.madvise(mmap.MADV_RANDOM)"
    with start_caller(path, "0 if mapping[:] == b'content' else 1 / 0", setup) as caller:
        with stop_servers(cluster, "kill", 0, 1, 2):
            print(file=caller.stdin)
            wait_until_blocked(caller)
            caller.send_signal(signal.SIGUSR1)
            time.sleep(4)
        assert caller.stdout.readline() == "0\n"


def test_calls_on_another_set_go_on(start_cluster):
    """Each waiting readahead is a background request, of which the kernel sends only a limited number."""
    cluster = start_cluster(set_count=2, mount_count=1, mount_options=WAITING_OPTIONS)
    paths = [cluster.mounts[0] / f"file{index}" for index in range(800)]
    for path in paths:
        path.write_bytes(b"content")
    descriptors = [os.open(path, os.O_RDWR) for path in paths]
    with ThreadPoolExecutor(len(paths)) as executor, stop_servers(cluster, "kill", 3, 4, 5):
        time.sleep(2)  # The leases expire.
        writes = [executor.submit(os.pwrite, descriptor, b"C", 0) for descriptor in descriptors]
        wait_until(lambda: sum(write.done() for write in writes) >= 200, "the writes on the first set")
        wait(writes, timeout=2)
        waiting = [descriptor for descriptor, write in zip(descriptors, writes) if not write.done()]
        assert len(waiting) > 256
        available = next(descriptor for descriptor, write in zip(descriptors, writes) if write.done())
        run_readahead = [sys.executable, "-c", READAHEAD_SCRIPT, *map(str, waiting), str(available)]
        subprocess.run(run_readahead, pass_fds=descriptors, timeout=20, check=True)
    assert [write.result() for write in writes] == [1] * len(paths)
    for descriptor in descriptors:
        os.close(descriptor)


def test_mount_stops_while_calls_wait(start_cluster):
    cluster = start_cluster(mount_count=1, mount_options=WAITING_OPTIONS)
    path = cluster.mounts[0] / "file"
    path.touch()
    with start_caller(path, "libc.write(descriptor, b'x', 1)") as caller:
        with stop_servers(cluster, "kill", 0, 1):
            print(file=caller.stdin)
            wait_until_blocked(caller)
            os.kill(cluster.get_process_id("mount", 0), signal.SIGTERM)
            assert int(caller.stdout.readline()) in (errno.EROFS, errno.EIO)


@pytest.mark.parametrize("option", ["", "=", "=-1", "=1.5", "=10s", "=31536001", "=99999999999999999999"])
def test_invalid_timeout_is_refused(work_directory, option):
    result = run_mendfs("mount", "--config", __file__, "-o", f"outage_timeout{option}", work_directory,
                        check=False)
    assert result.returncode == 1
    assert f'outage_timeout is "{option[1:]}", and must be a whole number of seconds' in result.stderr
