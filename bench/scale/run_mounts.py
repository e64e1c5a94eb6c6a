#!/usr/bin/python3
"""Starts many mounts at one time, prints when each was ready as JSON, and leaves them running."""

import argparse
import json
import subprocess
import sys
import time
from pathlib import Path


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="mendfs")
    parser.add_argument("--config", type=Path, required=True)
    parser.add_argument("--options", default="never_paused", help="mount options (default: never_paused)")
    parser.add_argument("--start-at", type=float, required=True, help="Unix seconds")
    parser.add_argument("--output", type=Path, required=True, help="directory of the logs")
    parser.add_argument("mount_points", type=Path, nargs="+")
    arguments = parser.parse_args()
    for directory in arguments.output, *arguments.mount_points:
        directory.mkdir(parents=True, exist_ok=True)
    time.sleep(max(0, arguments.start_at - time.time()))
    processes: dict[str, subprocess.Popen[bytes]] = {}
    for mount_point in arguments.mount_points:
        with (arguments.output / f"mount-{mount_point.name}.log").open("ab") as log:
            processes[str(mount_point.resolve())] = subprocess.Popen(
                [arguments.binary, "mount", "--foreground", "--config", arguments.config, mount_point,
                 "-o", arguments.options], stdout=log, stderr=log)
    ready_seconds: dict[str, float] = {}
    while any(path not in ready_seconds and process.poll() is None for path, process in processes.items()):
        time.sleep(0.05)
        for _, path, file_system, *_ in map(str.split, Path("/proc/mounts").read_text().splitlines()):
            if path in processes and "mendfs" in file_system:
                ready_seconds.setdefault(path, round(time.time() - arguments.start_at, 3))
    print(json.dumps({"start_unix_seconds": arguments.start_at, "ready_seconds": ready_seconds}))
    if failed_paths := processes.keys() - ready_seconds.keys():
        sys.exit(f"these mounts exited: {' '.join(sorted(failed_paths))}")


if __name__ == "__main__":
    main()
