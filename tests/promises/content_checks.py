"""Checks of shared files: overwrites and truncates of cells, and appends to logs."""

import itertools

from call_log import Call
from payload import HOLE
from recorded_mount import CELL_COUNT, get_cell_size
from register_check import Register, check_registers
from verdict import Verdict, group_by


def check_read_is_atomic(call: Call, ranges: dict[str, range], verdict: Verdict) -> None:
    """A read is torn if it shows each of two writes in a cell that the other one also covers."""
    cells = [(index, cell.partition("@")[0]) for index, cell in enumerate(call.result)]
    overwritten_pairs = {(token, other_token) for index, token in cells for _, other_token in cells
                         if token != other_token and index in ranges.get(other_token, ())}
    verdict.require(not any(pair[::-1] in overwritten_pairs for pair in overwritten_pairs),
                    "atomic_writes", "the read mixes two writes", call)


def check_cells(calls: list[Call], verdict: Verdict) -> None:
    """Each cell is a register. A cell past the end of the file counts as a hole."""
    cell_calls = (call for call in calls if call.path.endswith(".cells"))
    for path, path_calls in group_by(cell_calls, lambda call: call.path).items():
        registers = [Register(f"cell {index} of {path}", "files", HOLE, "no_unwritten_zeros")
                     for index in range(CELL_COUNT)]
        ranges = {}
        for call in path_calls:
            if call.operation == "write_cells":
                token, first_index = call.arguments["token"], call.arguments["first_index"]
                ranges[token] = range(first_index, first_index + call.arguments["count"])
                for index in ranges[token]:
                    registers[index].add_write(f"{token}@{index}", call)
            elif call.operation == "truncate":
                for register in registers[call.arguments["count"]:]:
                    register.add_write(HOLE, call)
        for call in path_calls:
            if call.operation == "read_cells" and not call.error:
                verdict.require(len(call.result) <= CELL_COUNT, "files", "the file is too long", call)
                check_read_is_atomic(call, ranges, verdict)
                for register, cell in zip(registers, itertools.chain(call.result, itertools.repeat(HOLE))):
                    register.add_read(cell, call)
            elif call.operation == "stat" and not call.error:
                for register in registers[call.result // get_cell_size(path):]:
                    register.add_read(HOLE, call)
        check_registers(registers, verdict)


def find_record_indexes(reads: list[Call], appends: dict[str, Call], verdict: Verdict) -> dict[str, int]:
    """All reads must agree on one index for each record, and on one record for each index."""
    indexes: dict[str, int] = {}
    tokens: dict[int, str] = {}
    for call in reads:
        for index, token in enumerate(call.result, call.arguments["first_index"]):
            append = appends.get(token)
            verdict.require(append and append.may_have_applied() and append.start <= call.deadline
                            and indexes.setdefault(token, index) == index
                            and tokens.setdefault(index, token) == token,
                            "appends", f"record {index}, {token}, is unwritten, repeated or changed", call)
    return indexes


def check_log(calls: list[Call], verdict: Verdict) -> None:
    """The length of the log, which each call reveals, must not decrease in real time."""
    appends = {call.arguments["token"]: call for call in calls if call.operation == "append"}
    reads = [call for call in calls if call.operation == "read_log" and not call.error]
    indexes = find_record_indexes(reads, appends, verdict)
    # Each call has a lower bound on the length after it, and an upper bound on the length before it.
    bounds: list[tuple[Call, float, float]] = []
    for call in reads:
        length = call.arguments["first_index"] + len(call.result)
        is_at_end = len(call.result) < call.arguments["limit"]
        bounds.append((call, length if call.result else 0, length if is_at_end else float("inf")))
    first_unseen_index = min(set(range(len(indexes) + 1)) - set(indexes.values()))
    for token, call in appends.items():
        if token in indexes:
            bounds.append((call, indexes[token] + 1, indexes[token]))
        elif not call.error:
            bounds.append((call, first_unseen_index + 1, float("inf")))
    finished_bounds = sorted(bounds, key=lambda bound: bound[0].deadline, reverse=True)
    longest_call, minimum_length = calls[0], 0.0
    for call, _, maximum_length in sorted(bounds, key=lambda bound: bound[0].start):
        while finished_bounds and finished_bounds[-1][0].deadline < call.start:
            finished_call, length_after, _ = finished_bounds.pop()
            if length_after > minimum_length:
                longest_call, minimum_length = finished_call, length_after
        verdict.require(minimum_length <= maximum_length, "appends",
                        f"the length went from {minimum_length} to {maximum_length}", longest_call, call)


def check_logs(calls: list[Call], verdict: Verdict) -> None:
    log_calls = (call for call in calls if call.operation in ("append", "read_log"))
    for path_calls in group_by(log_calls, lambda call: call.path).values():
        check_log(path_calls, verdict)
