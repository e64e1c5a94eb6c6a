"""What a frozen or dead mount keeps."""

import contextlib
import errno
import fcntl
import functools
import os
import re
import signal
import time

import pytest

from local_cluster import run_until_exit, wait_until
from posix_support import open_descriptor

# Above the lifetime of an orphan that is not open, and the timeout of a lock.
SILENCE_SECONDS = 18


def test_a_frozen_mount_keeps_its_open_files_and_uncontended_locks(cluster):
    first, second = cluster.mounts
    (first / "frame").write_bytes(b"frame")
    process_id = cluster.get_process_id("mount", 1)
    with open_descriptor(second / "lock") as locked:
        fcntl.flock(locked, fcntl.LOCK_EX)
        with open_descriptor(second / "frame") as replaced:
            os.kill(process_id, signal.SIGSTOP)
            try:
                (first / "frame.tmp").write_bytes(b"next")
                (first / "frame.tmp").rename(first / "frame")
                time.sleep(SILENCE_SECONDS)
            finally:
                os.kill(process_id, signal.SIGCONT)
            assert os.pread(replaced, 9, 0) == b"frame"
            assert os.write(locked, b"held") == 4


@pytest.mark.parametrize("is_created", [False, True])
def test_a_mount_that_freezes_right_after_a_burst_of_opens_keeps_its_files(cluster, is_created):
    first, second = cluster.mounts
    names = [f"frame{index}" for index in range(64)]
    if not is_created:
        for name in names:
            (first / name).touch()
    process_id = cluster.get_process_id("mount", 1)
    with contextlib.ExitStack() as stack:
        descriptors = [stack.enter_context(open_descriptor(second / name)) for name in names]
        os.kill(process_id, signal.SIGSTOP)
        try:
            for name in names:
                (first / name).write_bytes(b"frame")
                (first / name).unlink()
            time.sleep(SILENCE_SECONDS)
        finally:
            os.kill(process_id, signal.SIGCONT)
        assert [os.pread(descriptor, 9, 0) for descriptor in descriptors] == [b"frame"] * len(names)


def test_open_creates_a_file_again_that_was_deleted_during_a_pause(start_routed_cluster):
    cluster = start_routed_cluster(mount_count=2)
    names = [f"shot{index}/lock" for index in range(48)]
    for name in names:
        (cluster.mounts[1] / name).parent.mkdir()
    # The delay lets the other mount create a name between the kernel's lookup and its create.
    cluster.limit_rate("c0", "send", "4mbit", "burst 2k latency 200ms")

    def create_repeatedly(path, stop_event):
        while not stop_event.is_set():
            start_time = time.monotonic()
            try:
                os.close(os.open(path, os.O_WRONLY | os.O_CREAT))
            except OSError as error:
                # A paused call that has itself created the deleted file must not create it again.
                assert error.errno == errno.EIO and time.monotonic() - start_time >= SILENCE_SECONDS
                wait_until(list_failures, "the log line of the failure")
                assert all(re.search("was created, but .* been deleted", line) for line in list_failures())

    def list_failures():
        return re.findall(r"a request of process \d+ failed.*", cluster.read_logs()["c0.log"])

    def create_and_remove(path, stop_event):
        while not stop_event.wait(0.1):
            os.close(os.open(path, os.O_WRONLY | os.O_CREAT))
            time.sleep(0.1)
            path.unlink()

    with run_until_exit([functools.partial(worker, mount / name) for name in names
                         for worker, mount in zip((create_repeatedly, create_and_remove), cluster.mounts)]):
        time.sleep(2)
        cluster.processes["c0"].send_signal(signal.SIGSTOP)
        try:
            time.sleep(SILENCE_SECONDS)
        finally:
            cluster.processes["c0"].send_signal(signal.SIGCONT)


def test_a_dead_mount_loses_its_lock_while_the_servers_are_separated(start_routed_cluster):
    cluster = start_routed_cluster(mount_count=2)
    holder = os.open(cluster.mounts[0] / "lock", os.O_RDWR | os.O_CREAT)
    fcntl.flock(holder, fcntl.LOCK_EX)
    cluster.set_rules(*(f"ip saddr {{{source}}} ip daddr {{{destination}}} drop"
                        for source in cluster.servers for destination in cluster.servers))
    cluster.kill_process("c0")
    with contextlib.suppress(OSError):
        os.close(holder)
    time.sleep(SILENCE_SECONDS)
    with open_descriptor(cluster.mounts[1] / "lock") as contender:
        fcntl.flock(contender, fcntl.LOCK_EX | fcntl.LOCK_NB)
