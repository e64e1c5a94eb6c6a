"""Checks of mounts with `outage_timeout`, whose calls wait for a quorum."""

from call_log import HOLDER_SUFFIX, Call
from fault_log import Fault
from verdict import Verdict

# The documented "within a second", plus the 200 ms of any call during a repair.
RESUMPTION_LIMIT_SECONDS = 1.2


def check_resumption(calls: list[Call], faults: list[Fault], asserts_latency: bool, verdict: Verdict) -> None:
    """A call that has waited returns soon after the quorum, unless another fault delays it."""
    longest_delay = 0.0
    for fault in (fault for fault in faults if fault.kind == "quorum"):
        other_faults = [other for other in faults if other is not fault and other.end >= fault.start
                        and other.kind in ("quorum", "partition", "client", "freeze", "link", "flap", "mtu")]
        for call in calls:
            if not call.start < fault.end or call.end < fault.start or call.client.endswith(HOLDER_SUFFIX):
                continue
            if any(other.start <= min(call.end, fault.end + RESUMPTION_LIMIT_SECONDS)
                   and (other.kind != "quorum" or other.end > fault.end) for other in other_faults):
                continue
            delay = call.end - fault.end
            longest_delay = max(longest_delay, min(delay, 3600))
            if asserts_latency:
                verdict.require(delay <= RESUMPTION_LIMIT_SECONDS, "resumption",
                                f"returned {delay:.2f} s after the quorum", call)
    verdict.figures["max_resumption_ms"] = round(1000 * longest_delay)
