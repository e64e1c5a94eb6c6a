"""Threads that write or read large frames, in order to saturate a link."""

import itertools
import os
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from call_log import CallLog
from recorded_mount import RecordedMount, open_tree

FRAME_SIZE = 1 << 20


def count_until(deadline: float) -> Iterator[int]:
    return itertools.takewhile(lambda _: time.monotonic() < deadline, itertools.count())


def write_frames(mount: RecordedMount, directory: str, deadline: float) -> None:
    """Leaves the last frame for the final read of the tree."""
    for index in count_until(deadline):
        path = f"{directory}/{index}"
        with suppress(OSError):
            if index:
                mount.unlink_file(f"{directory}/{index - 1}")
            mount.create_frame(path, path, FRAME_SIZE, 1)


def read_frames(mount: RecordedMount, path: str, deadline: float) -> None:
    with suppress(OSError), mount.use_file("open", path, os.O_RDONLY) as file:
        for _ in count_until(deadline):
            mount.read_frame(file, first_read_size=FRAME_SIZE)


def run_bulk_clients(tree: Path, record_directory: Path, recorder_id: str, duration_seconds: float,
                     thread_count: int, is_writing: bool) -> None:
    root_descriptor = open_tree(tree, timeout_seconds=0)
    barrier = threading.Barrier(thread_count)

    def run_thread(index: int) -> None:
        client = f"{recorder_id}-bulk{os.getpid()}.{index}"
        mount = RecordedMount(CallLog(record_directory, client), root_descriptor)
        # In one directory, the kernel's lock would let only one thread create a file at a time.
        directory = f"shots/{client}"
        path = f"{directory}/frame"
        with suppress(OSError):
            mount.make_directory(directory)
            if not is_writing:
                mount.create_frame(path, path, FRAME_SIZE, 1)
        barrier.wait()
        if is_writing:
            write_frames(mount, directory, time.monotonic() + duration_seconds)
        else:
            read_frames(mount, path, time.monotonic() + duration_seconds)

    with ThreadPoolExecutor(thread_count) as executor:
        list(executor.map(run_thread, range(thread_count)))
