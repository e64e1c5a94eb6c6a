"""Linearizability of read/write registers, by the zone test of Gibbons and Korach.

A zone is a write and the reads of its value. Zone A precedes zone B if a call of A ends before a call of B
starts. A history with unique values is linearizable exactly if no two zones precede each other. A read of a
repeated value, such as ENOENT or a hole, needs one write that it can follow, and joins its zone if there is
no other. That part can miss a violation but never invents one.
"""

import bisect
import itertools
import math
from collections import defaultdict
from collections.abc import Hashable, Iterable
from dataclasses import dataclass

from call_log import Call
from verdict import Verdict


@dataclass(slots=True, eq=False)
class Zone:
    write: Call
    last_started: Call
    first_ended: Call


class Register:
    def __init__(self, name: str, promise: str, initial_value: Hashable,
                 initial_value_promise: str | None = None) -> None:
        """A wrong read of `initial_value` violates `initial_value_promise`, if that is given."""
        self._name = name
        self._promise = promise
        self._value_promises = {initial_value: initial_value_promise or promise}
        self._zones: dict[Hashable, list[Zone]] = defaultdict(list)
        self._reads: list[tuple[Hashable, Call]] = []
        self.add_write(initial_value, Call("", "initial state", name, -2, end=-1, error="", deadline=-1))

    def add_write(self, value: Hashable, call: Call) -> None:
        """Requires calls in order of start time. Ignores a call that was refused."""
        if call.may_have_applied():
            self._zones[value].append(Zone(call, call, call))

    def add_read(self, value: Hashable, call: Call) -> None:
        self._reads.append((value, call))

    def attribute_reads(self, verdict: Verdict) -> None:
        """Adds each read to its zone, and lowers the deadline of the write, which all registers share."""
        repeated_reads = []
        for value, call in self._reads:
            zones = self._zones.get(value, [])
            if len(zones) > 1:
                repeated_reads.append((value, call))
            elif verdict.require(zones and zones[0].write.start <= call.deadline, self._promise,
                                 f"{self._name}: {value!r} was not yet written, or its write was refused",
                                 call):
                join_zone(zones[0], call)
        if repeated_reads:
            self._attribute_repeated_reads(repeated_reads, verdict)

    def _attribute_repeated_reads(self, reads: list[tuple[Hashable, Call]], verdict: Verdict) -> None:
        index = ZoneIndex(itertools.chain(*self._zones.values()))
        for value, call in reads:
            zones = self._zones[value]
            count = bisect.bisect_right(zones, call.deadline, key=lambda zone: zone.write.start)
            candidates = (zone for zone in reversed(zones[:count]) if not index.find_conflict(zone, call))
            matches = list(itertools.islice(candidates, 2))
            verdict.require(matches, self._value_promises.get(value, self._promise),
                            f"{self._name}: every write of {value!r} was overwritten or is later", call)
            if len(matches) == 1:
                join_zone(matches[0], call)

    def check_order(self, verdict: Verdict) -> None:
        index = ZoneIndex(itertools.chain(*self._zones.values()))
        for value, zones in self._zones.items():
            for zone in zones:
                if zone.last_started is not zone.write and (other := index.find_conflict(zone, zone.write)):
                    verdict.require(False, self._value_promises.get(value, self._promise),
                                    f"{self._name}: {value!r} was read after it had been overwritten",
                                    zone.write, other.write, other.first_ended, zone.last_started)


def join_zone(zone: Zone, read: Call) -> None:
    if read.start > zone.last_started.start:
        zone.last_started = read
    if read.deadline < zone.write.deadline:
        zone.first_ended = read
        zone.write.deadline = read.deadline


class ZoneIndex:
    """For each prefix of the zones in order of deadline, the two with the latest start of a call."""

    def __init__(self, zones: Iterable[Zone]) -> None:
        ordered_zones = sorted(zones, key=lambda zone: zone.write.deadline)
        self._deadlines = [zone.write.deadline for zone in ordered_zones]
        self._latest_zones: list[list[Zone]] = [[]]
        for zone in ordered_zones:
            candidates = sorted([*self._latest_zones[-1], zone], key=lambda zone: zone.last_started.start)
            self._latest_zones.append(candidates[-2:])

    def find_conflict(self, zone: Zone, call: Call) -> Zone | None:
        """Returns a zone that both precedes and follows `zone` extended by `call`."""
        deadline = min(zone.write.deadline, call.deadline)
        if deadline == math.inf:
            return None
        count = bisect.bisect_left(self._deadlines, max(zone.last_started.start, call.start))
        return next((other for other in self._latest_zones[count]
                     if other is not zone and deadline < other.last_started.start), None)


def check_registers(registers: Iterable[Register], verdict: Verdict) -> None:
    """A call that writes several registers must take effect in all of them by the time one shows it."""
    register_list = list(registers)
    for register in register_list:
        register.attribute_reads(verdict)
    for register in register_list:
        register.check_order(verdict)
