"""A fault excuses only the errors and delays that docs/guarantees.md describes."""

import math

import pytest

from fault_log import Fault
from test_record_check import FIRST, HOT, LOG, SECOND, find_violations, make_call, publish_frame

SERVER_FAULT = [Fault("server", 0, 30)]
PARTITION = [Fault("partition", 5, 306)]


@pytest.mark.parametrize("promise, call_options, excusing_fault, other_fault", [
    ("availability", {"error": "EROFS"}, Fault("quorum", 0, 30), Fault("server", 0, 30)),
    ("availability", {"error": "EIO"}, Fault("quorum", 0, 19), Fault("quorum", 0, 10)),
    ("availability", {"error": "ENOTCONN"}, Fault("client", 0, 30, ["node"]), Fault("client", 0, 30, ["x"])),
    ("availability", {"error": "ENOTCONN"}, Fault("client", 0, 30), Fault("partition", 0, 30)),
    ("quorum", {}, Fault("quorum", 0, 30), Fault("outage", 0, 30)),
    ("refusal_time", {"error": "EROFS", "duration": 9}, Fault("outage", 19, 26), Fault("outage", 19, 30)),
    ("refusal_time", {"error": "EROFS", "duration": 1.3}, Fault("outage", 13, 30), Fault("outage", 12, 30)),
    ("latency", {"duration": 0.21}, Fault("quorum", 0, 30), Fault("server", 0, 30)),
    ("lease_delay", {"duration": 1.21}, Fault("freeze", 0, 30, ["node"]), Fault("freeze", 0, 30, ["x"])),
])
def test_only_the_right_fault_excuses_a_result(promise, call_options, excusing_fault, other_fault):
    call = make_call(20, "append", LOG, token="a", **call_options)
    assert find_violations([call], [excusing_fault]) == set()
    assert find_violations([call], [other_fault]) == {promise}


@pytest.mark.parametrize("faults", [
    [Fault("quorum", 19.9, 40), Fault("outage", 20.1, 39)], [Fault("quorum", 19.9, 40)],
    [Fault("partition", 19.9, 40, ["node"])], [Fault("quorum", 20.05, 40)]])
@pytest.mark.parametrize("duration, violations", [(7.9, set()), (8.2, {"refusal_time"})])
def test_first_refusal_takes_at_most_8_seconds(faults, duration, violations):
    call = make_call(20, "append", LOG, token="a", error="EROFS", duration=duration)
    assert find_violations([call], faults) == violations


@pytest.mark.parametrize("client_fault, violations", [
    (Fault("client", 21, 23, ["node"]), set()), (Fault("freeze", 25, 39, ["node"]), set()),
    (Fault("client", 21, 23, ["x"]), {"refusal_time"}), (Fault("client", 41, 42), {"refusal_time"})])
def test_only_a_fault_of_its_mount_excuses_a_late_refusal(client_fault, violations):
    call = make_call(20, "append", LOG, token="a", error="EIO", duration=math.inf)
    assert find_violations([call], [Fault("quorum", 24, 40), client_fault]) == violations


def test_read_without_a_quorum_succeeds_only_under_a_lease():
    read = make_call(20, "get_mode", "modes/0", 0o755)
    assert find_violations([read], [Fault("outage", 19.1, 30)]) == set()
    assert find_violations([read], [Fault("outage", 18.9, 30)]) == {"quorum"}


def check_stale_read(faults, path=HOT, open_time=2, replace_time=3):
    read = make_call(400, "read_frame", path, error="ESTALE", opened=open_time)
    return find_violations([*publish_frame(1, FIRST, 10), *publish_frame(replace_time, SECOND, 20), read],
                           faults)


@pytest.mark.parametrize("fault, is_excused", [
    (Fault("partition", 5, 306), True), (Fault("freeze", 5, 306), True), (Fault("partition", 5, 304), False),
    (Fault("freeze", 5, 304), False), (Fault("partition", 5, 306, ["x"]), False),
    (Fault("freeze", 3, 13), False), (Fault("freeze", 3, 11), False),
    *((Fault(kind, 3, 306), False) for kind in ["quorum", "client", "server", "impairment", "link"])])
def test_open_file_expires_only_if_its_mount_was_silent(fault, is_excused):
    assert ("open_files" not in check_stale_read([fault])) == is_excused


def test_file_that_was_opened_late_in_a_partition_does_not_expire():
    assert check_stale_read(PARTITION, open_time=300, replace_time=307) == {"open_files"}


@pytest.mark.parametrize("path, open_time", [(HOT, 2), (FIRST, 1)])
def test_linked_file_never_expires(path, open_time):
    assert check_stale_read(PARTITION, path, open_time) == set()
    assert check_stale_read(PARTITION, path, open_time, replace_time=401) == {"open_files"}


@pytest.mark.parametrize("call_options, violations", [
    ({}, {"repeated_refusal"}), ({"client": "node-1"}, {"repeated_refusal"}), ({"duration": 0.19}, set()),
    ({"start": 20.57}, set()), ({"start": 20.4}, set()), ({"client": "other-0"}, set()),
    ({"path": "modes/1"}, set())])
def test_call_that_repeats_a_refused_call_fails_at_once(call_options, violations):
    options = {"start": 20, "operation": "get_mode", "path": "modes/0", "error": "EROFS", "duration": 0.5}
    calls = [make_call(**options), make_call(**options | {"start": 20.54, "duration": 0.21} | call_options)]
    assert find_violations(calls, [Fault("outage", 12, 30)]) == violations
    assert find_violations(calls, [Fault("outage", 13, 30)]) == set()


def rename_busy_directory(duration):
    lookups = [make_call(9 + index / 100, "stat", "moved/0.a/anchor", 0, duration=0.001, client="reader-0")
               for index in range(100)]
    return [*lookups, make_call(10, "rename", "moved/0.a", duration=duration, destination="moved/0.b")]


def remove_directory(duration):
    path = "shots/0/dir.toggle"
    return [make_call(1, "mkdir", path), make_call(10, "rmdir", path, duration=duration)]


@pytest.mark.parametrize("change_directory", [rename_busy_directory, remove_directory])
@pytest.mark.parametrize("promise, faults, limit_seconds", [
    ("directory_delay", [], 0.32), ("latency", SERVER_FAULT, 0.2),
    ("lease_delay", [Fault("freeze", 0, 30, ["x"])], 1.2)])
def test_directory_change_has_no_allowance(change_directory, promise, faults, limit_seconds):
    assert find_violations(change_directory(limit_seconds - 0.01), faults) == set()
    assert find_violations(change_directory(limit_seconds + 0.01), faults) == {promise}


def test_waiter_for_a_kernel_lock_has_no_allowance():
    lookup = make_call(10, "stat", "moved/1.a/anchor", 0, client="node-1", duration=0.21)
    assert find_violations([*rename_busy_directory(0.19), lookup], SERVER_FAULT) == {"latency"}
