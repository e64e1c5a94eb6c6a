#!/usr/bin/python3
"""Splits the machines' time in an interval by program and resource, from the output of sample_host.py."""

import argparse
import json
import statistics
from collections import defaultdict
from pathlib import Path

Rates = dict[str, float]


def compute_rates(path: Path, begin: float, end: float) -> Rates:
    """Returns the increase of each counter in a second, so times become numbers of cores."""
    samples = [sample for sample in map(json.loads, path.read_text().splitlines())
               if begin - 0.5 <= sample["unix_seconds"] <= end + 0.5]
    if len(samples) < 2:
        return {}
    first, last = samples[0], samples[-1]
    seconds = last["unix_seconds"] - first["unix_seconds"]
    rates = {name.replace("_ns/", "/"): (last[name] - first.get(name, 0)) / seconds
             / (1e9 if "_ns/" in name else 1)
             for name in last.keys() - {"unix_seconds", "round_trip_ms", "tcp/CurrEstab"}}
    round_trips = [float("inf") if milliseconds is None else milliseconds
                   for sample in samples for milliseconds in sample["round_trip_ms"].values()]
    return {**rates, "median_round_trip_ms": statistics.median(round_trips)} if round_trips else rates


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--interval", type=float, nargs=2, required=True, metavar=("BEGIN", "END"),
                        help="Unix seconds")
    parser.add_argument("files", type=Path, nargs="+", help="one for each machine of one role")
    arguments = parser.parse_args()
    values_by_name: dict[str, dict[str, float]] = defaultdict(dict)
    for path in arguments.files:
        for name, value in compute_rates(path, *arguments.interval).items():
            values_by_name[name][path.stem] = value
    print(f"{'per second':32} {'mean':>12} {'median':>12} {'maximum':>12}  on")
    for name, values in sorted(values_by_name.items()):
        if max(values.values()) >= 0.01:
            print(f"{name:32} {sum(values.values()) / len(arguments.files):12.2f}",
                  f"{statistics.median(values.values()):12.2f} {max(values.values()):12.2f} ",
                  max(values, key=values.__getitem__))


if __name__ == "__main__":
    main()
