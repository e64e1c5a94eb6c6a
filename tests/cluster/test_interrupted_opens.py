"""An open that is in progress when its mount pauses, or when its set loses the quorum."""

import ctypes
import itertools
import os
import select
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from kernel_support import LIBC, start_steps
from local_cluster import COMMAND_TIMEOUT_SECONDS, wait_until

FAN_CLASS_CONTENT = 4
FAN_MARK_ADD = 1
FAN_OPEN_PERM = ctypes.c_uint64(0x10000)
WORKER_COUNT = 24
# Above the lifetime of an orphan that is not open.
PAUSE_SECONDS = 18


def test_open_returns_no_file_that_was_deleted_before_its_request(cluster):
    other, mount = cluster.mounts
    (other / "frame").write_text("old")
    (other / "next").write_text("new")
    # Until it is closed, the group holds the call between its permission check and its OPEN request.
    group = LIBC.fanotify_init(FAN_CLASS_CONTENT, os.O_RDONLY)
    if group < 0:
        pytest.skip("fanotify has no permission events")
    with ThreadPoolExecutor(1) as executor:
        with open(group, "rb"):
            if LIBC.fanotify_mark(group, FAN_MARK_ADD, FAN_OPEN_PERM, 0, bytes(mount / "frame")) != 0:
                pytest.skip("fanotify has no permission events")
            content = executor.submit((mount / "frame").read_text)
            assert select.select([group], [], [], COMMAND_TIMEOUT_SECONDS)[0]
            (other / "next").rename(other / "frame")
            time.sleep(PAUSE_SECONDS)
        assert content.result() in ("old", "new")


def test_caught_signal_ends_a_create_in_an_outage(start_cluster):
    def create_files(index, stop_event, started_indexes):
        (directory := cluster.mounts[0] / f"{os.getpid()}.{index}").mkdir()
        for name in map(str, itertools.count()):
            # Python repeats a call after EINTR.
            descriptor = LIBC.open(bytes(directory / name), os.O_WRONLY | os.O_CREAT, 0o644)
            LIBC.close(descriptor)
            started_indexes.add(index)
            if stop_event.wait(index / 2000):
                return

    def interrupt_threads(threads):
        running_threads = [thread for thread in threads if thread.is_alive()]
        for thread in running_threads:
            LIBC.tgkill(os.getpid(), thread.native_id, signal.SIGUSR1)
        return not running_threads

    def run_threads():
        signal.signal(signal.SIGUSR1, lambda *_: None)
        stop_event, started_indexes = threading.Event(), set()
        threads = [threading.Thread(target=create_files, args=(index, stop_event, started_indexes))
                   for index in range(WORKER_COUNT)]
        for thread in threads:
            thread.start()
        wait_until(lambda: len(started_indexes) == WORKER_COUNT, "each thread has created a file")
        yield "running"
        stop_event.set()
        wait_until(lambda: interrupt_threads(threads), "each call has ended")
        yield "ended"

    cluster = start_cluster(mount_count=1, mount_options="outage_timeout=900")
    server_ids = [cluster.get_process_id("server", index) for index in range(3)]
    for _ in range(5):
        with start_steps(run_threads()) as run_step:
            run_step()
            try:
                for process_id in server_ids:
                    os.kill(process_id, signal.SIGSTOP)
                assert run_step() == "ended"
            finally:
                for process_id in server_ids:
                    os.kill(process_id, signal.SIGCONT)
