"""Runs recorders as processes of their own, so that the fault driver holds no descriptor of a mount."""

import subprocess
import sys
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

RECORDER_EXIT_TIMEOUT_SECONDS = 60


def make_recorder_command(verb: str, record_directory: Path, *arguments: object) -> list[str]:
    return [sys.executable, str(Path(__file__).with_name("check_promises.py")), verb,
            f"--records={record_directory}", *map(str, arguments)]


@contextmanager
def run_recorders(commands: Sequence[list[str]], record_directory: Path) -> Iterator[None]:
    recorders = [subprocess.Popen(command) for command in commands]
    try:
        yield
    finally:
        (record_directory / "stop").touch()
        for recorder in recorders:
            if recorder.wait(RECORDER_EXIT_TIMEOUT_SECONDS) != 0:
                raise RuntimeError(f"{recorder.args!r} exited with {recorder.returncode}")
