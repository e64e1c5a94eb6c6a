"""Runs every check on a merged record, and prints the result."""

import json
from collections import Counter

from availability_checks import (check_errors, check_outages, check_progress, check_refusal_times,
                                 check_repeated_refusals)
from call_log import HOLDER_SUFFIX, Call
from content_checks import check_cells, check_logs
from fault_log import HEALTH_KINDS, Fault
from latency_checks import check_latencies
from lock_checks import check_locks
from namespace_checks import check_frame_names, check_listings, check_modes, check_toggles
from outage_wait_checks import check_resumption
from stall_checks import check_stalls
from status_checks import check_status, measure_health
from summary_checks import check_summaries
from verdict import Verdict

PRINTED_VIOLATION_LIMIT = 4
# A run that gives one of these checks nothing to examine proves nothing about it, and fails.
REQUIRED_PROMISES = ["durability", "names", "rename_sources", "whole_frames", "open_files", "exclusive_names",
                     "directory_moves", "directory_modes", "listings", "files", "atomic_writes",
                     "no_unwritten_zeros", "appends", "lock_exclusion", "held_locks", "link_counts",
                     "directory_times"]


def check_record(calls: list[Call], faults: list[Fault] | None, asserts_latency: bool,
                 verdict: Verdict | None = None, outage_timeout: float = 0) -> Verdict:
    """Requires `calls` in order of start time, and lowers their deadlines. Adds to `verdict`, if given."""
    verdict = verdict or Verdict()
    status_calls = [call for call in calls if call.operation == "status"]
    verdict.figures["health_seconds"] = measure_health(status_calls)
    if faults is not None:
        check_status(status_calls, faults, asserts_latency, verdict)
        faults = [fault for fault in faults if fault.kind not in HEALTH_KINDS]
    calls = [call for call in calls if call.operation != "status"]
    for check in [check_frame_names, check_toggles, check_modes, check_listings, check_cells, check_logs]:
        check(calls, verdict)
    check_summaries(calls, faults, asserts_latency, verdict)
    check_errors(calls, faults, check_locks(calls, faults, asserts_latency, verdict), outage_timeout, verdict)
    if faults is not None:
        check_outages(calls, faults, verdict)
        if outage_timeout:
            check_resumption(calls, faults, asserts_latency, verdict)
        else:
            check_refusal_times(calls, faults, asserts_latency, verdict)
            if asserts_latency:
                check_repeated_refusals(calls, faults, verdict)
        check_progress(calls, faults, verdict)
        # A holder's request may wait a second for another holder's close, which is no effect of a fault.
        workload_calls = [call for call in calls if not call.client.endswith(HOLDER_SUFFIX)]
        check_latencies(workload_calls, faults, asserts_latency, verdict)
        check_stalls([call for call in calls if call.operation != "lock"], faults, asserts_latency, verdict)
        verdict.figures["faults"] = Counter(fault.kind for fault in faults)
    verdict.figures["calls"] = len(calls)
    verdict.figures["errors"] = Counter(call.error for call in calls if call.error)
    return verdict


def report_verdict(verdict: Verdict) -> int:
    """Prints the first violations and a last line of JSON. Returns the exit status."""
    for promise in REQUIRED_PROMISES:
        if not verdict.check_counts[promise]:
            verdict.require(False, "coverage", f"the record has no observation for {promise}")
    for promise, violations in verdict.violations.items():
        for violation in violations[:PRINTED_VIOLATION_LIMIT]:
            print(f"VIOLATION of {promise}: {violation}")
    violation_counts = {promise: len(violations) for promise, violations in verdict.violations.items()}
    print(json.dumps({"passed": not violation_counts, "violations": violation_counts, **verdict.figures,
                      "checks": verdict.check_counts}, separators=(",", ":")))
    return 1 if violation_counts else 0
