"""Checks of latencies while one server of a set, or another client, has failed."""

import math
import posixpath
from bisect import bisect_left
from collections import defaultdict

from availability_checks import LEASE_SECONDS
from call_log import READ_BACK_CLIENT, Call
from fault_log import Fault
from namespace_checks import MOVED_PATHS
from verdict import Verdict, group_by

LATENCY_LIMIT_SECONDS = 0.2
# The documented delay of a rename or removal of a directory that one mount has resolved this often in a row.
CACHED_NAME_DELAY_SECONDS = 0.35
BUSY_LOOKUP_COUNT = 30
# No name contains a null character.
RENAME_MUTEX = "\0rename mutex"


def is_directory_change(call: Call) -> bool:
    return call.operation == "rmdir" or call.operation == "rename" and call.path in MOVED_PATHS


def is_directory_busy(change: Call, path_calls: list[Call]) -> bool:
    """Whether one mount resolved the directory 30 times up to `change`, with no pause and no other change."""
    lookup_counts: dict[str, int] = defaultdict(int)
    next_start_times: dict[str, float] = defaultdict(lambda: change.start)
    for index in reversed(range(bisect_left(path_calls, change.start, key=lambda call: call.start))):
        call, recorder_id = path_calls[index], path_calls[index].get_recorder_id()
        if is_directory_change(call) and not call.error and call.end < change.start:
            break
        if not call.error and next_start_times[recorder_id] - call.end <= CACHED_NAME_DELAY_SECONDS:
            next_start_times[recorder_id] = call.start
            lookup_counts[recorder_id] += 1
            if lookup_counts[recorder_id] == BUSY_LOOKUP_COUNT:
                return True
    return False


def find_delayed_changes(calls: list[Call]) -> list[Call]:
    """Returns the renames and removals of busy directories."""
    changes = [call for call in calls if is_directory_change(call) and call.end != math.inf]
    paths = {change.path for change in changes}
    calls_by_path = group_by((call for call in calls if call.path.removesuffix("/anchor") in paths),
                             lambda call: call.path.removesuffix("/anchor"))
    return [change for change in changes if is_directory_busy(change, calls_by_path[change.path])]


def list_kernel_locks(call: Call) -> set[str]:
    """Returns the directories in which the call looks up or changes a name, and the mount's rename mutex."""
    if "opened" in call.arguments:
        return set()
    paths = [call.path, call.arguments.get("destination", call.path)]
    parents = {posixpath.dirname(path) for path in paths}
    locks = parents | {posixpath.dirname(parent) for parent in parents}
    if call.operation == "list":
        locks.add(call.path)
    return locks | {RENAME_MUTEX} if len(parents) > 1 else locks


def compute_excused_seconds(call: Call, delayed_changes: list[Call]) -> float:
    """Returns for how long the call was a delayed change, or needed a kernel lock that one of them held."""
    excused_seconds = 0.0
    for change in delayed_changes:
        overlap = min(call.end, change.end) - max(call.start, change.start)
        if overlap > excused_seconds and call.get_recorder_id() == change.get_recorder_id():
            paths = [change.path, change.arguments.get("destination", change.path)]
            held_locks = {posixpath.dirname(path) for path in paths}
            if len(held_locks) > 1:
                held_locks.add(RENAME_MUTEX)
            if held_locks & list_kernel_locks(call):
                excused_seconds = overlap
    return min(excused_seconds, CACHED_NAME_DELAY_SECONDS)


def find_slow_calls(calls: list[Call], limit_seconds: float, delayed_changes: list[Call]) -> set[Call]:
    """Returns the calls that exceed `limit_seconds` after their wait for a busy directory is subtracted."""
    return {call for call in calls if call.end - call.start > limit_seconds
            and call.end - call.start - compute_excused_seconds(call, delayed_changes) > limit_seconds}


def summarize_latencies(calls: list[Call], delayed_changes: list[Call]) -> dict[str, int]:
    latencies = sorted(call.end - call.start for call in calls if call.end != math.inf) or [0]
    return {"calls": len(calls), "p99_ms": round(1000 * latencies[len(latencies) * 99 // 100]),
            "max_ms": round(1000 * latencies[-1]),
            "over_200_ms": sum(latency > LATENCY_LIMIT_SECONDS for latency in latencies),
            "unexcused": len(find_slow_calls(calls, LATENCY_LIMIT_SECONDS, delayed_changes))}


def classify_call(call: Call, faults: list[Fault]) -> str:
    """Returns the name of the condition under which the call ran, or "" if no latency is promised."""
    overlapping_faults = [fault for fault in faults if fault.overlaps(call.start, call.end)]
    if not overlapping_faults:
        return "" if call.client == READ_BACK_CLIENT else "healthy"
    if all(fault.kind == "server" for fault in overlapping_faults):
        return "server_fault_or_repair"
    return "" if any(fault.affects(call) for fault in overlapping_faults) else "other_client_fault"


def check_latencies(calls: list[Call], faults: list[Fault], asserts_latency: bool, verdict: Verdict) -> None:
    delayed_changes = find_delayed_changes(calls)
    groups = group_by(calls, lambda call: classify_call(call, faults))
    for condition in ["healthy", "server_fault_or_repair", "other_client_fault"]:
        verdict.figures[condition] = summarize_latencies(groups[condition], delayed_changes)
    if not asserts_latency:
        return
    for promise, condition, limit_seconds in [
            ("latency", "server_fault_or_repair", LATENCY_LIMIT_SECONDS),
            ("lease_delay", "other_client_fault", LEASE_SECONDS + LATENCY_LIMIT_SECONDS)]:
        slow_calls = find_slow_calls(groups[condition], limit_seconds, delayed_changes)
        for call in groups[condition]:
            verdict.require(call not in slow_calls, promise, f"over {limit_seconds} s in {condition}", call)
