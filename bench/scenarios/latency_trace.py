"""Merges the slow calls of the clients, the long turns of the servers and the stalls of the host by time."""

import re
from collections import defaultdict
from collections.abc import Mapping
from datetime import datetime

from host_probe import format_time

# The name of each figure, and the log line whose largest number it is.
MAXIMUM_PATTERNS = {"host_stall_ms": r"host stall: .* took (\d+) ms",
                    "disk_stall_ms": r"disk stall: .* took (\d+) ms",
                    "turn_ms": r"long turn: the event loop took (\d+) ms",
                    "turn_processor_ms": r"long turn: .* with (\d+) ms of processor time"}
LOOP_PATTERN = r"loop of server-(\d+): in (\d+) ms it ran for (\d+) ms and waited ([\d.]+) ms"


def merge_logs(text_by_name: Mapping[str, str], start_unix_seconds: float) -> list[str]:
    """Returns the lines from the given time on, each with the name of its log after its time."""
    start = format_time(start_unix_seconds)
    return sorted(f"{line[:len(start)]} {name}{line[len(start):]}" for name, text in text_by_name.items()
                  for line in text.splitlines() if line.startswith("[") and line >= start)


def find_maximums(lines: list[str]) -> dict[str, int]:
    """A figure is 0 if no event was long enough to be logged, which is 20 ms."""
    text = "\n".join(lines)
    return {name: max(map(int, re.findall(pattern, text)), default=0)
            for name, pattern in MAXIMUM_PATTERNS.items()}


def compute_loop_shares(lines: list[str]) -> dict[str, list[float]]:
    """Returns, by server, the shares of the time in which its event loop ran and waited for a processor."""
    samples: defaultdict[int, list[list[float]]] = defaultdict(list)
    for server_index, *durations_ms in re.findall(LOOP_PATTERN, "\n".join(lines)):
        samples[int(server_index)].append([float(duration_ms) for duration_ms in durations_ms])
    totals = [[sum(column) for column in zip(*samples[index])] for index in sorted(samples)]
    return {"loop_busy_percent": [round(100 * running / elapsed) for elapsed, running, _ in totals],
            "loop_wait_percent": [round(100 * waiting / elapsed, 1) for elapsed, _, waiting in totals]}


def list_lease_waits(lines: list[str]) -> list[tuple[float, float]]:
    """Returns the Unix times at which each logged wait of a server for a client's lease began and ended."""
    matches = re.findall(r"^\[(.*?)\] .* lease wait: .* waited (\d+) ms", "\n".join(lines), re.MULTILINE)
    waits = [(datetime.fromisoformat(end).timestamp(), int(wait_ms) / 1000) for end, wait_ms in matches]
    return [(end - seconds, end) for end, seconds in waits]


def select_slowest_call(lines: list[str], context_line_count: int = 12) -> list[str]:
    """Returns the trace of the slowest call, and the lines around it that are not those of other calls."""
    call_ms = {line: float(match[1]) for line in lines
               if (match := re.search(r"slow call: .*? took ([\d.]+) ms", line))}
    if not call_ms:
        return []
    slowest_call = max(call_ms, key=call_ms.__getitem__)
    lines = [line for line in lines if line == slowest_call or line not in call_ms]
    index = lines.index(slowest_call)
    return lines[max(0, index - context_line_count):index + context_line_count // 3]
