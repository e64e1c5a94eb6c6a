"""Each check accepts a valid record, and rejects the same record with one result or time changed."""

import itertools
import math
import random
import time

import pytest

from call_log import READ_BACK_CLIENT, Call, CallLog, load_calls
from fault_log import Fault
from payload import HOLE, INVALID_PREFIX, decode_cells, decode_payload, encode_payload
from record_check import check_record, report_verdict
from register_check import Register, check_registers
from toggle_check import ToggleStep, find_impossible_steps
from verdict import Verdict

HOT = "shots/0/hot.exr"
FIRST, SECOND = "shots/0/first", "shots/0/second"
CELLS, LOG, TOGGLE = "shots/0/0.cells", "shots/0/shared.log", "shots/0/file.toggle"


def make_call(start, operation, path, result=None, error="", client="node-0", duration=0.01, **arguments):
    call = Call(client, operation, path, start, arguments)
    call.finish(start + duration, error, result)
    return call


def publish_frame(start, source, size, error="", duration=0.01):
    return [make_call(start, "create", source, token=source),
            make_call(start + 0.1, "write_frame", source, token=source, is_last=True),
            make_call(start + 0.2, "rename", source, error=error, duration=duration, destination=HOT,
                      size=size)]


def read_frame(start, token, client="node-1"):
    return [make_call(start, "open", HOT, client=client),
            make_call(start + 0.1, "read_frame", HOT, token, client=client, opened=start)]


def write_cells(start, token, error="", duration=0.01):
    return make_call(start, "write_cells", CELLS, error=error, duration=duration, token=token, first_index=0,
                     count=2)


def read_cells(start, *cells):
    return make_call(start, "read_cells", CELLS, list(cells))


def read_log(start, *tokens, client="node-1"):
    return make_call(start, "read_log", LOG, list(tokens), client=client, first_index=0, limit=9)


def publish_twice(**second_rename):
    return publish_frame(1, FIRST, 10) + publish_frame(2, SECOND, 20, **second_rename)


def append_twice(error=""):
    return [make_call(1, "append", LOG, token="a"), make_call(2, "append", LOG, error=error, token="b")]


def find_violations(calls, faults=()):
    return set(check_record(sorted(calls, key=lambda call: call.start), list(faults), True).violations)


# Each case is the violated promise, a function that builds the record, its valid and its invalid argument.
RECORD_CASES = {
    "old frame": ("names", lambda token: publish_twice() + read_frame(3, token), SECOND, FIRST),
    "old size": ("names", lambda size: publish_twice() + [make_call(3, "stat", HOT, size)], 20, 10),
    "unwritten size": ("names", lambda size: publish_twice() + [make_call(3, "stat", HOT, size)], 20, 0),
    "ENOENT in a race": ("names", lambda start: publish_twice(duration=5)
                         + [make_call(start, "open", HOT, error="ENOENT")], 1, 3),
    "refused rename applied": ("names", lambda error: publish_twice(error=error) + read_frame(3, SECOND),
                               "", "EROFS"),
    "winner changes back": ("names", lambda token: publish_twice(duration=9) + read_frame(3, SECOND)
                            + read_frame(4, token), SECOND, FIRST),
    "unlinked name returns": ("names", lambda start: publish_frame(1, FIRST, 10)
                              + [make_call(3, "unlink", HOT), make_call(start, "stat", HOT, 10)], 2, 4),
    "source gone before commit": ("names", lambda start: publish_twice(duration=9) + read_frame(4, FIRST)
                                  + [make_call(start, "stat", SECOND, error="ENOENT")], 5, 3),
    "source outlives commit": ("rename_sources", lambda start: publish_twice(duration=9)
                               + read_frame(4, SECOND) + [make_call(start, "stat", SECOND, 20)], 3, 5),
    "losing source remains": ("rename_sources", lambda error: publish_twice()
                              + [make_call(3, "stat", FIRST, 10, error)], "ENOENT", ""),
    "ESTALE by name": ("error_codes", lambda error: [make_call(1, "open", HOT, error=error)],
                       "ENOENT", "ESTALE"),
    "damaged frame": ("whole_frames", lambda token: publish_twice() + read_frame(3, token),
                      SECOND, INVALID_PREFIX),
    "empty frame": ("whole_frames", lambda token: publish_twice() + read_frame(3, token), SECOND, ""),
    "descriptor follows the name": ("open_files", lambda token: publish_twice() + read_frame(1.5, FIRST)
                                    + [make_call(3, "read_frame", HOT, token, client="node-1", opened=1.5)],
                                    FIRST, SECOND),
    "lost rename": ("durability", lambda token: publish_twice() + read_frame(3, token, READ_BACK_CLIENT),
                    SECOND, FIRST),
    "lost name": ("durability", lambda names: publish_twice()
                  + [make_call(3, "list", "shots/0", names, client=READ_BACK_CLIENT)], ["hot.exr"], []),
    "lost append": ("durability", lambda tokens: append_twice()
                    + [read_log(3, *tokens, client=READ_BACK_CLIENT)], "ab", "a"),
    "incomplete listing": ("listings", lambda names: publish_twice(duration=9)
                           + [make_call(3, "list", "shots/0", names)], ["hot.exr", "second"], ["second"]),
    "duplicate in a listing": ("listings", lambda count: publish_twice()
                               + [make_call(3, "list", "shots/0", ["hot.exr"] * count)], 1, 2),
    "removed name in a listing": ("listings", lambda start: publish_frame(1, FIRST, 10, duration=1)
                                  + [make_call(start, "list", "shots/0", ["hot.exr", "first"])], 2, 3),
    "old cells": ("files", lambda token: [write_cells(1, "a"), write_cells(2, "b"),
                                          read_cells(3, f"{token}@0", f"{token}@1")], "b", "a"),
    "truncated cell returns": ("files", lambda count: [write_cells(1, "a"), read_cells(3, "a@0", "a@1"),
                                                       make_call(2, "truncate", CELLS, count=count)], 2, 1),
    "unwritten zeros": ("no_unwritten_zeros", lambda start: [write_cells(2, "a"),
                                                             read_cells(start, HOLE, HOLE)], 1, 3),
    "zeros of an old truncate": ("no_unwritten_zeros", lambda start: [
        make_call(start, "truncate", CELLS, count=1), write_cells(2, "a"), read_cells(4, "a@0", HOLE)], 3, 1),
    "old file size": ("no_unwritten_zeros", lambda size: [write_cells(1, "a"),
                                                          make_call(2, "stat", CELLS, size)], 1400, 700),
    "torn read": ("atomic_writes", lambda cell: [write_cells(1, "a", duration=9), read_cells(3, "a@0", cell),
                                                 write_cells(2, "b", duration=9)], "a@1", "b@1"),
    "reordered appends": ("appends", lambda tokens: append_twice() + [read_log(3, *tokens)], "ab", "ba"),
    "repeated append": ("appends", lambda tokens: append_twice() + [read_log(3, *tokens)], "ab", "abb"),
    "hole in a log": ("appends", lambda token: append_twice() + [read_log(3, "a", token)], "b", HOLE),
    "refused append applied": ("appends", lambda error: append_twice(error) + [read_log(3, "a", "b")],
                               "", "EROFS"),
    "two exclusive creates": ("exclusive_names", lambda error: [
        make_call(start, "create", TOGGLE, error=error * (start - 1)) for start in (1, 2)], "EEXIST", ""),
    "two claims of one source": ("exclusive_names", lambda error: [
        make_call(1, "create", TOGGLE), make_call(2, "rename", TOGGLE, destination="shots/0/a.shared"),
        make_call(2, "rename", TOGGLE, error=error, destination="shots/0/b.shared")], "ENOENT", ""),
    "identical renames": ("exclusive_names", lambda error: [make_call(1, "create", TOGGLE)] + [
        make_call(2, "rename", TOGGLE, error=each, destination="shots/0/a.shared") for each in ("", error)],
        "ENOENT", ""),
    "repeated rename": ("exclusive_names", lambda error: [
        make_call(1, "create", TOGGLE), make_call(2, "rename", TOGGLE, destination="shots/0/a.shared"),
        make_call(3, "rename", TOGGLE, error=error, destination="shots/0/a.shared")], "ENOENT", ""),
    "old directory name": ("directory_moves", lambda path: [
        make_call(1, "rename", "moved/0.a", destination="moved/0.b"), make_call(2, "stat", path, 0)],
        "moved/0.b/anchor", "moved/0.a/anchor"),
    "old mode": ("directory_modes", lambda mode: [make_call(1, "chmod", "modes/0", mode=0o700),
                                                  make_call(2, "get_mode", "modes/0", mode)], 0o700, 0o755),
    "old permission": ("directory_modes", lambda error: [make_call(1, "chmod", "modes/0", mode=0o700),
                                                         make_call(2, "search", "modes/0", error=error)],
                       "EACCES", ""),
}


@pytest.mark.parametrize("promise, build_record, valid, invalid", RECORD_CASES.values(), ids=RECORD_CASES)
def test_doctored_record_is_rejected(promise, build_record, valid, invalid):
    assert find_violations(build_record(valid)) == set()
    assert promise in find_violations(build_record(invalid))


def test_eio_may_apply_later_or_never_but_is_not_undone():
    def check_reads(*tokens):
        reads = [read_cells(3 + index, f"{token}@0", f"{token}@1") for index, token in enumerate(tokens)]
        return find_violations([write_cells(1, "a"), write_cells(2, "b", "EIO"), *reads],
                               [Fault("quorum", 0, 2)])

    assert check_reads("a", "a") == check_reads("a", "b") == set()
    assert check_reads("b", "a") == {"files"}


def test_empty_record_fails():
    assert report_verdict(check_record([], None, False)) == 1


def test_payload_detects_damage():
    data = encode_payload("token", 100)
    assert decode_cells(data + bytes(100), 100) == ["token", HOLE]
    for damaged_data in [data[:-1], data + b"x", data[:50] + bytes(50), bytes(100)]:
        assert decode_payload(damaged_data).startswith(INVALID_PREFIX)


def test_clock_offset_makes_close_calls_concurrent(tmp_path):
    CallLog(tmp_path, "a-0").record_call("chmod", "modes/0", lambda: None, mode=0o700)
    CallLog(tmp_path, "b-0").record_call("get_mode", "modes/0", lambda: 0o755)
    assert find_violations(load_calls(tmp_path.iterdir(), 0)) == {"directory_modes"}
    assert find_violations(load_calls(tmp_path.iterdir(), 3600)) == set()


def test_jump_of_the_wall_clock_does_not_reorder_calls(tmp_path, monkeypatch):
    log = CallLog(tmp_path, "a-0")
    log.record_call("chmod", "modes/0", lambda: None, mode=0o700)
    monkeypatch.setattr(time, "time", lambda: 0.0)
    log.record_call("get_mode", "modes/0", lambda: 0o700)
    assert [call.operation for call in load_calls(tmp_path.iterdir(), 0)] == ["chmod", "get_mode"]


def test_call_of_a_killed_recorder_has_an_unknown_outcome(tmp_path):
    with pytest.raises(SystemExit):
        CallLog(tmp_path, "a-0").record_call("unlink", HOT, exit)
    [call] = load_calls(tmp_path.iterdir(), 0)
    assert call.may_have_applied() and call.deadline == math.inf


def search_orders(calls, state, apply_call):
    """The reference: tries every order. `apply_call` returns the next state, or None if the call is wrong."""
    deadline = min((call.deadline for call in calls), default=math.inf)
    return deadline == math.inf or any(
        call.start <= deadline and (next_state := apply_call(state, call)) is not None
        and search_orders([other for other in calls if other is not call], next_state, apply_call)
        for call in calls)


def generate_calls(generator, choose_value):
    calls = []
    for index, start in enumerate(sorted(generator.uniform(0, 5) for _ in range(7))):
        operation = generator.choice(["read", "write"])
        error = "EIO" if operation == "write" and generator.random() < 0.2 else ""
        calls.append(make_call(start, operation, "", choose_value(index, operation), error,
                               duration=generator.uniform(0, 4)))
    return calls


def test_toggle_check_agrees_with_exhaustive_search():
    generator, outcomes = random.Random(1), set()
    for _ in range(5000):
        calls = generate_calls(generator, lambda *_: generator.random() < 0.5)
        is_valid = search_orders(calls, False, lambda state, call: (
            state != (call.operation == "write") if state == call.result else None))
        steps = [ToggleStep(call, call.result, call.operation == "write", call.deadline) for call in calls]
        assert is_valid == (not find_impossible_steps(steps)), list(map(str, calls))
        outcomes.add(is_valid)
    assert outcomes == {False, True}


@pytest.mark.parametrize("has_unique_values", [True, False])
def test_register_check_agrees_with_exhaustive_search(has_unique_values):
    generator, outcomes = random.Random(1), set()
    values = itertools.count(1)
    for _ in range(5000):
        calls = generate_calls(generator, lambda *_: next(values) if has_unique_values else next(values) % 3)
        written_values = [0] + [call.result for call in calls if call.operation == "write"]
        register, verdict = Register("register", "files", 0), Verdict()
        for call in calls:
            if call.operation == "read":
                call.result = generator.choice(written_values)
            (register.add_read if call.operation == "read" else register.add_write)(call.result, call)
        is_valid = search_orders(calls, 0, lambda state, call: (
            call.result if call.operation == "write" or call.result == state else None))
        check_registers([register], verdict)
        outcomes.add((is_valid, not verdict.violations))
    assert outcomes - ({(False, True)} if not has_unique_values else set()) == {(True, True), (False, False)}
