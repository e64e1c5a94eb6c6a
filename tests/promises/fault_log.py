"""The intervals of the injected faults: one JSON line for each."""

import json
import os
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import asdict, dataclass, field
from pathlib import Path

from call_log import Call, get_time

# These intervals only state what `mendfs status` must report at least. They are in order of severity.
HEALTH_KINDS = ("degraded", "full", "unavailable")
FAULT_KINDS = ("server", "impairment", "link", "flap", "space", "mtu", "quorum", "outage", "partition",
               "client", "freeze", *HEALTH_KINDS)
# How long after a fault's end the clients may still be reconnecting.
RECOVERY_SECONDS = 2


@dataclass
class Fault:
    """docs/promise-check.md defines the kinds. `clients` holds recorder ids; empty means all."""

    kind: str
    start: float
    end: float
    clients: list[str] = field(default_factory=list)
    description: str = ""

    def overlaps(self, start: float, end: float) -> bool:
        return self.start <= end and start <= self.end + RECOVERY_SECONDS

    def affects(self, call: Call) -> bool:
        return not self.clients or call.get_recorder_id() in self.clients


def was_silent(call: Call, start: float, end: float, duration_seconds: float, faults: list[Fault]) -> bool:
    """Whether the call's mount was frozen, or cut off from a working quorum, that long in the interval."""
    return any(fault.kind in ("partition", "freeze") and fault.affects(call)
               and min(fault.end, end) - max(fault.start, start) >= duration_seconds for fault in faults)


class FaultLog:
    def __init__(self, path: Path) -> None:
        self._path = path
        path.touch()

    @contextmanager
    def log_fault(self, kind: str, description: str, clients: Sequence[str] = ()) -> Iterator[None]:
        start = get_time()
        if kind not in HEALTH_KINDS:
            print(f"{start:.3f} {description} (load average {os.getloadavg()[0]:.0f})", flush=True)
        try:
            yield
        finally:
            self.append_fault(Fault(kind, start, get_time(), list(clients), description))

    def append_fault(self, fault: Fault) -> None:
        with self._path.open("a") as file:
            print(json.dumps(asdict(fault)), file=file)


def load_faults(path: Path) -> list[Fault]:
    faults = [Fault(**json.loads(line)) for line in path.read_text().splitlines()]
    for fault in faults:
        if fault.kind not in FAULT_KINDS:
            raise ValueError(f"{path}: fault kind {fault.kind!r} is not one of {FAULT_KINDS}")
    return faults
