"""Runs one load program under a timeout, and samples the CPU time of the file system around it."""

import json
import queue
import subprocess
import threading
import time
from dataclasses import dataclass, field
from typing import IO, Any

from .systems import ROLES, Role, System

FAILURE_WORDS = {"blocked_threads": "hang", "verification_failures": "wrong", "errors": "errors"}


class WorkloadError(Exception):
    """A hang, a failed call or a wrong answer. The first word of the message appears in the table."""


@dataclass
class Execution:
    seconds: float
    cpu_seconds: dict[Role, float]
    lines: list[str]

    def parse_report(self) -> dict[str, Any]:
        """Raises an error unless the JSON line of frame_load or file_load shows a clean run."""
        if not self.lines or not self.lines[-1].startswith("{"):
            raise WorkloadError(f"failed without a report: {self.lines[-3:]}")
        report: dict[str, Any] = json.loads(self.lines[-1])
        for key, word in FAILURE_WORDS.items():
            if report.get(key):
                raise WorkloadError(f"{word} ({key}: {report[key]})")
        return report


@dataclass
class Sample:
    value: float = 0
    cpu_ms_per_operation: dict[Role, float] = field(default_factory=dict)
    details: dict[str, Any] = field(default_factory=dict)
    error: str = ""
    load_average: float = 0


def make_sample(value: float, execution: Execution, operation_count: int, details: dict[str, Any]) -> Sample:
    cpu_ms = {role: 1000 * execution.cpu_seconds[role] / max(operation_count, 1) for role in ROLES}
    return Sample(value, cpu_ms, details)


def read_lines(stream: IO[str], lines: list[str], events: "queue.Queue[str]") -> None:
    for line in stream:
        if line == "timed phase ended\n":
            events.put("timed phase ended")
            continue
        lines.append(line.rstrip("\n"))
        if line.startswith("{"):  # A program that is blocked in a deadlocked mount reports but cannot exit.
            break
    events.put("finished")


def execute(system: System, timeout_seconds: float, *arguments: object) -> Execution:
    """Never waits for the exit of the program, which a deadlocked mount delays until the cluster stops."""
    lines: list[str] = []
    events: queue.Queue[str] = queue.Queue()
    start_cpu_seconds, start_time = system.get_cpu_seconds(), time.monotonic()
    process = subprocess.Popen([str(argument) for argument in arguments], stdin=subprocess.DEVNULL,
                               stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    threading.Thread(target=read_lines, args=(process.stdout, lines, events), daemon=True).start()
    try:
        event = events.get(timeout=timeout_seconds)
        seconds, end_cpu_seconds = time.monotonic() - start_time, system.get_cpu_seconds()
        if event != "finished":
            events.get(timeout=timeout_seconds)
    except queue.Empty:
        raise WorkloadError(f"timeout after {timeout_seconds} s") from None
    finally:
        process.kill()
    cpu_seconds = {role: end_cpu_seconds[role] - start_cpu_seconds[role] for role in ROLES}
    return Execution(seconds, cpu_seconds, lines)
