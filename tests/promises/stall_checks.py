"""Checks of latencies while a server is impaired but running, and figures for the faults without a limit."""

from call_log import Call
from fault_log import Fault
from latency_checks import summarize_latencies
from verdict import Verdict

STALL_LIMIT_SECONDS = 1


def check_stalls(calls: list[Call], faults: list[Fault], asserts_latency: bool, verdict: Verdict) -> None:
    for kind in sorted({"impairment", "link", "space"} & {fault.kind for fault in faults}):
        kind_faults = [fault for fault in faults if fault.kind == kind]
        other_faults = [fault for fault in faults if fault.kind not in (kind, "server")]
        kind_calls = [call for call in calls
                      if any(fault.overlaps(call.start, call.end) for fault in kind_faults)
                      and not any(fault.overlaps(call.start, call.end) for fault in other_faults)]
        verdict.figures[kind] = summarize_latencies(kind_calls)
        if asserts_latency and kind == "impairment":
            for call in kind_calls:
                verdict.require(call.end - call.start <= STALL_LIMIT_SECONDS, "stalls",
                                f"over {STALL_LIMIT_SECONDS} s with one impaired server", call)
