"""The record of one client: a header line, then one JSON line before each call and one after it."""

import errno
import json
import math
import os
import time
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, TypeVar

FORMAT_VERSION = 1
READ_BACK_CLIENT = "read-back"
HOLDER_SUFFIX = "-holder"
SUMMARY_SUFFIX = "-summary"
FEATURE_SUFFIX = "-feature"
DISCONNECTION_ERRORS = {"ENOTCONN", "ECONNABORTED"}
UNKNOWN_OUTCOME_ERRORS = {"EIO", "UNFINISHED"} | DISCONNECTION_ERRORS
UNAVAILABILITY_ERRORS = {"EROFS", "EBUSY"} | UNKNOWN_OUTCOME_ERRORS
# The maximum discards samples in which the process was preempted between the two clock reads.
WALL_CLOCK_OFFSET_SECONDS = max(time.time() - time.monotonic() for _ in range(100))

Result = TypeVar("Result")


def get_time() -> float:
    """Returns Unix seconds that ignore any jump of the wall clock after the process has started."""
    return time.monotonic() + WALL_CLOCK_OFFSET_SECONDS


@dataclass(slots=True, eq=False)
class Call:
    """Times are Unix seconds. `deadline` is the latest time, on any client's clock, of the call's effect."""

    client: str
    operation: str
    path: str
    start: float
    arguments: dict[str, Any] = field(default_factory=dict)
    end: float = math.inf
    error: str = "UNFINISHED"
    result: Any = None
    deadline: float = math.inf

    def finish(self, end: float, error: str, result: Any, clock_offset: float = 0) -> None:
        self.end, self.error, self.result = end, error, result
        self.deadline = math.inf if error in UNKNOWN_OUTCOME_ERRORS else end + clock_offset

    def get_recorder_id(self) -> str:
        return self.client.rpartition("-")[0]

    def may_have_applied(self) -> bool:
        return not self.error or self.error in UNKNOWN_OUTCOME_ERRORS

    def __str__(self) -> str:
        return (f"{self.client} {self.operation}({self.path}, {self.arguments}) "
                f"[{self.start:.6f}, {self.end:.6f}] = {self.error or str(self.result)[:200]}")


class CallLog:
    """Writes without buffering, so that a killed client leaves its last call as UNFINISHED."""

    def __init__(self, directory: Path, client: str) -> None:
        self._file = (directory / f"{client}.calls").open("xb", buffering=0)
        self._write_line({"version": FORMAT_VERSION, "client": client})

    def _write_line(self, value: object) -> None:
        self._file.write(json.dumps(value, separators=(",", ":")).encode() + b"\n")

    def record_call(self, operation: str, path: str, function: Callable[[], Result],
                    **arguments: object) -> Result:
        """Logs and returns the result of `function`, or logs and raises its OSError."""
        self._write_line([operation, path, get_time(), arguments])
        start = get_time()
        try:
            result = function()
        except OSError as error:
            self._write_line([start, get_time(), errno.errorcode[error.errno], None])
            raise
        self._write_line([start, get_time(), "", result])
        return result


def load_calls(paths: Iterable[os.PathLike[str]], clock_offset: float) -> list[Call]:
    """Merges records by start time. `clock_offset` bounds the difference between any two clients' clocks."""
    calls = []
    for path in paths:
        with open(path) as file:
            lines = (json.loads(line) for line in file if line.endswith("\n"))
            header: dict[str, Any] = next(lines, {})
            if header.get("version") != FORMAT_VERSION:
                raise ValueError(f"{path} is not a record of version {FORMAT_VERSION}")
            for request in lines:
                call = Call(header["client"], *request)
                if response := next(lines, None):
                    call.start, end, error, result = response
                    call.finish(end, error, result, clock_offset)
                calls.append(call)
    return sorted(calls, key=lambda call: call.start)
