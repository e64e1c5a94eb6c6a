"""A fault or a busy directory excuses only the errors and delays that docs/guarantees.md describes."""

import math

import pytest

from fault_log import Fault
from test_record_check import FIRST, HOT, LOG, SECOND, find_violations, make_call, publish_frame

SERVER_FAULT = [Fault("server", 0, 30)]
PARTITION = [Fault("partition", 5, 18)]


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
    read = make_call(20, "read_frame", path, error="ESTALE", opened=open_time)
    return find_violations([*publish_frame(1, FIRST, 10), *publish_frame(replace_time, SECOND, 20), read],
                           faults)


@pytest.mark.parametrize("fault, is_excused", [
    (Fault("partition", 5, 13), True), (Fault("freeze", 5, 13), True), (Fault("partition", 5, 11), False),
    (Fault("freeze", 5, 11), False), (Fault("partition", 5, 18, ["x"]), False),
    (Fault("quorum", 5, 18), False), (Fault("client", 5, 18), False), (Fault("server", 5, 18), False)])
def test_open_file_expires_only_if_its_mount_missed_renewals(fault, is_excused):
    assert check_stale_read([fault]) == (set() if is_excused else {"open_files"})


def test_file_that_was_opened_late_in_a_partition_does_not_expire():
    assert check_stale_read(PARTITION, open_time=12, replace_time=19) == {"open_files"}


@pytest.mark.parametrize("path, open_time", [(HOT, 2), (FIRST, 1)])
def test_linked_file_never_expires(path, open_time):
    assert check_stale_read(PARTITION, path, open_time) == set()
    assert check_stale_read(PARTITION, path, open_time, replace_time=21) == {"open_files"}


def resolve_directory(path, count=30, end=10, interval=0.01, recorder_count=1):
    return [make_call(end - interval * (index + 1), "stat", f"{path}/anchor", 0, duration=0.001,
                      client=f"reader{index % recorder_count}-0") for index in range(count)]


def rename_directory(source="moved/0.a", destination="moved/0.b", start=10, duration=0.35):
    return make_call(start, "rename", source, duration=duration, destination=destination)


@pytest.mark.parametrize("lookup_options, duration, is_excused", [
    ({}, 0.54, True), ({}, 0.56, False), ({"count": 0}, 0.21, False), ({"count": 29}, 0.21, False),
    ({"end": 9.6}, 0.21, False), ({"interval": 0.2}, 0.21, True), ({"recorder_count": 2}, 0.21, False)])
def test_only_a_busy_directory_delays_its_rename(lookup_options, duration, is_excused):
    calls = [*resolve_directory("moved/0.a", **lookup_options), rename_directory(duration=duration)]
    assert find_violations(calls, SERVER_FAULT) == (set() if is_excused else {"latency"})


def test_lookups_before_the_previous_change_do_not_make_a_directory_busy():
    calls = [*resolve_directory("moved/0.a", end=9.9), rename_directory(start=9.91, duration=0.01),
             rename_directory("moved/0.b", "moved/0.a", start=9.93, duration=0.01), rename_directory()]
    assert find_violations(calls, SERVER_FAULT) == {"latency"}


def test_removal_of_an_idle_directory_is_not_excused():
    calls = [make_call(1, "mkdir", "shots/0/dir.toggle"),
             make_call(2, "rmdir", "shots/0/dir.toggle", duration=0.21)]
    assert find_violations(calls, SERVER_FAULT) == {"latency"}


def look_up(start=10, path="moved/1.a/anchor", client="node-1", duration=0.3):
    return [make_call(start, "stat", path, 0, client=client, duration=duration)]


def rename_file(destination, client="node-1"):
    return [make_call(1, "create", FIRST, token=FIRST),
            make_call(10, "rename", FIRST, client=client, duration=0.3, destination=destination)]


WITHIN_PARENT, ACROSS_PARENTS = ("moved/0.a", "moved/0.b"), ("moved/2.a", "modes/2.b")
# Each case is the renamed busy directory, the slow calls, and whether they wait for its kernel locks.
WAITER_CASES = {
    "lookup in the locked parent": (WITHIN_PARENT, look_up(), True),
    "lookup on another mount": (WITHIN_PARENT, look_up(client="other-0"), False),
    "lookup that mostly follows the rename": (WITHIN_PARENT, look_up(start=10.3), False),
    "lookup that outlasts the delay": (WITHIN_PARENT, look_up(duration=0.56), False),
    "lookup in an unlocked directory": (WITHIN_PARENT, look_up(path="modes/0/anchor"), False),
    "lookup in the new parent": (ACROSS_PARENTS, look_up(path="modes/0/anchor"), True),
    "rename while the mutex is free": (WITHIN_PARENT, rename_file("shots/1/hot.exr"), False),
    "rename that needs the mutex": (ACROSS_PARENTS, rename_file("shots/1/hot.exr"), True),
    "rename within one directory": (ACROSS_PARENTS, rename_file(HOT), False),
    "rename on another mount": (ACROSS_PARENTS, rename_file("shots/1/hot.exr", "other-0"), False),
    "append": (ACROSS_PARENTS, [make_call(10, "append", LOG, duration=0.3, token="a", opened=9)], False),
}


@pytest.mark.parametrize("paths, slow_calls, is_excused", WAITER_CASES.values(), ids=WAITER_CASES)
def test_only_waiters_for_a_kernel_lock_share_the_delay(paths, slow_calls, is_excused):
    calls = [*resolve_directory(paths[0]), rename_directory(*paths), *slow_calls]
    assert find_violations(calls, SERVER_FAULT) == (set() if is_excused else {"latency"})
