#!/usr/bin/env python3
"""Runs the same workloads on mendfs and its peers, alternately, each run on a new cluster.

mendfs and the baseline encrypt, and the peers do not. Every byte of every published frame is verified.

Requires root, `ninja -C build mendfs frame_load file_load`, the Debian packages that the scripts in
bench/peers name, and about 25 GB of disk space with the default --max-mib.
The exit status is 1 if a workload failed on mendfs.
"""

import argparse
import json
import os
import signal
import sys
import tempfile
import time
from collections.abc import Callable
from dataclasses import asdict
from pathlib import Path

from comparison.measurement import Sample, WorkloadError
from comparison.report import Results, format_number, format_summary, format_table
from comparison.systems import REPOSITORY, Mendfs, Peer, System
from comparison.workloads import MIB, OPTIONAL_WORKLOAD_NAMES, WORKLOADS, Settings, Workload

INPUT_AGE_SECONDS = 2.5  # Lets the background work that follows the creation of the input finish.
NO_MOUNT_POLLING = "mount_polling = false\n"
NO_POLLING = NO_MOUNT_POLLING + "server_polling = false\n"

SYSTEMS: dict[str, Callable[[Path, argparse.Namespace], System]] = {
    "mendfs": lambda directory, arguments: Mendfs(directory, arguments.mendfs),
    "mendfs-buffered": lambda directory, arguments: Mendfs(directory, arguments.mendfs, "-obuffered_writes"),
    "mendfs-cached": lambda directory, arguments: Mendfs(directory, arguments.mendfs, "-ocached_reads"),
    "mendfs-no-leases": lambda directory, arguments: Mendfs(directory, arguments.mendfs, "-ono_leases"),
    "mendfs-no-mount-polling":
        lambda directory, arguments: Mendfs(directory, arguments.mendfs, config_lines=NO_MOUNT_POLLING),
    "mendfs-no-polling":
        lambda directory, arguments: Mendfs(directory, arguments.mendfs, config_lines=NO_POLLING),
    "mendfs-unencrypted": lambda directory, arguments: Mendfs(directory, arguments.mendfs, encrypts=False),
    "baseline": lambda directory, arguments: Mendfs(directory, arguments.baseline),
    "baseline-buffered":
        lambda directory, arguments: Mendfs(directory, arguments.baseline, "-obuffered_writes"),
    "gluster": lambda directory, _: Peer(directory, "gluster.sh", "tuned"),
    "moosefs": lambda directory, _: Peer(directory, "moosefs.sh", "default"),
    "moosefs-durable": lambda directory, _: Peer(directory, "moosefs.sh", "durable"),
    "moosefs-strict": lambda directory, _: Peer(directory, "moosefs.sh", "strict"),
}


def parse_arguments() -> argparse.Namespace:
    workload_names = [workload.name for workload in WORKLOADS]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--systems", nargs="+", choices=SYSTEMS, metavar="NAME",
                        default=["mendfs", "gluster", "moosefs", "moosefs-durable"],
                        help="of %(choices)s; default: %(default)s")
    parser.add_argument("--workloads", nargs="+", choices=workload_names, metavar="NAME",
                        default=[name for name in workload_names if name not in OPTIONAL_WORKLOAD_NAMES],
                        help=f"of %(choices)s; default: all but {', '.join(sorted(OPTIONAL_WORKLOAD_NAMES))}")
    parser.add_argument("--mendfs", type=Path, default=REPOSITORY / "build/mendfs", help="the executable")
    parser.add_argument("--baseline", type=Path, help="a second executable; adds the system 'baseline'")
    parser.add_argument("--tools", type=Path, default=REPOSITORY / "build",
                        help="the directory of frame_load and file_load")
    parser.add_argument("--runs", type=int, default=3, help="runs on each system; default: %(default)s")
    parser.add_argument("--duration", type=float, default=1.5, help="seconds of a run; default: %(default)s")
    parser.add_argument("--max-mib", type=int, default=2048,
                        help="MiB after which a run starts no more frames; default: %(default)s")
    parser.add_argument("--idle", type=float, default=0, dest="idle_seconds", metavar="SECONDS",
                        help="pause before each workload, for a disk that limits its average rate")
    parser.add_argument("--directory", type=Path, help="the parent of the clusters' data; default: $TMPDIR")
    parser.add_argument("--json", type=Path, help="write every sample to this file")
    parser.add_argument("--summary", action="store_true", help="end with a summary below 1,900 bytes")
    arguments = parser.parse_args()
    if arguments.baseline and "baseline" not in arguments.systems:
        arguments.systems.insert(1, "baseline")
    if any(name.startswith("baseline") for name in arguments.systems) and not arguments.baseline:
        parser.error("the systems 'baseline' and 'baseline-buffered' require --baseline")
    for executable in (arguments.mendfs, arguments.tools / "frame_load", arguments.tools / "file_load"):
        if not executable.exists():
            parser.error(f"{executable} does not exist")
    return arguments


def measure_until_failure(system: System, workloads: list[Workload], settings: Settings) -> dict[str, Sample]:
    """Stops at the first failure, after which the cluster may be deadlocked."""
    samples: dict[str, Sample] = {}
    workload = workloads[0]
    try:
        for workload in workloads:
            workload.prepare(system, settings)
        os.sync()
        time.sleep(INPUT_AGE_SECONDS)
        for workload in workloads:
            time.sleep(settings.idle_seconds)
            samples[workload.name] = workload.measure(system, settings)
            samples[workload.name].load_average = os.getloadavg()[0]
    except WorkloadError as error:
        samples[workload.name] = Sample(error=str(error))
    return samples


def run_comparison(arguments: argparse.Namespace, workloads: list[Workload], directory: Path) -> Results:
    settings = Settings(arguments.tools.resolve(), arguments.duration, arguments.max_mib * MIB,
                        arguments.idle_seconds)
    results: Results = {workload.name: {name: [] for name in arguments.systems} for workload in workloads}
    for run_index in range(arguments.runs):
        for system_name in arguments.systems:
            start_time = time.monotonic()
            samples: dict[str, Sample] = {}
            while remaining := [workload for workload in workloads if workload.name not in samples]:
                with SYSTEMS[system_name](directory / system_name, arguments) as system:
                    samples |= measure_until_failure(system, remaining, settings)
            for name, sample in samples.items():
                results[name][system_name].append(sample)
            print(f"run {run_index + 1} of {system_name} ({time.monotonic() - start_time:.0f} s,",
                  f"load average {os.getloadavg()[0]:.0f}):",
                  ", ".join(f"{name} {sample.error or format_number(sample.value)}"
                            for name, sample in samples.items()), file=sys.stderr)
    return results


def main() -> int:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # Stops the running cluster.
    workloads = [workload for workload in WORKLOADS if workload.name in arguments.workloads]
    directory = Path(tempfile.mkdtemp(prefix="compare-", dir=arguments.directory)).resolve()
    results = run_comparison(arguments, workloads, directory)
    directory.rmdir()
    if arguments.json:
        arguments.json.write_text(json.dumps(results, default=asdict, indent=1) + "\n")
    print(format_table(workloads, results))
    if arguments.summary:
        print(f"\n{format_summary(workloads, results)}")
    return any(sample.error for by_system in results.values() for sample in by_system.get("mendfs", []))


if __name__ == "__main__":
    sys.exit(int(main()))
