"""Threads that write and read large frames. They saturate the slower direction of a link."""

import itertools
import os
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from call_log import CallLog
from recorded_mount import RecordedMount, open_tree

FRAME_SIZE = 1 << 20


def write_frame(mount: RecordedMount, path: str) -> None:
    mount.create_frame(path, path, FRAME_SIZE, 1)


def consume_frame(mount: RecordedMount, path: str) -> None:
    """A second read could come from the mount's cache."""
    with mount.use_file("open", path, os.O_RDONLY) as file:
        mount.read_frame(file, first_read_size=FRAME_SIZE)
    mount.unlink_file(path)


def run_bulk_clients(tree: Path, record_directory: Path, recorder_id: str, duration_seconds: float,
                     thread_count: int) -> None:
    """All threads write at once, and then all read at once, which gives the longest queues."""
    root_descriptor = open_tree(tree, timeout_seconds=0)
    clients = [f"{recorder_id}-bulk{os.getpid()}.{index}" for index in range(thread_count)]
    mounts = {client: RecordedMount(CallLog(record_directory, client), root_descriptor) for client in clients}

    def run_step(step: Callable[[RecordedMount, str], None], suffix: str) -> None:
        def run_thread(client: str) -> None:
            # In a shared directory, the kernel's lock would let only one thread create a file at a time.
            with suppress(OSError):
                step(mounts[client], f"shots/{client}{suffix}")

        with ThreadPoolExecutor(thread_count) as executor:
            list(executor.map(run_thread, clients))

    run_step(RecordedMount.make_directory, "")
    deadline = time.monotonic() + duration_seconds
    for index in itertools.takewhile(lambda _: time.monotonic() < deadline, itertools.count()):
        run_step(write_frame, f"/{index}")
        run_step(consume_frame, f"/{index}")
