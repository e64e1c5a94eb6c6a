#!/usr/bin/python3
"""Runs a farm of mounts on one machine, and prints one line of JSON for each phase.

Needs root and its own network namespace, whose loopback interface it shapes:
unshare --net --mount --pid --fork --kill-child --mount-proc bench/scale/run_farm.py BUILD_DIRECTORY
"""

import argparse
import json
import os
import re
import subprocess
import sys
import tempfile
import time
import tomllib
from collections.abc import Callable
from pathlib import Path
from typing import Any

FRAMES_PER_SECOND = 10
START_DELAY_SECONDS = 2
# A shaped link counts each smaller packet as this size, so that it limits packets and not bytes.
PACKET_BYTES = 16384
QUEUE_SECONDS = 0.7
ROOT_SERVER_INDEXES = range(3)
OPTIONAL_PHASES = ["start", "large", "faults", "growth"]


def run_command(*arguments: object) -> str:
    return subprocess.run(list(map(str, arguments)), check=True, stdout=subprocess.PIPE, text=True).stdout


def run_traffic_control(command: str) -> str:
    return run_command("tc", *command.split())


class Farm:
    def __init__(self, arguments: argparse.Namespace, directory: Path) -> None:
        self.arguments = arguments
        self.directory = directory
        self.config = directory / "cluster.toml"
        self.mounts = [directory / "mounts" / str(index) for index in range(arguments.mounts + 1)]
        self.has_errors = False

    def run_mendfs(self, *arguments: object) -> None:
        run_command(self.arguments.build_directory / "mendfs", *arguments)

    def control_cluster(self, action: str, *arguments: object) -> None:
        self.run_mendfs("cluster", action, self.directory, *arguments)

    def start_cluster(self) -> None:
        self.control_cluster("up", "--sets", self.arguments.sets, "--mounts", 0)
        if not self.arguments.mount_polling:
            self.config.write_text("mount_polling = false\n" + self.config.read_text())
        self.control_cluster("up", "--mounts", len(self.mounts), "-o", "never_paused")
        run_command(self.arguments.build_directory / "farm_load", "prepare", self.mounts[0])
        run_traffic_control("qdisc add dev lo root handle 1: htb direct_qlen 100000")
        self.limit_root_links(1e6)
        for index, server in enumerate(tomllib.loads(self.config.read_text())["sets"][0]["servers"]):
            host, _, port = server["address"].rpartition(":")
            run_traffic_control(f"filter add dev lo parent 1: u32 match ip dst {host} "
                                f"match ip dport {port} 0xffff flowid 1:{index + 1}")
        # A mount connects to one further set every 0.1 s.
        time.sleep(self.arguments.sets / 10)

    def limit_root_links(self, packets_per_second: float) -> None:
        for index in ROOT_SERVER_INDEXES:
            run_traffic_control(f"class replace dev lo parent 1: classid 1:{index + 1} htb "
                                f"rate {round(packets_per_second * PACKET_BYTES)}bps mpu {PACKET_BYTES} "
                                f"burst {64 * PACKET_BYTES} cburst {64 * PACKET_BYTES} quantum 65536")
            run_traffic_control(f"qdisc replace dev lo parent 1:{index + 1} handle {index + 2}: "
                                f"pfifo limit {round(packets_per_second * QUEUE_SECONDS)}")

    def read_counters(self) -> dict[str, float]:
        counters = {"root_packets": float(sum(map(int, re.findall(
            r"(\d+) pkt", run_traffic_control("-s class show dev lo"))))) / len(ROOT_SERVER_INDEXES)}
        for kind in "server", "mount":
            statuses = [Path(f"/proc/{path.read_text().strip()}/stat").read_text().rpartition(")")[2].split()
                        for path in self.directory.glob(f"run/{kind}-*.pid")]
            counters[f"{kind}_cpu"] = (sum(int(fields[11]) + int(fields[12]) for fields in statuses)
                                       / os.sysconf("SC_CLK_TCK"))
        return counters

    def run_step(self, step_name: str, options: list[object], inject_faults: Callable[[], None] | None = None,
                 ) -> dict[str, Any]:
        """Adds `rates`, the increase of each counter in a second, unless there are faults."""
        start_time = time.time() + START_DELAY_SECONDS
        command = [self.arguments.build_directory / "farm_load", "run", "--start-at", start_time,
                   "--steps", step_name, *options, *self.mounts]
        with subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE,
                              stderr=subprocess.DEVNULL) as process:
            time.sleep(max(0, start_time - time.time()))
            initial_counters = self.read_counters()
            if inject_faults:
                inject_faults()
            step: dict[str, Any] = json.loads(process.communicate()[0])["steps"][0]
        if not inject_faults:
            seconds = time.time() - start_time
            step["rates"] = {name: round((value - initial_counters[name]) / seconds, 1)
                             for name, value in self.read_counters().items()}
        self.has_errors |= bool(step["errors"])
        return step

    def run_job(self, name: str, step_name: str, frame_count: int, *options: object,
                inject_faults: Callable[[], None] | None = None) -> dict[str, Any]:
        """Other mounts then read a fifth of the frames, and all raced ones."""
        job_options = ["--job", name, "--frames", frame_count, *options]
        step = self.run_step(step_name, job_options, inject_faults)
        self.limit_root_links(1e6)
        step["errors"] |= self.run_step("verify:1", [*job_options, "--verify-fraction", 0.2])["errors"]
        print_step(name, step)
        return step

    def reboot_and_wipe(self) -> None:
        """A server of the root's set is silent for 8 s, and one of the last set loses its disk."""
        wiped_index = 3 * self.arguments.sets - 1
        time.sleep(3)
        self.control_cluster("pause", 0)
        for action in "kill", "wipe", "start":
            self.control_cluster(action, wiped_index)
        time.sleep(8)
        for action in "kill", "start":
            self.control_cluster(action, 0)

    def grow_and_restart(self) -> None:
        """Adds a set, and restarts one server of each of 8 sets, as an upgrade does."""
        self.control_cluster("add-set")
        for set_index in range(min(8, self.arguments.sets)):
            for action in "kill", "start":
                self.control_cluster(action, 3 * set_index + 1)


def print_step(name: str, step: dict[str, Any]) -> None:
    frame_count = max(1, step["completed"])
    summary = {"seconds": step["finish_seconds"]["step"],
               "ms": [round(step[key]) for key in ("p50_ms", "p99_ms", "max_ms")],
               "requests": round(step["requests_per_completion"] or 0, 1),
               **{operation: round(step["requests_by_operation"].get(operation, 0) / frame_count, 1)
                  for operation in ("lookup", "getattr", "background")},
               **step.get("rates", {})}
    if "rates" not in step:
        summary["frames"] = [step["seconds"].get(str(second), {}).get("completed", 0) for second in range(16)]
    if step["errors"]:
        summary["errors"] = step["errors"]
    print(json.dumps({name: summary}, separators=(",", ":")), flush=True)


def run_phases(farm: Farm, phases: list[str]) -> None:
    # This job also starts the leases and the servers' polls, and so precedes all others.
    farm.run_job("closed", "job:1", 50)
    healthy = farm.run_job("paced", "paced:10", 10 * FRAMES_PER_SECOND)
    if "start" in phases:
        print_step("start", farm.run_step("mkdir:1", []))
    if "large" in phases:
        farm.run_job("large", "job:1", 1, "--frame-size", "8M", "--write-size", "1M")
    if "faults" in phases:
        farm.limit_root_links(farm.arguments.headroom * healthy["rates"]["root_packets"])
        farm.run_job("faults", "paced:16", 16 * FRAMES_PER_SECOND, inject_faults=farm.reboot_and_wipe)
    if "growth" in phases:
        farm.run_job("growth", "paced:16", 16 * FRAMES_PER_SECOND, inject_faults=farm.grow_and_restart)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("build_directory", type=Path, help="has mendfs and farm_load")
    parser.add_argument("--sets", type=int, default=80)
    parser.add_argument("--mounts", type=int, default=200)
    parser.add_argument("--directory", type=Path, default="/dev/shm", help="for the temporary cluster")
    parser.add_argument("--phases", nargs="*", choices=OPTIONAL_PHASES, default=OPTIONAL_PHASES,
                        help="those that follow a closed and an open loop (default: all)")
    parser.add_argument("--mount-polling", action=argparse.BooleanOptionalAction, default=True)
    parser.add_argument("--headroom", type=float, default=1.1,
                        help="the packet limit of the root's servers during the faults, as a multiple of\n"
                             "their healthy rate (default: 1.1)")
    arguments = parser.parse_args()
    if os.getpid() != 1 or "UP" in run_command("ip", "link", "show", "lo"):
        sys.exit("expected new PID and network namespaces; see --help")
    run_command("ip", "link", "set", "lo", "up")
    with tempfile.TemporaryDirectory(dir=arguments.directory) as directory:
        farm = Farm(arguments, Path(directory) / "cluster")
        try:
            farm.start_cluster()
            run_phases(farm, arguments.phases)
        finally:
            farm.control_cluster("down")
    sys.exit(int(farm.has_errors))


if __name__ == "__main__":
    main()
