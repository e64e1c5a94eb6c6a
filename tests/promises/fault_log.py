"""The intervals of the injected faults: one JSON line for each."""

import json
from dataclasses import dataclass, field
from pathlib import Path

from call_log import Call

FAULT_KINDS = ("server", "quorum", "outage", "partition", "client", "freeze")
# How long after a fault's end the clients may still be reconnecting.
RECOVERY_SECONDS = 2


@dataclass
class Fault:
    """docs/verification.md defines the kinds. `clients` holds recorder ids; empty means all."""

    kind: str
    start: float
    end: float
    clients: list[str] = field(default_factory=list)
    description: str = ""

    def overlaps(self, start: float, end: float) -> bool:
        return self.start <= end and start <= self.end + RECOVERY_SECONDS

    def affects(self, call: Call) -> bool:
        return not self.clients or call.get_recorder_id() in self.clients


def load_faults(path: Path) -> list[Fault]:
    faults = [Fault(**json.loads(line)) for line in path.read_text().splitlines()]
    for fault in faults:
        if fault.kind not in FAULT_KINDS:
            raise ValueError(f"{path}: fault kind {fault.kind!r} is not one of {FAULT_KINDS}")
    return faults
