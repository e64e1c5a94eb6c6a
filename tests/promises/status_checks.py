"""Records the verdicts of `mendfs status`, and checks them against the faults that it must see."""

import json
import subprocess
import time
from collections.abc import Sequence
from pathlib import Path

from call_log import Call, CallLog
from fault_log import HEALTH_KINDS, Fault
from verdict import Verdict

HEALTH_ORDER = ("healthy", *HEALTH_KINDS)
POLL_PAUSE_SECONDS = 0.5
STATUS_TIMEOUT_SECONDS = 60


def record_status(log: CallLog, command: Sequence[str]) -> str:
    """Runs `command`, which is `mendfs status --json`. Returns the health, or what was printed instead."""
    def get_health() -> str:
        result = subprocess.run(command, capture_output=True, text=True, timeout=STATUS_TIMEOUT_SECONDS)
        return str(json.loads(result.stdout)["health"]) if result.stdout else result.stderr

    return log.record_call("status", "", get_health)


def poll_status(record_directory: Path, command: Sequence[str], duration_seconds: float) -> None:
    log = CallLog(record_directory, "status-0")
    deadline = time.monotonic() + duration_seconds
    while time.monotonic() < deadline and not (record_directory / "stop").exists():
        record_status(log, command)
        time.sleep(POLL_PAUSE_SECONDS)


def measure_health(calls: list[Call]) -> dict[str, float]:
    """Returns the seconds in each health. A verdict counts from the start of its call to that of the next."""
    seconds = dict.fromkeys(HEALTH_ORDER, 0.0)
    for call, next_call in zip(calls, calls[1:]):
        if call.result in seconds:
            seconds[call.result] += next_call.start - call.start
    return {health: round(duration, 1) for health, duration in seconds.items()}


def check_status(calls: list[Call], faults: list[Fault], asserts_latency: bool, verdict: Verdict) -> None:
    """A slow machine can cause a false alarm, so those are checked only with the time limits."""
    for call in (call for call in calls if not call.error):
        for fault in faults:
            if fault.kind in HEALTH_KINDS and fault.start < call.start and call.end < fault.end:
                verdict.require(call.result in HEALTH_ORDER[HEALTH_ORDER.index(fault.kind):], "status",
                                f"the cluster was {fault.kind}: {fault.description}", call)
        if asserts_latency and not any(fault.overlaps(call.start, call.end) for fault in faults):
            verdict.require(call.result in ("healthy", "degraded"), "status", "there was no fault", call)
