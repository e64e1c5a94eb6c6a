"""Logs the stalls of this machine, independently of mendfs, until SIGTERM.

One process on each processor measures how late it wakes from a short sleep. Another one times a durable write
of 4 KiB to DIRECTORY. The lines have the time format of the logs of mendfs, so they can be sorted together.
"""

import argparse
import multiprocessing
import os
import signal
import tempfile
import time
from collections.abc import Callable
from datetime import datetime
from pathlib import Path

INTERVAL_SECONDS = 0.01
MIN_STALL_SECONDS = 0.02


def format_time(unix_seconds: float) -> str:
    return f"[{datetime.fromtimestamp(unix_seconds).isoformat(' ', 'milliseconds')}]"


def log_stalls(description: str, operation: Callable[[], float]) -> None:
    """operation returns its delay in seconds. Ends with the parent process."""
    parent_id = os.getppid()
    while os.getppid() == parent_id:
        if (seconds := operation()) >= MIN_STALL_SECONDS:
            # One write, because the processes share the file.
            os.write(1, f"{format_time(time.time())} {description} took {1000 * seconds:.0f} ms\n".encode())


def probe_processor(processor_index: int) -> None:
    previous_time = time.monotonic()

    def measure_wake_up() -> float:
        nonlocal previous_time
        time.sleep(INTERVAL_SECONDS)
        start_time, previous_time = previous_time, time.monotonic()
        return previous_time - start_time - INTERVAL_SECONDS

    os.sched_setaffinity(0, {processor_index})
    log_stalls(f"host stall: a wake-up on processor {processor_index}", measure_wake_up)


def probe_disk(directory: Path) -> None:
    def measure_sync() -> float:
        time.sleep(INTERVAL_SECONDS)
        start_time = time.monotonic()
        os.pwrite(file.fileno(), bytes(4096), 0)
        os.fdatasync(file.fileno())
        return time.monotonic() - start_time

    with tempfile.TemporaryFile(dir=directory) as file:
        log_stalls("disk stall: a sync", measure_sync)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--processors", type=int, help="probe only this many processors")
    arguments = parser.parse_args()
    probes = [multiprocessing.Process(target=probe_processor, args=(index,))
              for index in sorted(os.sched_getaffinity(0))[:arguments.processors]]
    probes.append(multiprocessing.Process(target=probe_disk, args=(arguments.directory,)))
    for probe in probes:
        probe.start()
    signal.pthread_sigmask(signal.SIG_BLOCK, {signal.SIGTERM})
    signal.sigwait({signal.SIGTERM})
    for probe in probes:
        probe.kill()


if __name__ == "__main__":
    main()
