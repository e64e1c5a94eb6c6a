"""Checks of errors against the intervals of the injected faults."""

import math
from bisect import bisect_left
from collections import defaultdict

from call_log import DISCONNECTION_ERRORS, UNAVAILABILITY_ERRORS, Call
from fault_log import Fault, was_silent
from lock_checks import Hold
from namespace_checks import MOVED_PATHS
from tree_layout import SHARED_FRAME_SUFFIX, TOGGLE_SUFFIX
from verdict import Verdict, group_by

CHANGE_OPERATIONS = {"create", "write_frame", "write_cells", "truncate", "append", "rename", "unlink",
                     "mkdir", "rmdir", "chmod", "set_acl", "link"}
# All others must work on a full disk, and so must a rename over an existing name.
ALLOCATING_OPERATIONS = CHANGE_OPERATIONS - {"unlink", "rmdir"} | {"open_shared", "lock"}
OPEN_FILE_TIMEOUT_SECONDS = 300
LEASE_SECONDS = 1
PROGRESS_INTERVAL_SECONDS = 5
LATENCY_LIMIT_SECONDS = 0.2
# By kind, how long a fault must last to explain an unavailability error.
MINIMUM_FAULT_SECONDS = {"quorum": 0, "outage": 0, "partition": 0, "client": 0, "freeze": 30}
# Even with `outage_timeout`, a change in flight can end with EIO after this much silence.
SILENT_CHANGE_SECONDS = 30
# The documented bound for any call, including one that is in progress when the quorum is lost.
FIRST_REFUSAL_LIMIT_SECONDS = 8
# For a call that starts inside an outage.
REFUSAL_LIMIT_SECONDS = 7.5
# The documented "a second" of a call that starts after the first refusals, with a margin of a quarter.
LATE_REFUSAL_LIMIT_SECONDS = 1.25
# Half of the documented 0.1 s, because the mount refuses before a call ends and is asked after one starts.
REPEATED_CALL_INTERVAL_SECONDS = 0.05


def is_posix_outcome(call: Call) -> bool:
    """Whether the workload can cause the error. The consistency checks decide if it was right."""
    is_contended = call.path.endswith(TOGGLE_SUFFIX)
    if call.error == "ENOENT" and call.operation in ("open", "stat"):
        return not call.path.endswith((".cells", ".log", "/anchor")) or call.path in MOVED_PATHS
    if call.error == "ENOENT":
        return call.operation in ("rename", "unlink", "rmdir") and (is_contended or call.path in MOVED_PATHS)
    if call.error == "EEXIST":
        return call.operation == "mkdir" or call.operation == "create" and is_contended
    return (call.error, call.operation) in [("EACCES", "search"), ("EAGAIN", "lock")]


def is_unavailability_excused(call: Call, faults: list[Fault], outage_timeout: float) -> bool:
    minimum_durations: dict[str, float] = dict(MINIMUM_FAULT_SECONDS)
    if call.error in DISCONNECTION_ERRORS:
        minimum_durations = {"client": 0}
    elif call.end - call.start < outage_timeout:
        minimum_durations = {"client": 0}
        if call.error == "EIO":
            minimum_durations |= {"partition": SILENT_CHANGE_SECONDS, "freeze": SILENT_CHANGE_SECONDS}
    return any(fault.end - fault.start >= minimum_durations.get(fault.kind, math.inf)
               and fault.affects(call) and fault.overlaps(call.start, call.end) for fault in faults)


def could_expire(call: Call, faults: list[Fault]) -> bool:
    """Whether the mount was silent for OPEN_FILE_TIMEOUT_SECONDS while the file was open."""
    return was_silent(call, call.arguments["opened"], call.end, OPEN_FILE_TIMEOUT_SECONDS, faults)


def is_lack_of_space(call: Call, faults: list[Fault] | None) -> bool:
    if call.operation not in ALLOCATING_OPERATIONS:
        return False
    return faults is None or any(fault.kind == "space" and fault.overlaps(call.start, call.end)
                                 for fault in faults)


def replaces_name(call: Call, removals: dict[str, list[Call]]) -> bool:
    """Whether the call is a rename to a name that another rename has created, and that is never removed."""
    destination = call.arguments.get("destination", "")
    changes = removals.get(destination, [])
    return (all(change.path != destination for change in changes)
            and any(change.deadline < call.start for change in changes))


def index_removals(calls: list[Call]) -> dict[str, list[Call]]:
    """Returns, by path, the calls that may have unlinked, replaced or moved the file at that path."""
    removals = defaultdict(list)
    for call in calls:
        if call.operation in ("unlink", "rename") and call.may_have_applied():
            for path in {call.path, call.arguments.get("destination", call.path)}:
                removals[path].append(call)
    return removals


def could_be_unlinked(call: Call, removals: dict[str, list[Call]]) -> bool:
    """Whether the descriptor's file may have lost its name. The workload moves a file at most once."""
    def find_removals(path: str, start: float) -> list[Call]:
        return [removal for removal in removals.get(path, [])
                if start <= removal.deadline and removal.start <= call.deadline]

    return any(removal.operation == "unlink" or removal.path != call.path
               or set(find_removals(removal.arguments["destination"], removal.start)) - {removal}
               for removal in find_removals(call.path, call.arguments["opened"]))


def check_cached_descriptors(calls: list[Call], removals: dict[str, list[Call]],
                             verdict: Verdict) -> set[Call]:
    """Judges and returns the calls that gave ESTALE on a read-only descriptor under `cached_reads`."""
    descriptors = {(call.client, call.arguments["cached_since"]) for call in calls
                   if "cached_since" in call.arguments}
    stale_calls = {call for call in calls
                   if call.error == "ESTALE" and (call.client, call.arguments.get("opened")) in descriptors}
    changes = group_by((call for call in calls if call.operation in ("write_frame", "write_cells")
                        or call.operation == "open_shared" and "cached_since" not in call.arguments),
                       lambda call: call.path)
    unchanged_count = 0
    for call in stale_calls:
        # Another client can rename a shared temporary file before its creator writes.
        is_changed = SHARED_FRAME_SUFFIX in call.path or any(
            call.arguments["opened"] <= change.deadline and change.start <= call.deadline
            for change in changes.get(call.path, []))
        unchanged_count += not is_changed
        verdict.require(is_changed or could_be_unlinked(call, removals), "cached_reads",
                        "the file was neither written nor replaced while it was open", call)
    if descriptors:
        verdict.figures["stale_reads_of_replaced_files"] = unchanged_count
    return stale_calls


def check_errors(calls: list[Call], faults: list[Fault] | None, holds: dict[Call, Hold],
                 outage_timeout: float, verdict: Verdict) -> None:
    """Without `faults`, any error that some fault could explain is accepted."""
    removals = index_removals(calls)
    stale_cached_calls = check_cached_descriptors(calls, removals, verdict)
    for call in calls:
        if call in stale_cached_calls or call.error and "follows_failure" in call.arguments:
            continue  # After a buffered write has failed, its descriptor keeps failing.
        if call.operation == "exceed_quota" and call.error not in UNAVAILABILITY_ERRORS:
            verdict.require(call.error == "EDQUOT", "quota", "the project is at its limits", call)
        elif call.error == "ESTALE" and "opened" in call.arguments:
            verdict.require(could_be_unlinked(call, removals), "open_files", "a linked file was lost", call)
            verdict.require(faults is None or could_expire(call, faults), "open_files",
                            "an open file was lost although its mount could renew it", call)
        elif call in holds and call.error in ("", "EIO"):
            verdict.require(not call.error or faults is None
                            or is_unavailability_excused(call, faults, outage_timeout)
                            or holds[call].could_be_evicted(call.end, faults), "held_locks",
                            "no fault explains the error under a lock", holds[call].lock, call)
        elif call.error == "ENOSPC":
            verdict.require(is_lack_of_space(call, faults) and not replaces_name(call, removals),
                            "full_disks", "no disk was full, or the call must work on a full disk", call)
        elif call.error in UNAVAILABILITY_ERRORS:
            verdict.require(faults is None or is_unavailability_excused(call, faults, outage_timeout),
                            "availability", "no fault explains the error", call)
        elif call.error:
            verdict.require(is_posix_outcome(call), "error_codes", "the call cannot have this error", call)
        else:
            verdict.check_counts["availability"] += 1


def check_progress(calls: list[Call], faults: list[Fault], verdict: Verdict) -> None:
    """A fault that allows no error must not pass because every call waited for its end."""
    renames = [call for call in calls if call.operation == "rename" and not call.error]
    for fault in faults:
        if (fault.kind in ("impairment", "link", "flap", "mtu")
                and fault.end - fault.start >= PROGRESS_INTERVAL_SECONDS):
            verdict.require(any(fault.start < call.start and call.end < fault.end for call in renames),
                            "progress", f"no frame was published during {fault}")


def check_outages(calls: list[Call], faults: list[Fault], verdict: Verdict) -> None:
    for fault in (fault for fault in faults if fault.kind == "outage"):
        for call in calls:
            if not (fault.start < call.start and call.end < fault.end and fault.affects(call)):
                continue
            if call.operation in CHANGE_OPERATIONS:
                verdict.require(call.error, "quorum", "a change was acknowledged without a quorum", call)
            if call.operation != "close" and fault.start + LEASE_SECONDS < call.start < call.end:
                verdict.require(call.error in UNAVAILABILITY_ERRORS, "quorum",
                                "a call was answered without a quorum or a lease", call)


def get_refusal_limit(call: Call, fault: Fault, client_faults: list[Fault]) -> float:
    """Returns how many seconds of `fault` the call may wait, or infinity if its mount was dead or frozen."""
    if call.arguments.get("is_mapped"):
        return math.inf  # A page fault waits for the end of an outage.
    if fault.kind == "outage" and call.start > fault.start:
        is_late = call.start > fault.start + REFUSAL_LIMIT_SECONDS
        return LATE_REFUSAL_LIMIT_SECONDS if is_late else REFUSAL_LIMIT_SECONDS
    # A call that never returned was ended by the first such fault, and says nothing about a later `fault`.
    is_excused = any(other.affects(call) and call.start <= other.end
                     and other.start <= min(call.end, fault.end) for other in client_faults)
    return math.inf if is_excused else FIRST_REFUSAL_LIMIT_SECONDS


def check_refusal_times(calls: list[Call], faults: list[Fault], asserts_latency: bool,
                        verdict: Verdict) -> None:
    """Judges every call that overlaps an interval in which its mount may lack a quorum."""
    client_faults = [fault for fault in faults if fault.kind in ("client", "freeze")]
    longest_wait = 0.0
    for fault in (fault for fault in faults if fault.kind in ("quorum", "partition", "outage", "mtu")):
        for call in calls:
            if not (call.start < fault.end and fault.start < call.end and fault.affects(call)):
                continue
            limit_seconds = get_refusal_limit(call, fault, client_faults)
            if limit_seconds == math.inf:
                continue
            wait = min(call.end, fault.end) - max(call.start, fault.start)
            longest_wait = max(longest_wait, wait)
            if asserts_latency:
                verdict.require(wait <= limit_seconds, "refusal_time", f"waited {wait:.1f} s", call)
    verdict.figures["max_refusal_ms"] = round(1000 * longest_wait)


def check_repeated_refusals(calls: list[Call], faults: list[Fault], verdict: Verdict) -> None:
    """Late in an outage, a call fails at once if its mount has just refused a call with the same path.

    The record does not name replica sets, but equal paths need the same one. Descriptors may not.
    """
    for fault in (fault for fault in faults if fault.kind == "outage"):
        late_calls = (call for call in calls if fault.start + REFUSAL_LIMIT_SECONDS < call.start < fault.end
                      and fault.affects(call) and "opened" not in call.arguments)
        for path_calls in group_by(late_calls, lambda call: (call.get_recorder_id(), call.path)).values():
            refusal_times = sorted(call.end for call in path_calls if call.error in ("EROFS", "EIO"))
            for call in path_calls:
                index = bisect_left(refusal_times, call.start)
                if index and call.start - refusal_times[index - 1] < REPEATED_CALL_INTERVAL_SECONDS:
                    wait = min(call.end, fault.end) - call.start
                    verdict.require(wait <= LATENCY_LIMIT_SECONDS, "repeated_refusal",
                                    f"waited {wait:.2f} s just after a refusal", call)
