"""Collects, for each promise, how many observations were checked and which ones violate it."""

from collections import Counter, defaultdict
from collections.abc import Callable, Hashable, Iterable
from typing import TypeVar

from call_log import READ_BACK_CLIENT, Call

Item = TypeVar("Item")
Key = TypeVar("Key", bound=Hashable)


def group_by(items: Iterable[Item], get_key: Callable[[Item], Key]) -> dict[Key, list[Item]]:
    groups = defaultdict(list)
    for item in items:
        groups[get_key(item)].append(item)
    return groups


class Verdict:
    def __init__(self) -> None:
        self.check_counts: Counter[str] = Counter()
        self.violations: dict[str, list[str]] = defaultdict(list)
        self.figures: dict[str, object] = {}

    def require(self, condition: object, promise: str, description: str, *calls: Call) -> bool:
        """Counts one check. What the final read of the tree observes counts as durability."""
        if any(call.client == READ_BACK_CLIENT for call in calls):
            promise = "durability"
        self.check_counts[promise] += 1
        if not condition:
            self.violations[promise].append("\n    ".join([description, *map(str, calls)]))
        return bool(condition)
