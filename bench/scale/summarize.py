#!/usr/bin/python3
"""Merges the reports of concurrent `mendfs bench publish` processes and the samples of run_servers.py."""

import argparse
import json
import statistics
import sys
from collections import Counter
from itertools import accumulate, pairwise
from pathlib import Path
from typing import Any

Record = dict[str, Any]


def summarize_clients(reports: list[Record], begin: int, end: int) -> Record:
    """Covers the one-second intervals that start in [begin, end), in Unix seconds."""
    intervals = [interval for report in reports for interval in report["timeline"]
                 if begin <= round(report["start_unix_seconds"] + interval["start_seconds"]) < end]
    histogram: Counter[int] = Counter()
    for interval in intervals:
        histogram.update(dict(interval["histogram"]))
    latencies = sorted(histogram)
    cumulative_counts = list(accumulate(histogram[latency] for latency in latencies))

    def get_quantile_ms(quantile: float) -> float:
        return next((latency / 1000 for latency, count in zip(latencies, cumulative_counts)
                     if count >= quantile * cumulative_counts[-1]), 0)

    rate = sum(interval["publish_count"] for interval in intervals) / (end - begin)
    return {"publishes_per_second": rate, "megabytes_per_second": rate * reports[0]["frame_bytes"] / 1e6,
            "p50_ms": get_quantile_ms(0.5), "p99_ms": get_quantile_ms(0.99), "max_ms": get_quantile_ms(1),
            "error_count": sum(interval["error_count"] for interval in intervals)}


def summarize_servers(samples_by_host: list[list[Record]], begin: int, end: int) -> Record:
    cores_by_server: dict[int, float] = {}
    host_cores = 0.0
    resident_bytes = 0
    for samples in samples_by_host:
        for before, after in pairwise(sample for sample in samples if begin <= sample["unix_seconds"] <= end):
            host_cores += (after["busy_seconds"] - before["busy_seconds"]) / (end - begin)
            previous_seconds = {server["index"]: server["cpu_seconds"] for server in before["servers"]}
            for server in after["servers"]:
                index = server["index"]
                seconds = max(0, server["cpu_seconds"] - previous_seconds.get(index, 0))
                cores_by_server[index] = cores_by_server.get(index, 0) + seconds / (end - begin)
                resident_bytes = max(resident_bytes, server["resident_bytes"])
    return {"server_cores": sum(cores_by_server.values()), "busy_host_cores": host_cores,
            "provisioned_cores": sum(samples[0]["core_count"] for samples in samples_by_host),
            "median_server_cores": statistics.median(cores_by_server.values()),
            "max_server_cores": max(cores_by_server.values()), "max_resident_mib": resident_bytes / 2**20}


def summarize_run(reports: list[Record]) -> Record:
    totals = {name: sum(report[name] for report in reports)
              for name in ("client_count", "session_count", "publish_count", "error_count",
                           "verified_during_count", "verified_after_count", "verification_failure_count")}
    start_times = [report["start_unix_seconds"] for report in reports]
    return {"process_count": len(reports), **totals,
            "start_spread_seconds": max(start_times) - min(start_times),
            "client_cpu_microseconds_per_publish":
                statistics.mean(report["cpu_microseconds_per_publish"] for report in reports),
            "first_error": max(report["first_error"] for report in reports)}


def print_record(record: Record) -> None:
    print(json.dumps({name: round(value, 2) if isinstance(value, float) else value
                      for name, value in record.items()}))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", type=Path, nargs="+",
                        help="HOST.samples files, and outputs of `mendfs bench publish --json --histograms`")
    parser.add_argument("--window", type=int, nargs=2, action="append", required=True,
                        metavar=("BEGIN", "END"), help="seconds since the start of the run; repeatable")
    arguments = parser.parse_args()
    reports = [json.loads(path.read_text()) for path in arguments.files if path.suffix != ".samples"]
    samples_by_host = [list(map(json.loads, path.read_text().splitlines()))
                       for path in arguments.files if path.suffix == ".samples"]
    if not reports or not samples_by_host:
        parser.error("expected at least one report and one HOST.samples file")
    totals = summarize_run(reports)
    print_record(totals)
    start = round(min(report["start_unix_seconds"] for report in reports))
    for begin, end in arguments.window:
        row: Record = {"window": [begin, end], **summarize_clients(reports, start + begin, start + end),
                       **summarize_servers(samples_by_host, start + begin, start + end)}
        print_record({**row, "publishes_per_server_core": row["publishes_per_second"] / row["server_cores"]})
    sys.exit(1 if totals["error_count"] > 0 else 0)


if __name__ == "__main__":
    main()
