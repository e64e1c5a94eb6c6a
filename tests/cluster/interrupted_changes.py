"""The part of a fixture that its clients leave unfinished: intents, receipts, orphans and file locks.

Each worker repeats one kind of change on its own directory of numbered names. Whichever step the shutdown
interrupts, the directory must show the state after a whole number of steps.
"""

import fcntl
import os
import threading
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager
from functools import partial
from pathlib import Path

from local_cluster import get_error_code, run_until_exit, wait_until

STEP_COUNT = 60
MIN_STEP_COUNT = 3
WORKERS_PER_KIND = 3
Listing = dict[str, str]


def read_listing(directory: Path) -> Listing:
    """Maps each name to the text of its file, or of the file "label" in its directory."""
    paths = {path.name: path / "label" if path.is_dir() else path for path in directory.iterdir()}
    return {name: path.read_text() if path.exists() else "" for name, path in paths.items()}


def list_numbered(first_index: int, has_text: bool) -> Listing:
    return {str(index): str(index) if has_text else "" for index in range(first_index, STEP_COUNT + 1)}


# By kind: the change of step `index` in a directory, and the listing after `count` steps.
KINDS: dict[str, tuple[Callable[[Path, int], None], Callable[[int], Listing]]] = {
    "replace": (lambda path, index: os.rename(path / str(index), path / str(index + 1)),
                lambda count: list_numbered(count, True) | {str(count): "0"}),
    "link": (lambda path, index: os.link(path / "0", path / str(index + 1)),
             lambda count: {str(index): "0" for index in range(count + 1)}),
    "unlink": (lambda path, index: os.unlink(path / str(index)), lambda count: list_numbered(count, True)),
    "rmdir": (lambda path, index: os.rmdir(path / str(index)), lambda count: list_numbered(count, False)),
    "move": (lambda path, index: os.rename(path / str(index), path / str(index + 1)),
             lambda count: list_numbered(count, False) | {str(count): "label"}),
}


def list_workers() -> list[tuple[str, str]]:
    """Returns the kind and the directory name of each worker."""
    return [(kind, f"{kind}-{index}") for kind in KINDS for index in range(WORKERS_PER_KIND)]


def write_initial_listing(kind: str, directory: Path) -> None:
    directory.mkdir()
    for name, text in KINDS[kind][1](0).items():
        if kind in ("rmdir", "move"):
            (directory / name).mkdir()
        if text:
            (directory / name / "label" if kind == "move" else directory / name).write_text(text)


@contextmanager
def start_interrupted_changes(roots: Sequence[Path]) -> Iterator[None]:
    """Enters while changes are in flight. `roots` is one new directory, as seen through several mounts."""
    roots[0].mkdir()
    for kind, name in list_workers():
        write_initial_listing(kind, roots[0] / name)
    step_counts = {name: 0 for _, name in list_workers()}

    def run_steps(kind: str, directory: Path, _: threading.Event) -> None:
        while step_counts[directory.name] < STEP_COUNT and not get_error_code(
                lambda: KINDS[kind][0](directory, step_counts[directory.name])):
            step_counts[directory.name] += 1

    with ExitStack() as stack:
        descriptors = {}
        for name in ("flock", "fcntl", "orphan", "predicted.tmp"):
            descriptors[name] = os.open(roots[0] / name, os.O_CREAT | os.O_RDWR)
            stack.callback(get_error_code, partial(os.close, descriptors[name]))
            os.write(descriptors[name], name.encode())
        fcntl.flock(descriptors["flock"], fcntl.LOCK_EX)
        fcntl.lockf(descriptors["fcntl"], fcntl.LOCK_SH, 2, 1)
        os.unlink(roots[0] / "orphan")
        with run_until_exit([partial(run_steps, kind, roots[index % len(roots)] / name)
                             for index, (kind, name) in enumerate(list_workers())]):
            wait_until(lambda: min(step_counts.values()) >= MIN_STEP_COUNT, "each worker has started",
                       interval_seconds=0.001)
            yield


def check_interrupted_changes(root: Path) -> None:
    file_names = ["flock", "fcntl", "predicted.tmp"]
    assert sorted(os.listdir(root)) == sorted(file_names + [name for _, name in list_workers()])
    for kind, name in list_workers():
        assert read_listing(root / name) in map(KINDS[kind][1], range(MIN_STEP_COUNT, STEP_COUNT + 1)), name
    for name in file_names:
        with open(root / name, "r+") as file:
            assert file.read() == name
            # Each call waits until the servers have evicted the stored holder.
            fcntl.flock(file, fcntl.LOCK_EX)
            fcntl.lockf(file, fcntl.LOCK_EX)
