"""Threads that repeat an operation while a fault is injected."""

import threading
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass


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
    stop_event = threading.Event()

    def repeat(operation: Callable[[], object]) -> None:
        operation()
        while not stop_event.is_set():
            operation()

    with ThreadPoolExecutor(len(operations)) as executor:
        futures = [executor.submit(repeat, operation) for operation in operations]
        try:
            yield
        finally:
            stop_event.set()
    for future in futures:
        future.result()
