"""Checks of latencies while one server of a set, or another client, has failed, and of directory changes."""

import math

from availability_checks import LATENCY_LIMIT_SECONDS, LEASE_SECONDS
from call_log import READ_BACK_CLIENT, Call
from fault_log import Fault
from namespace_checks import MOVED_PATHS
from verdict import Verdict, group_by

# The documented wait of a change of a directory that several threads of one mount are resolving.
BUSY_DIRECTORY_WAIT_SECONDS = 0.12


def is_directory_change(call: Call) -> bool:
    return call.operation == "rmdir" or call.operation == "rename" and call.path in MOVED_PATHS


def summarize_latencies(calls: list[Call]) -> dict[str, int]:
    latencies = sorted(call.end - call.start for call in calls if call.end != math.inf) or [0]
    return {"calls": len(calls), "p99_ms": round(1000 * latencies[len(latencies) * 99 // 100]),
            "max_ms": round(1000 * latencies[-1]),
            "over_200_ms": sum(latency > LATENCY_LIMIT_SECONDS for latency in latencies)}


def classify_call(call: Call, faults: list[Fault]) -> str:
    """Returns the name of the condition under which the call ran, or "" if no latency is promised."""
    overlapping_faults = [fault for fault in faults if fault.overlaps(call.start, call.end)]
    if not overlapping_faults:
        return "" if call.client == READ_BACK_CLIENT else "healthy"
    if all(fault.kind == "server" for fault in overlapping_faults):
        return "server_fault_or_repair"
    return "" if any(fault.affects(call) for fault in overlapping_faults) else "other_client_fault"


def check_latencies(calls: list[Call], faults: list[Fault], asserts_latency: bool, verdict: Verdict) -> None:
    groups = group_by(calls, lambda call: classify_call(call, faults))
    groups["healthy_directory_change"] = list(filter(is_directory_change, groups["healthy"]))
    verdict.figures["healthy"] = summarize_latencies(groups["healthy"])
    for promise, condition, documented_wait_seconds in [
            ("latency", "server_fault_or_repair", 0),
            ("lease_delay", "other_client_fault", LEASE_SECONDS),
            ("directory_delay", "healthy_directory_change", BUSY_DIRECTORY_WAIT_SECONDS)]:
        verdict.figures[condition] = summarize_latencies(groups[condition])
        limit_seconds = documented_wait_seconds + LATENCY_LIMIT_SECONDS
        if asserts_latency:
            for call in groups[condition]:
                verdict.require(call.end - call.start <= limit_seconds, promise,
                                f"over {limit_seconds:.2f} s in {condition}", call)
