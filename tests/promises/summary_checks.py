"""Checks of link counts and directory times, which other mounts may see after a documented lag."""

import math
from bisect import bisect_right
from dataclasses import dataclass

from call_log import Call
from fault_log import RECOVERY_SECONDS, Fault
from tree_layout import LINKED_FILE, SUMMARY_DIRECTORIES
from verdict import Verdict, group_by

DIRECTORY_LAG_SECONDS = 2
# The documented "about a second" and "about 10 s", each with a margin of a half.
FILE_LAG_SECONDS = 1.5
SETTLEMENT_SECONDS = 15
# Faults after which a server may have to settle a change, and faults that keep a set from storing one.
CLIENT_FAULT_KINDS = ("client", "freeze", "partition")
BLOCKING_FAULT_KINDS = ("quorum", "space")


@dataclass(slots=True)
class Change:
    """The times from which a `stat` must show the call's effect: on its mount, and on every mount."""

    call: Call
    own_deadline: float
    deadline: float

    def get_deadline(self, observation: Call, is_refreshed: bool = False) -> float:
        is_own = observation.get_recorder_id() == self.call.get_recorder_id()
        return self.own_deadline if is_own or is_refreshed else self.deadline


def get_counted_path(call: Call) -> str:
    """Returns the path whose link count or times the call changes, or "" for another workload's call."""
    if call.operation in ("link", "unlink") and call.path.startswith(LINKED_FILE):
        return LINKED_FILE
    parent = call.path.rpartition("/")[0]
    return parent if call.operation in ("mkdir", "rmdir") and parent in SUMMARY_DIRECTORIES else ""


def make_change(call: Call, lag_seconds: float, faults: list[Fault]) -> Change:
    """Requires `faults` in order of start time."""
    deadline, has_client_fault = call.deadline + lag_seconds, False
    for fault in faults:
        if not fault.overlaps(call.start, deadline):
            continue
        if fault.kind in CLIENT_FAULT_KINDS:
            has_client_fault = True
            deadline = max(deadline, fault.end + SETTLEMENT_SECONDS)
        elif fault.kind in BLOCKING_FAULT_KINDS:
            delay_seconds = SETTLEMENT_SECONDS if has_client_fault else RECOVERY_SECONDS + lag_seconds
            deadline = max(deadline, fault.end + delay_seconds)
    return Change(call, deadline if has_client_fault else call.deadline, deadline)


def check_link_counts(observations: list[Call], changes: list[Change], verdict: Verdict) -> None:
    """Each name is added at most once and removed at most once, so it contributes 0 or 1 by itself."""
    names = sorted(group_by(changes, lambda change: change.call.path).values(),
                   key=lambda name: -name[0].call.start)
    active_names: list[list[Change]] = []
    for call in sorted(observations, key=lambda call: call.start):
        while names and names[-1][0].call.start <= call.deadline:
            active_names.append(names.pop())
        active_names = [name for name in active_names if len(name) == 1 or call.start <= name[1].deadline]
        minimum_count = maximum_count = 1
        for addition, *removals in active_names:
            minimum_count += (addition.get_deadline(call) < call.start
                              and all(call.deadline < removal.call.start for removal in removals))
            maximum_count += (addition.call.start <= call.deadline
                              and all(call.start <= removal.get_deadline(call) for removal in removals))
        verdict.require(minimum_count <= call.result[0] <= maximum_count, "link_counts",
                        f"expected {minimum_count} to {maximum_count} links", call)


def check_directory_times(observations: list[Call], changes: list[Change], verdict: Verdict) -> None:
    """A time that anyone saw before a change began is outdated by it. This needs no correct wall clock."""
    start_times = [change.call.start for change in changes]
    for calls in group_by(observations, lambda call: int(call.result[1])).values():
        first_index = bisect_right(start_times, min(call.deadline for call in calls))
        for call in calls:
            later_changes = changes[first_index:bisect_right(start_times, call.start)]
            missed_calls = [change.call for change in later_changes
                            if change.get_deadline(call, call.arguments["opens"]) < call.start]
            verdict.require(not missed_calls, "directory_times", "the time is older than a change", call,
                            *missed_calls[:1])


def check_summaries(calls: list[Call], faults: list[Fault] | None, asserts_latency: bool,
                    verdict: Verdict) -> None:
    """Without `faults`, any lag is accepted. Without `asserts_latency`, that of a settlement is."""
    ordered_faults = sorted(faults or [], key=lambda fault: fault.start)
    change_calls = group_by((call for call in calls if call.may_have_applied()), get_counted_path)
    observations = group_by((call for call in calls if call.operation == "get_summary" and not call.error),
                            lambda call: call.path)
    for path, path_observations in observations.items():
        lag_seconds = FILE_LAG_SECONDS if path == LINKED_FILE else DIRECTORY_LAG_SECONDS
        lag_seconds = lag_seconds if asserts_latency else SETTLEMENT_SECONDS
        changes = [Change(call, math.inf, math.inf) if faults is None
                   else make_change(call, lag_seconds, ordered_faults)
                   for call in change_calls.get(path, [])]
        check_link_counts(path_observations, changes if path == LINKED_FILE else [], verdict)
        if path != LINKED_FILE:
            check_directory_times(path_observations, changes, verdict)
