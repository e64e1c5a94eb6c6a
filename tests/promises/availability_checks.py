"""Checks of errors and latencies against the intervals of the injected faults."""

import json
import math
import posixpath
from dataclasses import dataclass, field
from pathlib import Path

from call_log import READ_BACK_CLIENT, UNAVAILABILITY_ERRORS, Call
from namespace_checks import MOVED_PATHS
from tree_layout import TOGGLE_SUFFIX
from verdict import Verdict

FAULT_KINDS = ("server", "quorum", "outage", "client", "freeze")
CHANGE_OPERATIONS = {"create", "write_frame", "write_cells", "truncate", "append", "rename", "unlink",
                     "mkdir", "rmdir", "chmod"}
# How long after a fault's end the clients may still be reconnecting.
RECOVERY_SECONDS = 2
OPEN_FILE_TIMEOUT_SECONDS = 7
FREEZE_TIMEOUT_SECONDS = 30
LATENCY_LIMIT_SECONDS = 0.2
# The documented delay of a change to a directory whose name some kernel has cached.
CACHED_NAME_DELAY_SECONDS = 0.35
# The documented "about 6 s", with a margin of a quarter.
REFUSAL_LIMIT_SECONDS = 7.5


@dataclass
class Fault:
    """docs/verification.md defines the kinds. `clients` holds recorder ids; empty means all."""

    kind: str
    start: float
    end: float
    clients: list[str] = field(default_factory=list)
    description: str = ""

    def overlaps(self, start: float, end: float) -> bool:
        return self.start <= end and start <= self.end + RECOVERY_SECONDS

    def affects(self, call: Call) -> bool:
        return not self.clients or call.client.rpartition("-")[0] in self.clients


def load_faults(path: Path) -> list[Fault]:
    faults = [Fault(**json.loads(line)) for line in path.read_text().splitlines()]
    for fault in faults:
        if fault.kind not in FAULT_KINDS:
            raise ValueError(f"{path}: fault kind {fault.kind!r} is not one of {FAULT_KINDS}")
    return faults


def is_posix_outcome(call: Call) -> bool:
    """Whether the workload can cause the error. The consistency checks decide if it was right."""
    is_contended = call.path.endswith(TOGGLE_SUFFIX)
    if call.error == "ENOENT" and call.operation in ("open", "stat"):
        return not call.path.endswith((".cells", ".log", "/anchor")) or call.path in MOVED_PATHS
    if call.error == "ENOENT":
        return call.operation in ("rename", "unlink", "rmdir") and (is_contended or call.path in MOVED_PATHS)
    if call.error == "EEXIST":
        return call.operation == "mkdir" or call.operation == "create" and is_contended
    return call.error == "EACCES" and call.operation == "search"


def is_excused(call: Call, faults: list[Fault]) -> bool:
    """Whether a fault allows the call's unavailability error, or its ESTALE on a descriptor."""
    if call.error == "ESTALE":
        start = call.arguments["opened"]
        minimum_durations = {"client": OPEN_FILE_TIMEOUT_SECONDS, "freeze": OPEN_FILE_TIMEOUT_SECONDS}
    else:
        start = call.start
        minimum_durations = {"quorum": 0, "outage": 0, "client": 0, "freeze": FREEZE_TIMEOUT_SECONDS}
    return any(fault.end - fault.start >= minimum_durations.get(fault.kind, math.inf)
               and fault.affects(call) and fault.overlaps(start, call.end) for fault in faults)


def check_errors(calls: list[Call], faults: list[Fault] | None, verdict: Verdict) -> None:
    """Without `faults`, any error that some fault could explain is accepted."""
    for call in calls:
        if call.error == "ESTALE" and "opened" in call.arguments:
            verdict.require(faults is None or is_excused(call, faults), "open_files",
                            "an open file was lost", call)
        elif call.error in UNAVAILABILITY_ERRORS:
            verdict.require(faults is None or is_excused(call, faults), "availability",
                            "the call failed although every set had a quorum", call)
        elif call.error:
            verdict.require(is_posix_outcome(call), "error_codes", "the call cannot have this error", call)
        else:
            verdict.check_counts["availability"] += 1


def summarize_latencies(calls: list[Call]) -> dict[str, int]:
    latencies = sorted(call.end - call.start for call in calls if call.end != math.inf) or [0]
    return {"calls": len(calls), "p99_ms": round(1000 * latencies[len(latencies) * 99 // 100]),
            "max_ms": round(1000 * latencies[-1]),
            "over_200_ms": sum(latency > LATENCY_LIMIT_SECONDS for latency in latencies)}


def check_outages(calls: list[Call], faults: list[Fault], asserts_latency: bool, verdict: Verdict) -> None:
    longest_wait = 0.0
    for fault in (fault for fault in faults if fault.kind == "outage"):
        for call in calls:
            if not (fault.start < call.start < fault.end and fault.affects(call)):
                continue
            if call.operation in CHANGE_OPERATIONS and call.end < fault.end:
                verdict.require(call.error, "quorum", "a change was acknowledged without a quorum", call)
            wait = min(call.end, fault.end) - call.start
            longest_wait = max(longest_wait, wait)
            if asserts_latency:
                verdict.require(wait <= REFUSAL_LIMIT_SECONDS, "refusal_time", f"waited {wait:.1f} s", call)
    verdict.figures["max_refusal_ms"] = round(1000 * longest_wait)


def can_wait_for_cached_name(call: Call, directory_changes: list[Call]) -> bool:
    """Whether the call overlaps a directory's rename or removal, and needs a kernel lock that it holds."""
    def shares_lock(change: Call) -> bool:
        if change.operation == "rmdir":
            paths = [call.path, call.arguments.get("destination", "")]
            return any(posixpath.dirname(path) == posixpath.dirname(change.path) for path in paths)
        return call.operation == "rename" or call.path.startswith(("moved/", "modes/"))

    return any(change.start < call.end and call.start < change.end and shares_lock(change)
               for change in directory_changes)


def check_latencies(calls: list[Call], faults: list[Fault], asserts_latency: bool, verdict: Verdict) -> None:
    healthy_calls, degraded_calls = [], []
    slow_directory_changes = [
        call for call in calls if LATENCY_LIMIT_SECONDS < call.end - call.start < math.inf
        and (call.operation == "rmdir" or call.operation == "rename" and call.path in MOVED_PATHS)]
    for call in calls:
        kinds = {fault.kind for fault in faults if fault.overlaps(call.start, call.end)}
        if not kinds and call.client != READ_BACK_CLIENT:
            healthy_calls.append(call)
        elif kinds == {"server"}:
            degraded_calls.append(call)
            if asserts_latency:
                excess = call.end - call.start - LATENCY_LIMIT_SECONDS
                verdict.require(excess <= 0 or excess <= CACHED_NAME_DELAY_SECONDS
                                and can_wait_for_cached_name(call, slow_directory_changes),
                                "latency", "over 200 ms during a server's failure or repair", call)
    verdict.figures["healthy"] = summarize_latencies(healthy_calls)
    verdict.figures["server_fault_or_repair"] = summarize_latencies(degraded_calls)
