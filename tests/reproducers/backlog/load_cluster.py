"""A local cluster with a publishing load, for the scripts in this directory."""

import json
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import urllib.request
from contextlib import suppress
from pathlib import Path


class SetupError(Exception):
    pass


class Cluster:
    def __init__(self, executable, set_count=1, mount_count=0, extra_options=()):
        self.executable = str(Path(executable).resolve())
        self.root = Path(tempfile.mkdtemp(prefix="mendfs-find-")).resolve()
        self.directory = self.root / "cluster"
        self.config = self.directory / "cluster.toml"
        self.up_options = ["--sets", set_count, "--mounts", mount_count, *extra_options]
        self.loads = []
        self.monitor_address = None
        self.start_time = time.monotonic()

    def __enter__(self):
        try:
            self.run("cluster", "up", self.directory, *self.up_options)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for process in self.loads:
            process.kill()
            process.wait()
        with suppress(subprocess.TimeoutExpired):
            self.run("cluster", "down", self.directory, check=False)
        for name in os.listdir("/dev/shm"):
            with suppress(OSError):
                if os.getxattr(f"/dev/shm/{name}", "user.mendfs.watermark").startswith(
                    bytes(self.root) + b"/"
                ):
                    os.unlink(f"/dev/shm/{name}")
        shutil.rmtree(self.root, ignore_errors=True)

    def log(self, *values):
        print(f"[{time.monotonic() - self.start_time:6.1f} s]", *values, flush=True)

    def run(self, *arguments, check=True, timeout=600):
        result = subprocess.run(
            [self.executable, *map(str, arguments)], capture_output=True, text=True, timeout=timeout
        )
        if check and result.returncode != 0:
            raise SetupError(
                f"{arguments} exited with {result.returncode}: {result.stdout[-500:]}{result.stderr[-500:]}"
            )
        return result

    def run_admin(self, *arguments, **options):
        return self.run(*arguments, "--config", self.config, **options)

    def control_server(self, action, server_index):
        self.run("cluster", action, self.directory, server_index)

    def set_capacity(self, capacity_bytes):
        self.run("cluster", "down", self.directory)
        self.config.write_text(
            self.config.read_text().replace("capacity_bytes = 0", f"capacity_bytes = {capacity_bytes}")
        )
        self.run("cluster", "up", self.directory)

    def get_process_id(self, server_index):
        return int((self.directory / f"run/server-{server_index}.pid").read_text().split()[0])

    def get_store_directory(self, server_index):
        return self.directory / f"servers/{server_index}/mendfs-store"

    def read_log(self, server_index):
        return (self.directory / f"logs/server-{server_index}.log").read_text(errors="replace")

    def get_status(self):
        return json.loads(self.run_admin("status", "--json", check=False).stdout)

    def read_memory_mib(self, server_index):
        with suppress(OSError, StopIteration):
            lines = Path(f"/proc/{self.get_process_id(server_index)}/status").read_text().splitlines()
            return next(int(line.split()[1]) for line in lines if line.startswith("VmRSS")) // 1024
        return None

    def wait_until(self, predicate, description, timeout_seconds):
        deadline = time.monotonic() + timeout_seconds
        while not predicate():
            if time.monotonic() > deadline:
                raise SetupError(f"timeout of {timeout_seconds} s while waiting until {description}")
            time.sleep(0.2)

    def wait_until_voting(self, server_index, timeout_seconds=120):
        self.wait_until(
            lambda: self.get_status()["servers"][server_index]["state"] == "voting",
            f"server {server_index} votes",
            timeout_seconds,
        )

    def wait_for_heal(self, timeout_seconds):
        return (
            self.run_admin(
                "heal", "wait", "--timeout", timeout_seconds, check=False, timeout=timeout_seconds + 60
            ).returncode
            == 0
        )

    def publish(self, *options):
        return json.loads(self.run_admin("bench", "publish", "--json", *options).stdout)

    def start_load(self, *options):
        output_path = self.root / f"load-{len(self.loads)}.json"
        with output_path.open("w") as output, output_path.with_suffix(".log").open("w") as log:
            process = subprocess.Popen(
                [
                    self.executable,
                    "bench",
                    "publish",
                    "--config",
                    self.config,
                    "--json",
                    "--duration",
                    "3000",
                    *map(str, options),
                ],
                stdout=output,
                stderr=log,
            )
        process.output_path = output_path
        self.loads.append(process)
        return process

    def stop_load(self, process, timeout_seconds=120):
        process.send_signal(signal.SIGINT)
        process.wait(timeout_seconds)
        text = process.output_path.read_text()
        report = json.loads(text) if text.strip() else {}
        return report | {
            "exit_status": process.returncode,
            "log": process.output_path.with_suffix(".log").read_text()[-1500:],
        }

    def wait_for_salvage(self, server_index):
        pattern = r"the index was rewritten without \d+ unreadable rows|will be rebuilt"
        self.wait_until(lambda: re.search(pattern, self.read_log(server_index)), "the damage is found", 90)
        self.log(f"server {server_index}:", re.search(pattern, self.read_log(server_index))[0])
        self.wait_until(
            lambda: "voting in epoch" in re.split(pattern, self.read_log(server_index))[-1],
            f"server {server_index} votes again",
            120,
        )

    def publish_until_checkpoint(self, server_index, min_publish_count):
        """Publishes and unlinks frames, and returns right after the server has added a table file."""
        load = self.start_load("--unlink", "--clients", 256, "--threads", 2)
        index_directory = self.get_store_directory(server_index) / "index"
        self.wait_until(
            lambda: self.get_status()["servers"][server_index]["accept_count"] > 8 * min_publish_count,
            f"about {min_publish_count} frames are published",
            120,
        )
        last_path = max(index_directory.glob("*.sst"))
        self.wait_until(lambda: max(index_directory.glob("*.sst")) > last_path, "the next checkpoint", 60)
        self.stop_load(load)

    def read_metric(self, name):
        """Returns the samples of a metric of `mendfs monitor` by server index."""
        if self.monitor_address is None:
            with socket.socket() as probe:
                probe.bind(("127.0.0.1", 0))
                self.monitor_address = f"127.0.0.1:{probe.getsockname()[1]}"
            self.loads.append(
                subprocess.Popen(
                    [
                        self.executable,
                        "monitor",
                        "--config",
                        self.config,
                        "--listen",
                        self.monitor_address,
                        "--interval",
                        "1",
                    ],
                    stdout=subprocess.DEVNULL,
                    stderr=subprocess.DEVNULL,
                )
            )
            time.sleep(1.5)
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        text = opener.open(f"http://{self.monitor_address}/metrics", timeout=30).read().decode()
        return {
            int(index): float(value)
            for index, value in re.findall(rf'^{name}{{.*server="(\d+)".*}} (\S+)$', text, re.MULTILINE)
        }

    def describe(self, status=None):
        status = status or self.get_status()
        return f"{status['health']} " + " | ".join(
            f"{server['state']} pending {server.get('pending_records')}+{server.get('pending_files')} "
            f"records {server.get('record_count')} data {(server.get('data_bytes') or 0) >> 20} "
            f"rss {self.read_memory_mib(server['index'])}"
            for server in status["servers"]
        )


def invert_byte(path, offset):
    with path.open("r+b", buffering=0) as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 0xFF]), offset)


def damage_block(store_directory, row_pattern):
    """Damages the block of the index that has the newest row matching row_pattern, and deletes the block
    parity.

    row_pattern matches the start of a row in a RocksDB data block: no shared key bytes, the sizes of the key
    and the value, and the table byte.
    """
    for path in sorted((store_directory / "index").glob("*.sst"), reverse=True):
        if offsets := [match.start() for match in re.finditer(row_pattern, path.read_bytes(), re.DOTALL)]:
            invert_byte(path, offsets[-3:][0] + 40)
            for parity_path in (store_directory / "index").glob("table-parity-*"):
                parity_path.unlink()
            return
    raise SetupError(f"no table file has a row that matches {row_pattern!r}")


def damage_tombstone_queue(store_directory):
    damage_block(store_directory, rb"\x00\x19[\x80-\xff][\x01-\x7f]\x07")


def run_main(main):
    """Exits with 1 if main returns a symptom, with 0 if it returns None, and with 2 if the set-up fails."""
    try:
        symptom = main(sys.argv[1], "--control" in sys.argv[2:])
    except (SetupError, subprocess.TimeoutExpired, OSError, json.JSONDecodeError) as error:
        print(f"SETUP FAILED: {error}")
        sys.exit(2)
    print(f"BUG: {symptom}" if symptom else "OK")
    sys.exit(1 if symptom else 0)
