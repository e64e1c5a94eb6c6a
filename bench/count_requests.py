#!/usr/bin/python3
"""Counts a mount's requests for small directories and for `rsync -a`, in a directory of that mount."""

import argparse
import json
import os
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

DIRECTORY_COUNT = 50
FILES_PER_DIRECTORY = 10
# Exceeds a lease and the delay of background work, and is a multiple of the interval of the small probes.
SETTLE_SECONDS = 5


def read_request_count(directory: Path) -> int:
    counters = json.loads(os.getxattr(directory, "system.mendfs.counters"))
    return sum(int(operation["requests"]) for operation in counters.values())


def count_requests(directory: Path, action: Callable[[], object]) -> tuple[int, float]:
    """Returns the requests and the seconds, both with the time to settle."""
    initial_count, start_time = read_request_count(directory), time.monotonic()
    action()
    time.sleep(SETTLE_SECONDS)
    return read_request_count(directory) - initial_count, time.monotonic() - start_time


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="an empty one, whose shard count the others inherit")
    root = parser.parse_args().directory
    paths = [root / str(index) for index in range(DIRECTORY_COUNT)]
    idle_count, idle_seconds = count_requests(root, lambda: None)
    print(f"idle, a second: {idle_count / idle_seconds:.1f}")

    def print_cost(name: str, unit_count: int, action: Callable[[], object]) -> None:
        request_count, seconds = count_requests(root, action)
        print(f"{name}: {(request_count - seconds * idle_count / idle_seconds) / unit_count:.1f}", flush=True)

    def apply_to_paths(function: Callable[[Path], object]) -> Callable[[], object]:
        return lambda: list(map(function, paths))

    print_cost("mkdir", len(paths), apply_to_paths(os.mkdir))
    print_cost("listing", len(paths), apply_to_paths(os.listdir))
    print_cost("rmdir", len(paths), apply_to_paths(os.rmdir))
    with tempfile.TemporaryDirectory() as source:
        for path in paths:
            Path(source, path.name).mkdir()
            for index in range(FILES_PER_DIRECTORY):
                Path(source, path.name, str(index)).write_bytes(os.urandom(4096))
        print_cost("rsync -a, for a file", len(paths) * FILES_PER_DIRECTORY,
                   lambda: subprocess.run(["rsync", "-a", f"{source}/", root / "copy"], check=True))
        subprocess.run(["diff", "-r", source, root / "copy"], check=True)


if __name__ == "__main__":
    main()
