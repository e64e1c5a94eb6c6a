#!/usr/bin/python3
"""Prints one JSON line a second with this machine's cumulative CPU, network and disk counters."""

import argparse
import contextlib
import json
import os
import random
import subprocess
import time
from collections import Counter
from pathlib import Path

TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
PINGED_HOST_COUNT = 8


class ProcessTimes:
    """Sums the running time and the run queue delay of all threads by program, including exited threads."""

    def __init__(self) -> None:
        self.nanoseconds_by_thread: dict[str, tuple[int, int]] = {}
        self.totals: Counter[str] = Counter()

    def add_process(self, process_id: str) -> None:
        arguments = Path(f"/proc/{process_id}/cmdline").read_text(errors="replace").split("\0")
        program = Path(arguments[0]).name or "kernel"
        if program == "mendfs":
            program = arguments[1]
        for thread_id in os.listdir(f"/proc/{process_id}/task"):
            with open(f"/proc/{process_id}/task/{thread_id}/schedstat", "rb", buffering=0) as file:
                running, queued, _ = map(int, file.read(100).split())
            previous_running, previous_queued = self.nanoseconds_by_thread.get(thread_id, (0, 0))
            self.nanoseconds_by_thread[thread_id] = running, queued
            self.totals[f"running_ns/{program}"] += max(0, running - previous_running)
            self.totals[f"queued_ns/{program}"] += max(0, queued - previous_queued)

    def read_totals(self) -> dict[str, int]:
        for process_id in filter(str.isdigit, os.listdir("/proc")):
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                self.add_process(process_id)
        return {name: total for name, total in self.totals.items() if total > 10**8}


def read_counters(interface: str, disk: str) -> dict[str, float]:
    ticks = map(int, Path("/proc/stat").read_text().split()[1:9])
    counters = {f"cpu_seconds/{state}": count / TICKS_PER_SECOND for state, count in zip(CPU_STATES, ticks)}
    for name in "rx_bytes", "tx_bytes", "rx_packets", "tx_packets", "tx_dropped":
        counters[name] = int(Path(f"/sys/class/net/{interface}/statistics/{name}").read_text())
    names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines()
                     if line.startswith("Tcp:"))
    tcp = dict(zip(names, values))
    counters.update({f"tcp/{name}": int(tcp[name]) for name in ("CurrEstab", "ActiveOpens", "RetransSegs")})
    fields = list(map(int, Path(f"/sys/class/block/{disk}/stat").read_text().split()))
    return {**counters, "disk_writes": fields[4], "disk_written_bytes": 512 * fields[6],
            "disk_busy_seconds": fields[9] / 1000}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--interface", required=True, help="the network interface of the cluster's traffic")
    parser.add_argument("--disk", required=True, help="the block device of the stores, such as nvme0n1")
    parser.add_argument("--ping", nargs="+", required=True, metavar="HOST",
                        help=f"each second, fping measures the round trip to {PINGED_HOST_COUNT} of them")
    arguments = parser.parse_args()
    process_times = ProcessTimes()
    while True:
        time.sleep(1 - time.time() % 1)
        sample = {"unix_seconds": round(time.time(), 3),
                  **read_counters(arguments.interface, arguments.disk), **process_times.read_totals()}
        hosts = random.sample(arguments.ping, min(PINGED_HOST_COUNT, len(arguments.ping)))
        output = subprocess.run(["fping", "--quiet", "--vcount=1", "--interval=10", "--timeout=700", *hosts],
                                capture_output=True, text=True, check=False).stderr
        round_trips = {fields[0]: None if fields[2] == "-" else float(fields[2])
                       for fields in map(str.split, output.splitlines()) if len(fields) == 3}
        print(json.dumps({**sample, "round_trip_ms": round_trips}), flush=True)


if __name__ == "__main__":
    main()
