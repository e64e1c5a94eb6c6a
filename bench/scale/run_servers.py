#!/usr/bin/python3
"""Runs the servers that a configuration assigns to one host, and samples their CPU time and memory."""

import argparse
import json
import os
import signal
import subprocess
import sys
import time
import tomllib
from pathlib import Path

TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")


class Server:
    """Like a service manager, it restarts the process after it exits."""

    def __init__(self, arguments: argparse.Namespace, index: int) -> None:
        self.arguments = arguments
        self.index = index
        self.selection = ["--config", arguments.config, "--index", str(index),
                          "--directory", arguments.directory / str(index)]
        self.exit_time: float | None = None
        self.exit_count = 0
        if arguments.format:
            subprocess.run([arguments.binary, "format", "server", *self.selection], check=True,
                           stdout=subprocess.DEVNULL)
        self.start_process()

    def start_process(self) -> None:
        with (self.arguments.output / f"server-{self.index}.log").open("ab") as log:
            self.process = subprocess.Popen([self.arguments.binary, "server", *self.selection], stderr=log)
        (self.arguments.directory / f"{self.index}.pid").write_text(f"{self.process.pid}\n")

    def restart_if_due(self) -> None:
        if self.process.poll() is None:
            return
        if self.exit_time is None:
            self.exit_time = time.monotonic()
            self.exit_count += 1
        if time.monotonic() >= self.exit_time + self.arguments.restart_delay:
            self.exit_time = None
            self.start_process()

    def take_sample(self) -> dict[str, float]:
        fields = Path(f"/proc/{self.process.pid}/stat").read_text().rpartition(")")[2].split()
        return {"index": self.index, "exit_count": self.exit_count,
                "cpu_seconds": (int(fields[11]) + int(fields[12])) / TICKS_PER_SECOND,
                "resident_bytes": int(fields[21]) * os.sysconf("SC_PAGE_SIZE")}


def read_host_busy_seconds() -> float:
    user, nice, system, _, _, irq, soft_irq = map(int, Path("/proc/stat").read_text().split()[1:8])
    return (user + nice + system + irq + soft_irq) / TICKS_PER_SECOND


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="mendfs")
    parser.add_argument("--config", type=Path, required=True)
    parser.add_argument("--host", required=True, help="as in the configured addresses")
    parser.add_argument("--directory", type=Path, required=True, help="for the stores and INDEX.pid files")
    parser.add_argument("--output", type=Path, required=True, help="for the logs and HOST.samples")
    parser.add_argument("--format", action="store_true", help="format the servers of a new cluster first")
    parser.add_argument("--restart-delay", type=float, default=10, help="seconds (default: 10)")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    addresses = [server["address"] for replica_set in tomllib.loads(arguments.config.read_text())["sets"]
                 for server in replica_set["servers"]]
    indexes = [index for index, address in enumerate(addresses)
               if address.rpartition(":")[0] == arguments.host]
    if not indexes:
        sys.exit(f"{arguments.config} has no server on host {arguments.host}")
    for directory in arguments.directory, arguments.output:
        directory.mkdir(parents=True, exist_ok=True)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    servers: list[Server] = []
    try:
        servers.extend(Server(arguments, index) for index in indexes)
        with (arguments.output / f"{arguments.host}.samples").open("a") as samples:
            while True:
                time.sleep(1 - time.time() % 1)
                for server in servers:
                    server.restart_if_due()
                sample = {"unix_seconds": round(time.time()), "core_count": os.cpu_count(),
                          "busy_seconds": read_host_busy_seconds(),
                          "servers": [server.take_sample() for server in servers if server.exit_time is None]}
                print(json.dumps(sample), file=samples, flush=True)
    finally:
        for server in servers:
            server.process.terminate()
        for server in servers:
            server.process.wait()


if __name__ == "__main__":
    main()
