"""Logs, for each second, how long each server's event loop ran and how long it waited for a processor.

It follows the servers through their restarts by the PID files in RUN_DIRECTORY. SIGTERM ends it.
"""

import argparse
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

from host_probe import format_time

SAMPLE_SECONDS = 0.1
SAMPLES_PER_LINE = 10


def read_loop_nanoseconds(run_directory: Path) -> dict[tuple[str, int], tuple[int, int]]:
    """Returns the times on a processor and in its run queue, by server name and process id."""
    times = {}
    for path in run_directory.glob("server-*.pid"):
        # The server may have exited, or not have written its PID file yet.
        with suppress(OSError, ValueError):
            process_id = int(path.read_text())
            running, waiting, _ = Path(f"/proc/{process_id}/schedstat").read_text().split()
            times[path.stem, process_id] = int(running), int(waiting)
    return times


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run_directory", type=Path)
    run_directory = parser.parse_args().run_directory
    times = read_loop_nanoseconds(run_directory)
    while True:
        start_time = time.monotonic()
        running_totals: Counter[str] = Counter()
        waiting_totals: Counter[str] = Counter()
        for _ in range(SAMPLES_PER_LINE):
            time.sleep(SAMPLE_SECONDS)
            for key, (running, waiting) in read_loop_nanoseconds(run_directory).items():
                previous_running, previous_waiting = times.get(key, (0, 0))
                running_totals[key[0]] += running - previous_running
                waiting_totals[key[0]] += waiting - previous_waiting
                times[key] = running, waiting
        elapsed_ms = 1000 * (time.monotonic() - start_time)
        for name in sorted(running_totals):
            print(f"{format_time(time.time())} loop of {name}: in {elapsed_ms:.0f} ms it ran for "
                  f"{running_totals[name] / 1e6:.0f} ms and waited {waiting_totals[name] / 1e6:.1f} ms "
                  "for a processor", flush=True)


if __name__ == "__main__":
    main()
