"""Frames are written in pieces of 8 KiB while each server fails in turn, and then a disk is rebuilt."""

import os
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from local_cluster import wait_until
from scenario import MIB, Scenario

PIECE_BYTES = 8 << 10
FRAME_BYTES = 160 * PIECE_BYTES
TABLE_OFFSET, TABLE_BYTES = 400, 4320
WRITER_COUNT = 8
VICTIM = 2


def generate_frame(name: str) -> bytes:
    return random.Random(name).randbytes(FRAME_BYTES)


def publish_in_pieces(path: Path) -> None:
    """Like an OpenEXR writer, it fills in the offset table last."""
    content = generate_frame(path.name)
    table_end = TABLE_OFFSET + TABLE_BYTES
    first_pass = content[:TABLE_OFFSET] + bytes(TABLE_BYTES) + content[table_end:]
    temporary_path = path.with_name(f"{path.name}.tmp")
    with temporary_path.open("xb", buffering=0) as file:
        for offset in range(0, FRAME_BYTES, PIECE_BYTES):
            assert file.write(first_pass[offset:offset + PIECE_BYTES]) == PIECE_BYTES
        assert os.pwrite(file.fileno(), content[TABLE_OFFSET:table_end], TABLE_OFFSET) == TABLE_BYTES
    temporary_path.rename(path)


def publish_through_failures(scenario: Scenario, directory: Path, frames_per_step: int) -> list[str]:
    names: list[str] = []
    stop = threading.Event()

    def publish_until_stop(writer_index: int) -> None:
        frame_index = 0
        while not stop.is_set():
            name = f"{writer_index}-{frame_index}.exr"
            publish_in_pieces(directory / name)
            names.append(name)
            frame_index += 1

    def wait_for_frames() -> None:
        frame_count = len(names) + frames_per_step
        wait_until(lambda: len(names) >= frame_count or any(writer.done() for writer in writers),
                   "the next frames", 600)

    with ThreadPoolExecutor(WRITER_COUNT) as executor:
        writers = [executor.submit(publish_until_stop, index) for index in range(WRITER_COUNT)]
        try:
            # Each server returns in the middle of the writers' blobs, and the next failure needs its vote.
            for server_index in range(3):
                with scenario.cluster.kill_temporarily(server_index):
                    wait_for_frames()
                scenario.wait_until_voting(server_index)
            wait_for_frames()
        finally:
            stop.set()
        for writer in writers:
            writer.result()
    return names


def run_scenario(scenario: Scenario) -> None:
    cluster = scenario.start_cluster(mount_count=2)
    directory = cluster.mounts[0] / "frames"
    directory.mkdir()
    names = publish_through_failures(scenario, directory, scenario.choose_amount(WRITER_COUNT, 200))
    scenario.wait_for_heal()
    cluster.control_server("kill", VICTIM)
    cluster.control_server("wipe", VICTIM)
    start_time = time.monotonic()
    scenario.start_server(VICTIM)
    scenario.wait_for_heal()
    scenario.record("frame_count", len(names))
    rebuild_seconds = time.monotonic() - start_time
    scenario.record("rebuild_mib_per_second", len(names) * FRAME_BYTES / MIB / rebuild_seconds)
    for stopped_index, mount in ((0, cluster.mounts[1]), (1, cluster.mounts[0])):
        with cluster.kill_temporarily(stopped_index):
            assert sorted(os.listdir(mount / "frames")) == sorted(names)
            for name in names:
                assert (mount / "frames" / name).read_bytes() == generate_frame(name), name
        scenario.wait_for_heal()
    scenario.check_cluster()
