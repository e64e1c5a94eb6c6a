"""Threads that write and read large frames, in order to saturate a link."""

import itertools
import os
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from call_log import CallLog
from recorded_mount import RecordedMount, open_tree

FRAME_SIZE = 1 << 20


def transfer_frames(tree: Path, record_directory: Path, client: str, deadline: float) -> None:
    root_descriptor = open_tree(tree, timeout_seconds=0)
    mount = RecordedMount(CallLog(record_directory, client), root_descriptor)
    for index in itertools.takewhile(lambda _: time.monotonic() < deadline, itertools.count()):
        path = f"holds/{client}.{index}"
        with suppress(OSError):
            mount.create_frame(path, path, FRAME_SIZE, 1)
            with mount.use_file("open", path, os.O_RDONLY) as file:
                mount.read_frame(file, first_read_size=FRAME_SIZE)
            mount.unlink_file(path)
    os.close(root_descriptor)


def run_bulk_clients(tree: Path, record_directory: Path, recorder_id: str, duration_seconds: float,
                     thread_count: int) -> None:
    deadline = time.monotonic() + duration_seconds
    clients = [f"{recorder_id}-bulk{os.getpid()}.{index}" for index in range(thread_count)]
    with ThreadPoolExecutor(thread_count) as executor:
        list(executor.map(lambda client: transfer_frames(tree, record_directory, client, deadline), clients))
