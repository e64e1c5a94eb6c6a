"""What all scenarios share: the cluster, the foreground load, the targets and the final checks."""

import os
import shutil
import signal
import statistics
import subprocess
import sys
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager
from operator import itemgetter, sub
from pathlib import Path
from typing import Any, TypeVar

from host_probe import format_time
from latency_trace import compute_loop_shares, find_maximums, merge_logs, select_slowest_call
from local_cluster import (MENDFS_BINARY, Cluster, ServerAction, parse_report, run_command, run_mendfs,
                           wait_until)

MAX_LATENCY_MS = 200
LOAD_SHARE = 0.7
# Twice the studio's peak, for each set.
FIXED_LOAD_PER_SECOND = 1250
FIXED_LOAD_MAX_LATENCY_MS = 50
LOAD_CLIENT_COUNT = 256
SMALL_LOAD_PER_SECOND = 200
# Servers delete an unlinked frame after 10 s. Only then is the load in its steady state.
PEAK_WARM_UP_SECONDS = 12
PEAK_SECONDS = 4
TIMEOUT_SECONDS = 1800
MIB = 1 << 20

Choice = TypeVar("Choice")


class PrioritizedCluster(Cluster):
    """Every process that it starts gets the niceness of the scenario."""

    log_event: Callable[[str], None]

    def start(self) -> None:
        super().start()
        for process_id in self.list_process_ids():
            pass_on_priority(process_id)

    def control_server(self, action: ServerAction, *server_indexes: int,
                       command_prefix: Sequence[object] = ()) -> None:
        self.log_event(f"{action} of the servers {server_indexes}")
        super().control_server(action, *server_indexes, command_prefix=command_prefix)
        for server_index in server_indexes if action == "start" else ():
            pass_on_priority(self.get_process_id("server", server_index))


class Scenario:
    def __init__(self, directory: Path, is_full: bool, scale: float, has_fixed_rate: bool = False,
                 trace_path: Path | None = None) -> None:
        self.directory = directory
        self.is_full = is_full
        self.scale = scale
        self.figures: dict[str, Any] = {}
        self.missed_targets: list[str] = []
        self.cleanups = ExitStack()
        self._load_per_second: float = SMALL_LOAD_PER_SECOND
        self._has_fixed_rate = has_fixed_rate
        self._max_latency_ms = FIXED_LOAD_MAX_LATENCY_MS if has_fixed_rate else MAX_LATENCY_MS
        self._trace_path = trace_path
        self._host_log = directory / "host.log"
        self._load_log = directory / "load.log"
        self._start_time = time.monotonic()

    def __enter__(self) -> "Scenario":
        self._load_log.touch()
        self._start_probe("host_probe.py", self.directory, *([] if self.is_full else ["--processors", "1"]))
        self._start_probe("loop_probe.py", self.directory / "cluster/run")
        return self

    def _start_probe(self, script_name: str, *arguments: Path | str) -> None:
        with self._host_log.open("a") as log:
            probe = self.cleanups.enter_context(subprocess.Popen(
                [sys.executable, Path(__file__).with_name(script_name), *arguments], stdout=log))
        self.cleanups.callback(probe.terminate)

    def __exit__(self, exception_type: object, *_: object) -> None:
        with self.cleanups:
            if self._trace_path and hasattr(self, "cluster"):
                self._trace_path.write_text("".join(f"{line}\n" for line in self.read_trace(0)))
            if exception_type is None:
                self.figures["elapsed_seconds"] = round(time.monotonic() - self._start_time)
            elif hasattr(self, "cluster"):
                for name, text in self.cluster.read_logs().items():
                    print(f"--- {name}\n{text[-2000:]}", file=sys.stderr)

    def read_trace(self, start_unix_seconds: float) -> list[str]:
        own_logs = {path.name: path.read_text(errors="replace") for path in (self._host_log, self._load_log)}
        return merge_logs(self.cluster.read_logs() | own_logs, start_unix_seconds)

    def log_event(self, description: str) -> None:
        """Adds a line to the trace."""
        with self._host_log.open("a") as log:
            log.write(f"{format_time(time.time())} event: {description}\n")

    def choose(self, small: Choice, full: Choice) -> Choice:
        return full if self.is_full else small

    def choose_amount(self, small: int, full: int) -> int:
        return round(self.choose(small, full) * self.scale)

    def record(self, name: str, value: object) -> None:
        self.figures[name] = round(value, 2) if isinstance(value, float) else value
        print(f"[{time.monotonic() - self._start_time:5.1f} s] {name}: {self.figures[name]}", file=sys.stderr)

    def check_target(self, is_met: bool, description: str) -> None:
        """A missed target fails only the full size, and only at its end."""
        if self.is_full and not is_met:
            self.missed_targets.append(description)

    def require_disk_space(self, byte_count: float) -> None:
        free_bytes = shutil.disk_usage(self.directory).free
        if free_bytes < byte_count:
            raise OSError(f"{self.directory} has {free_bytes} free bytes; expected {byte_count:.0f}")

    def start_cluster(self, set_count: int = 1, mount_count: int = 1) -> Cluster:
        self.cluster = PrioritizedCluster(self.directory / "cluster", set_count, mount_count)
        self.cluster.log_event = self.log_event
        self.server_count = 3 * set_count
        self.cleanups.enter_context(self.cluster)
        return self.cluster

    def start_server(self, server_index: int, *command_prefix: object) -> None:
        self.cluster.control_server("start", server_index, command_prefix=command_prefix)

    def get_server_status(self, server_index: int) -> dict[str, Any]:
        report = parse_report(run_mendfs("status", "--config", self.cluster.config, "--json", check=False))
        status: dict[str, Any] = report["servers"][server_index]
        return status

    def wait_until_voting(self, server_index: int) -> None:
        wait_until(lambda: self.get_server_status(server_index)["state"] == "voting",
                   f"server {server_index} votes", TIMEOUT_SECONDS)

    def wait_for_heal(self) -> None:
        self.cluster.wait_for_heal(TIMEOUT_SECONDS)

    def check_cluster(self) -> dict[str, Any]:
        """The end of every scenario. Returns the report of fsck."""
        self.wait_for_heal()
        report = parse_report(run_mendfs("fsck", "--config", self.cluster.config, "--json",
                                         timeout_seconds=TIMEOUT_SECONDS))
        assert not self.cluster.find_crashes()
        self.record("fsck_file_count", report["file_count"])
        return report

    def make_publish_command(self, *options: object) -> list[str]:
        return [str(argument) for argument in (
            MENDFS_BINARY, "bench", "publish", "--config", self.cluster.config, "--json", *options)]

    def measure_publishing(self, phase: str, *options: object) -> dict[str, Any]:
        """Runs the publish benchmark, and records its rate and the processor time of each publish."""
        start_seconds = self.read_server_cpu_seconds()
        report = parse_report(run_command(*self.make_publish_command(*options), timeout_seconds=86400))
        server_seconds = self.read_server_cpu_seconds() - start_seconds
        self.record(phase, {"publishes_per_second": round(report["publishes_per_second"]),
                            "server_cpu_us": round(1e6 * server_seconds / report["publish_count"]),
                            "client_cpu_us": round(report["cpu_microseconds_per_publish"]),
                            "p99_ms": round(report["p99_ms"], 1), "load_average": round(os.getloadavg()[0])})
        return report

    def read_server_cpu_seconds(self) -> float:
        statuses = [Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
                    for process_id in self.list_server_process_ids()]
        return sum(int(status[11]) + int(status[12]) for status in statuses) / os.sysconf("SC_CLK_TCK")

    def read_server_memory_mib(self, counter_name: str) -> int:
        """Returns the largest value of a counter in /proc/PID/status."""
        return max(read_process_counter(process_id, "status", counter_name) // 1024
                   for process_id in self.list_server_process_ids())

    def list_server_process_ids(self) -> list[int]:
        return [self.cluster.get_process_id("server", index) for index in range(self.server_count)]

    def measure_disk_bytes(self) -> int:
        # du reports a file that is deleted during its walk as an error.
        return int(run_command("du", "-sB1", self.cluster.directory, check=False).stdout.split()[0])

    def calibrate_load(self) -> None:
        """Chooses the load that run_load offers, and measures the latency of the healthy cluster at it."""
        if not self.is_full:
            return
        self._load_per_second = (FIXED_LOAD_PER_SECOND * self.server_count // 3 if self._has_fixed_rate
                                 else round(LOAD_SHARE * self.measure_peak()))
        self.record("offered_per_second", self._load_per_second)
        with self.run_load("healthy"):
            time.sleep(PEAK_WARM_UP_SECONDS + PEAK_SECONDS)

    def measure_peak(self) -> float:
        report = parse_report(run_command(*self.make_publish_command(
            "--unlink", "--clients", LOAD_CLIENT_COUNT, "--duration", PEAK_WARM_UP_SECONDS + PEAK_SECONDS)))
        intervals = report["timeline"][PEAK_WARM_UP_SECONDS:PEAK_WARM_UP_SECONDS + PEAK_SECONDS]
        peak_per_second: float = statistics.mean(interval["publish_count"] for interval in intervals)
        self.record("peak_per_second", round(peak_per_second))
        # The servers still have to delete the frames of the peak, at the rate of the peak.
        time.sleep(PEAK_WARM_UP_SECONDS)
        return peak_per_second

    @contextmanager
    def run_load(self, phase: str) -> Iterator[None]:
        """Publishes, verifies and unlinks 4 KiB frames at a fixed rate. Any error fails the scenario."""
        command = self.make_publish_command("--unlink", "--clients", self.choose(16, LOAD_CLIENT_COUNT),
                                            "--rate", self._load_per_second, "--duration", TIMEOUT_SECONDS,
                                            "--log-calls-over", self._max_latency_ms // 2)
        start_ticks, start_unix_seconds = read_processor_ticks(), time.time()
        start_count = self._load_log.read_text().count("Publishing")
        with (self._load_log.open("a") as log,
              subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log, text=True) as process):
            try:
                wait_until(lambda: self._load_log.read_text().count("Publishing") > start_count
                           or process.poll() is not None, "the start of the load", TIMEOUT_SECONDS)
                assert process.poll() is None, self._load_log.read_text()[-2000:]
                self.log_event(f"start of the phase {phase}")
                yield
            finally:
                process.send_signal(signal.SIGINT)
            output, _ = process.communicate()
        assert process.returncode == 0, (
            f"the load failed during {phase}: {output[:1000]}{self._load_log.read_text()[-2000:]}")
        trace = self.read_trace(start_unix_seconds)
        report = parse_report(subprocess.CompletedProcess(command, 0, output))
        worst_second = max(report["timeline"], key=itemgetter("max_ms"))["start_seconds"]
        self.record(phase, {"p99_ms": round(report["p99_ms"], 1), "max_ms": round(report["max_ms"], 1),
                            "max_call_ms": round(report["max_call_ms"], 1), "max_at_second": worst_second,
                            "seconds": round(report["elapsed_seconds"], 1),
                            "publishes_per_second": round(report["publishes_per_second"]),
                            "steal_percent": compute_steal_percent(start_ticks), **find_maximums(trace),
                            **compute_loop_shares(trace)})
        if report["max_ms"] > self._max_latency_ms:
            maximums = [round(interval["max_ms"]) for interval in report["timeline"]]
            print("max_ms by second:", *maximums, file=sys.stderr)
            print(*select_slowest_call(trace), sep="\n", file=sys.stderr)
        self.check_latency(phase, report["max_ms"])

    def check_latency(self, name: str, max_ms: float, waits_for_failed_clients: bool = False) -> None:
        limit_ms = MAX_LATENCY_MS if waits_for_failed_clients else self._max_latency_ms
        self.check_target(max_ms <= limit_ms, f"{name}: {max_ms:.0f} ms; expected {limit_ms}")


def pass_on_priority(process_id: int) -> None:
    """A daemon has its own session. Where the kernel schedules by session, nice alone does not reach it."""
    autogroup = Path(f"/proc/{process_id}/autogroup")
    if (niceness := os.getpriority(os.PRIO_PROCESS, 0)) != 0 and autogroup.exists():
        autogroup.write_text(str(niceness))


def read_processor_ticks() -> list[int]:
    """Returns the machine's times from user to steal, in the order of /proc/stat."""
    return [int(field) for field in Path("/proc/stat").read_text().split()[1:9]]


def compute_steal_percent(start_ticks: list[int]) -> int:
    """Returns the share of the demanded processor time that the host of a virtual machine withheld."""
    elapsed_ticks: list[int] = list(map(sub, read_processor_ticks(), start_ticks))
    user, nice, system, _, _, irq, softirq, steal = elapsed_ticks
    return round(100 * steal / max(1, user + nice + system + irq + softirq + steal))


def read_process_counter(process_id: int, file_name: str, counter_name: str) -> int:
    """Reads one line of /proc/PID/io or /proc/PID/status."""
    lines = Path(f"/proc/{process_id}/{file_name}").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith(f"{counter_name}:"))
