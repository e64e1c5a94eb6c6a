"""Threads that repeat an operation while a fault is injected."""

import threading
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from functools import partial

from local_cluster import run_until_exit


@dataclass
class Timings:
    operation_count: int = 0
    max_ms: float = 0

    @contextmanager
    def measure(self) -> Iterator[None]:
        start_time = time.monotonic()
        yield
        elapsed_ms = round(1000 * (time.monotonic() - start_time), 1)
        self.max_ms = max(self.max_ms, elapsed_ms)
        self.operation_count += 1


@contextmanager
def repeat_in_threads(operations: Sequence[Callable[[], object]]) -> Iterator[None]:
    """Each operation runs at least once. Its first exception ends its thread and is raised at the exit."""
    def repeat(operation: Callable[[], object], stop_event: threading.Event) -> None:
        operation()
        while not stop_event.is_set():
            operation()

    with run_until_exit([partial(repeat, operation) for operation in operations]):
        yield
