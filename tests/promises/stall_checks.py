"""Checks of latencies while a server or a link is impaired, or a disk is full."""

import math

from call_log import Call
from fault_log import Fault
from latency_checks import summarize_latencies
from verdict import Verdict

# By kind. `mtu` has the documented "about 2 s", with a margin of a quarter. A flapping link never stays up
# for the second within which calls resume.
STALL_LIMIT_SECONDS = {"impairment": 1, "space": 1, "link": 1, "mtu": 2.5, "flap": math.inf}
SMALL_TRANSFER_BYTES = 32 << 10


def may_be_large_transfer(call: Call) -> bool:
    """Such a call waits its turn on a saturated link. The record lacks the size of a frame or a listing."""
    return (call.operation in ("read_frame", "list")
            or call.arguments.get("byte_count", 0) > SMALL_TRANSFER_BYTES
            or call.operation in ("read_cells", "write_cells") and call.path.endswith(".large.cells"))


def check_stalls(calls: list[Call], faults: list[Fault], asserts_latency: bool, verdict: Verdict) -> None:
    for kind in sorted(STALL_LIMIT_SECONDS.keys() & {fault.kind for fault in faults}):
        kind_faults = [fault for fault in faults if fault.kind == kind]
        other_faults = [fault for fault in faults if fault.kind not in (kind, "server")]
        kind_calls = [call for call in calls
                      if any(fault.overlaps(call.start, call.end) for fault in kind_faults)
                      and not any(fault.overlaps(call.start, call.end) for fault in other_faults)]
        verdict.figures[kind] = summarize_latencies(kind_calls)
        for call in kind_calls:
            if asserts_latency and not (kind == "link" and may_be_large_transfer(call)):
                verdict.require(call.end - call.start <= STALL_LIMIT_SECONDS[kind], "stalls",
                                f"over {STALL_LIMIT_SECONDS[kind]} s during a fault of the kind {kind}", call)
