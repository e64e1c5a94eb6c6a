"""Two members of one of two sets are killed, and then frozen."""

import errno
import os
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import BinaryIO

from frames import find_damaged_frames, publish_frames
from local_cluster import ServerAction, get_error_code, wait_until
from scenario import Scenario

FAULTS: list[tuple[ServerAction, ServerAction]] = [("kill", "start"), ("pause", "resume")]
VICTIMS = (3, 4)


def check_listing(directory: Path, expected_names: set[str]) -> None:
    assert set(os.listdir(directory)) == expected_names


def write_files(files: Sequence[BinaryIO], content: bytes) -> list[int]:
    """Returns the errno of each write."""
    def write_file(file: BinaryIO) -> int:
        return get_error_code(lambda: os.pwrite(file.fileno(), content, 0))

    with ThreadPoolExecutor(len(files)) as executor:
        return list(executor.map(write_file, files))


def run_scenario(scenario: Scenario) -> None:
    cluster = scenario.start_cluster(set_count=2, mount_count=2)
    directory, other_view = (mount / "frames" for mount in cluster.mounts)
    directory.mkdir()
    frame_names = publish_frames(directory, "frame", scenario.choose_amount(200, 2000))
    names = set(frame_names)
    scenario.calibrate_load()
    for fault, recovery in FAULTS:
        # Open descriptors need no lookup, so each write is refused by the set of its own file.
        paths = [directory / f"{fault}{index}" for index in range(32)]
        files = [path.open("wb", buffering=0) for path in paths]
        names |= {path.name for path in paths}
        cluster.control_server(fault, *VICTIMS)
        # The first write can be in flight before the client notices the loss. Its outcome is then unknown.
        assert set(write_files(files, b"old")) <= {0, errno.EROFS, errno.EIO}
        error_codes = write_files(files, b"new")
        assert set(error_codes) == {0, errno.EROFS}, error_codes
        assert get_error_code(lambda: check_listing(other_view, names)) in (errno.EROFS, errno.EIO)

        cluster.control_server(recovery, VICTIMS[0])
        wait_until(lambda: get_error_code(lambda: check_listing(other_view, names)) == 0, "a listing")
        with scenario.run_load(f"after_{fault}"):
            cluster.control_server(recovery, VICTIMS[1])
            scenario.wait_for_heal()
        for path, file, error_code in zip(paths, files, error_codes):
            file.close()
            assert path.read_bytes() in ([b"", b"old"] if error_code else [b"new"])
        scenario.record(f"refused_after_{fault}", error_codes.count(errno.EROFS))
    assert find_damaged_frames(other_view, frame_names) == []
    scenario.check_cluster()
