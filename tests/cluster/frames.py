"""A publish workload that remembers every acknowledged frame, so that a test can verify them later."""

import random
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from pathlib import Path

from local_cluster import run_until_exit, wait_until


def generate_content(name: str) -> bytes:
    """Derives the size and the bytes from the name. About one frame in 50 spans several blobs."""
    generator = random.Random(name)
    return generator.randbytes(generator.randint(1, 3 << 20 if generator.random() < 0.02 else 16 << 10))


def publish_frame(mount: Path, name: str, record_create: Callable[[str], None] = lambda _: None,
                  record_close: Callable[[str], None] = lambda _: None) -> None:
    temporary_path = mount / f"{name}.tmp"
    with temporary_path.open("wb") as file:
        record_create(temporary_path.name)
        file.write(generate_content(name))
    record_close(name)
    temporary_path.rename(mount / name)


def publish_frames(mount: Path, prefix: str, count: int) -> list[str]:
    names = [f"{prefix}{index}.exr" for index in range(count)]
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(lambda name: publish_frame(mount, name), names))
    return names


def find_damaged_frames(mount: Path, names: list[str]) -> list[str]:
    """Returns the names with wrong content or a remaining temporary name. A missing frame raises an error."""
    def is_intact(name: str) -> bool:
        return (mount / name).read_bytes() == generate_content(name) and not (mount / f"{name}.tmp").exists()

    with ThreadPoolExecutor(8) as executor:
        return [name for name, intact in zip(names, executor.map(is_intact, names)) if not intact]


class PublishLoad:
    """Publishes unique frames from several threads. A thread ends at its first error."""

    def __init__(self) -> None:
        self.acknowledged_names: list[str] = []
        self.unacknowledged_creates: set[str] = set()
        self.unacknowledged_renames: set[str] = set()  # The destination names.
        self.errors: list[OSError] = []

    @contextmanager
    def run_threads(self, mounts: list[Path], prefix: str, thread_count: int = 8) -> Iterator[None]:
        with run_until_exit([partial(self._publish_until, mounts[index % len(mounts)], f"{prefix}{index}")
                             for index in range(thread_count)]):
            yield

    def wait_for_frames(self, count: int) -> None:
        """Waits for count more acknowledgments. Raises the first error, if there is one."""
        expected_count = len(self.acknowledged_names) + count
        wait_until(lambda: self.errors or len(self.acknowledged_names) >= expected_count, f"{count} frames")
        if self.errors:
            raise self.errors[0]

    def _publish_until(self, mount: Path, prefix: str, stop_event: threading.Event) -> None:
        sequence = 0
        while not stop_event.is_set():
            sequence += 1
            name = f"{prefix}-{sequence}.exr"
            self.unacknowledged_creates.add(f"{name}.tmp")
            try:
                publish_frame(mount, name, self.unacknowledged_creates.discard,
                              self.unacknowledged_renames.add)
            except OSError as error:
                self.errors.append(error)
                return
            self.unacknowledged_renames.remove(name)
            self.acknowledged_names.append(name)
