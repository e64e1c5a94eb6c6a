"""Runs one fault scenario on real processes and prints its figures as one line of JSON. Needs root."""

import argparse
import importlib
import json
import os
import subprocess
import sys
from pathlib import Path

SCENARIO_NAMES = ["large-file", "rename-race", "backlog", "half-healed", "server-fault", "disk-loss",
                  "corruption", "full-disk", "quorum-loss", "large-set", "steady-unlink", "restarts",
                  "frame-pieces", "growth"]
# Firewall rules, mounts and processes of a scenario stay in these namespaces, and end with it.
UNSHARE_COMMAND = ["unshare", "--net", "--mount", "--pid", "--kill-child", "--mount-proc"]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="bench/scenarios", description=__doc__)
    parser.add_argument("name", choices=SCENARIO_NAMES)
    parser.add_argument("size", choices=["small", "full"],
                        help="small asserts correctness; full also asserts latencies and rates")
    parser.add_argument("--scale", type=float, default=1, help="multiplies the amount of data")
    parser.add_argument("--directory", type=Path, help="where the temporary cluster is created")
    parser.add_argument("--fixed-rate", action="store_true",
                        help="full offers each set 1,250 publishes/s, not 70%% of its peak, within 50 ms")
    parser.add_argument("--trace", type=Path,
                        help="a file for the slow calls, the servers' logs and the host's stalls, by time")
    parser.add_argument("--inside", type=Path, help=argparse.SUPPRESS)
    return parser.parse_args()


def run_scenario(arguments: argparse.Namespace) -> int:
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    scenario = importlib.import_module("scenario").Scenario(
        arguments.inside, arguments.size == "full", arguments.scale, arguments.fixed_rate, arguments.trace)
    with scenario:
        importlib.import_module(arguments.name.replace("-", "_")).run_scenario(scenario)
    print(json.dumps({"scenario": arguments.name, "size": arguments.size, "scale": arguments.scale,
                      "fixed_rate": arguments.fixed_rate, **scenario.figures,
                      "missed_targets": scenario.missed_targets}))
    return 1 if scenario.missed_targets else 0


def main() -> int:
    arguments = parse_arguments()
    sys.path.append(str(Path(__file__).resolve().parents[2] / "tests/cluster"))
    if arguments.inside:
        return run_scenario(arguments)
    store_files = importlib.import_module("store_files")
    with store_files.create_store_directory("mendfs-scenario-", arguments.directory) as directory:
        return subprocess.run([*UNSHARE_COMMAND, sys.executable, *sys.argv, "--inside",
                               os.path.realpath(directory)]).returncode


if __name__ == "__main__":
    sys.exit(main())
