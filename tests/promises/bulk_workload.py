"""Threads that write and read large frames. They saturate the slower direction of a link."""

import itertools
import os
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from call_log import CallLog
from recorded_mount import RecordedMount, open_tree

FRAME_SIZE = 1 << 20


def transfer_frames(mount: RecordedMount, directory: str, deadline: float) -> None:
    """Reads each frame once, because a second read could come from the mount's cache."""
    with suppress(OSError):
        mount.make_directory(directory)
        for index in itertools.takewhile(lambda _: time.monotonic() < deadline, itertools.count()):
            path = f"{directory}/{index}"
            mount.create_frame(path, path, FRAME_SIZE, 1)
            with mount.use_file("open", path, os.O_RDONLY) as file:
                mount.read_frame(file, first_read_size=FRAME_SIZE)
            mount.unlink_file(path)


def run_bulk_clients(tree: Path, record_directory: Path, recorder_id: str, duration_seconds: float,
                     thread_count: int) -> None:
    root_descriptor = open_tree(tree, timeout_seconds=0)
    deadline = time.monotonic() + duration_seconds

    def run_thread(index: int) -> None:
        client = f"{recorder_id}-bulk{os.getpid()}.{index}"
        # In a shared directory, the kernel's lock would let only one thread create a file at a time.
        transfer_frames(RecordedMount(CallLog(record_directory, client), root_descriptor), f"shots/{client}",
                        deadline)

    with ThreadPoolExecutor(thread_count) as executor:
        list(executor.map(run_thread, range(thread_count)))
