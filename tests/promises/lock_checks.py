"""Checks of exclusive file locks: exclusion, fencing, survival through faults, and the passing on."""

import math
from dataclasses import dataclass, field

from call_log import Call
from fault_log import Fault, was_silent
from tree_layout import PRIVATE_LOCK_SUFFIX
from verdict import Verdict, group_by

# The documented 10 s, less the interval of 2 s between renewals.
CONTENDED_LOCK_TIMEOUT_SECONDS = 8
UNCONTENDED_LOCK_TIMEOUT_SECONDS = 300
# The documented "about 10 s", with a margin of a half.
HANDOVER_LIMIT_SECONDS = 15


@dataclass
class Hold:
    """A granted lock, and the reads and writes through its descriptor."""

    lock: Call
    uses: list[Call] = field(default_factory=list)
    release_start: float = math.inf

    def could_be_evicted(self, end: float, faults: list[Fault]) -> bool:
        is_private = self.lock.path.endswith(PRIVATE_LOCK_SUFFIX)
        timeout_seconds = UNCONTENDED_LOCK_TIMEOUT_SECONDS if is_private else CONTENDED_LOCK_TIMEOUT_SECONDS
        return was_silent(self.lock, self.lock.start, end, timeout_seconds, faults) or any(
            fault.kind == "client" and fault.affects(self.lock) and fault.overlaps(self.lock.start, end)
            for fault in faults)


def build_holds(calls: list[Call]) -> list[Hold]:
    holds: dict[tuple[str, float], Hold] = {}
    for call in calls:
        key = (call.client, call.arguments.get("opened", math.inf))
        if call.operation == "lock" and not call.error:
            holds[key] = Hold(call)
        elif key in holds and call.operation == "close":
            holds[key].release_start = call.start
        elif key in holds:
            holds[key].uses.append(call)
    return list(holds.values())


def check_successors(holds: list[Hold], faults: list[Fault] | None, verdict: Verdict) -> None:
    """Requires the holds of one file. Of two holds, one must have ended before the other was granted."""
    last_uses = [max((use for use in [hold.lock, *hold.uses] if not use.error), key=lambda use: use.start)
                 for hold in holds]
    earlier_holds: list[tuple[Hold, Call]] = []
    for hold, last_use in zip(holds, last_uses):
        earlier_holds = [pair for pair in earlier_holds if hold.lock.start <= pair[0].release_start]
        verdict.check_counts["lock_exclusion"] += 1
        for other, other_last_use in earlier_holds:
            verdict.require(other_last_use.start <= hold.lock.deadline
                            or last_use.start <= other.lock.deadline, "lock_exclusion",
                            "two holders used the file at once", other.lock, other_last_use, hold.lock)
            if hold.lock.deadline < other.release_start and other.lock.deadline < hold.release_start:
                verdict.require(faults is None or other.could_be_evicted(hold.lock.deadline, faults)
                                or hold.could_be_evicted(other.lock.deadline, faults), "held_locks",
                                "a lock passed on although its mount could renew it", other.lock, hold.lock)
        earlier_holds.append((hold, last_use))


def check_handovers(holds: list[Hold], calls: list[Call], faults: list[Fault], verdict: Verdict) -> None:
    """Once a holder's mount has been frozen for long enough, a request gets its lock."""
    requests = group_by((call for call in calls if call.operation == "lock"), lambda call: call.path)
    for fault in (fault for fault in faults if fault.kind == "freeze"):
        if any(other is not fault and other.overlaps(fault.start, fault.end) for other in faults):
            continue
        for hold in holds:
            if not (fault.affects(hold.lock) and hold.lock.end < fault.start < hold.release_start):
                continue
            for call in requests[hold.lock.path]:
                if call.start > hold.lock.end and not fault.affects(call) and call.end < fault.end:
                    is_late = call.error == "EAGAIN" and call.start > fault.start + HANDOVER_LIMIT_SECONDS
                    if is_late or not call.error:
                        verdict.require(not is_late, "lock_handover", "a frozen mount keeps a lock", call)
                        break


def check_locks(calls: list[Call], faults: list[Fault] | None, asserts_latency: bool,
                verdict: Verdict) -> dict[Call, Hold]:
    """Returns the hold behind each read and write under a lock."""
    holds = build_holds(calls)
    for path_holds in group_by(holds, lambda hold: hold.lock.path).values():
        check_successors(path_holds, faults, verdict)
    if faults is not None and asserts_latency:
        check_handovers(holds, calls, faults, verdict)
    return {use: hold for hold in holds for use in hold.uses}
