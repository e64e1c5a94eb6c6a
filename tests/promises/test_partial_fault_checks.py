"""The checks of locks, status, full disks and impaired servers reject doctored records."""

import pytest

from fault_log import Fault
from test_record_check import FIRST, HOT, LOG, SECOND, find_violations, make_call, publish_frame
from tree_layout import PRIVATE_LOCK_SUFFIX, SHARED_LOCK_PATHS

SHARED, PRIVATE = SHARED_LOCK_PATHS[0], f"holds/a{PRIVATE_LOCK_SUFFIX}"
FREEZE = Fault("freeze", 5, 25, ["a"])


def call_as_holder(mount, start, operation, error="", path=SHARED):
    return make_call(start, operation, path, [], error, client=f"{mount}-holder", opened=0)


def pass_lock(start):
    return [call_as_holder("a", 1, "lock"), call_as_holder("b", start, "lock")]


def test_lock_passes_on_only_after_its_release():
    assert find_violations([*pass_lock(20), call_as_holder("a", 19, "close")]) == set()
    assert find_violations([*pass_lock(20), call_as_holder("a", 21, "close")]) == {"held_locks"}


@pytest.mark.parametrize("fault, is_excused", [
    (FREEZE, True), (Fault("partition", 5, 14), True), (Fault("client", 5, 6, ["a"]), True),
    (Fault("freeze", 5, 12), False), (Fault("freeze", 13, 25), False), (Fault("freeze", 5, 25, ["x"]), False),
    *((Fault(kind, 2, 19), False) for kind in ["quorum", "server", "impairment", "link", "space"])])
def test_lock_is_evicted_only_if_its_mount_was_silent(fault, is_excused):
    assert ("held_locks" not in find_violations(pass_lock(20), [fault])) == is_excused


def test_evicted_holder_is_fenced():
    assert find_violations([*pass_lock(20), call_as_holder("a", 30, "read_cells", "EIO")], [FREEZE]) == set()
    assert find_violations([*pass_lock(20), call_as_holder("a", 30, "read_cells")],
                           [FREEZE]) == {"lock_exclusion"}


@pytest.mark.parametrize("fault, violations", [
    (Fault("freeze", 5, 306), set()), (Fault("freeze", 5, 304), {"held_locks"}),
    (Fault("quorum", 399, 401), set()), (Fault("quorum", 5, 390), {"held_locks"})])
def test_lock_that_nobody_requests_outlasts_5_minutes(fault, violations):
    calls = [call_as_holder("a", 1, "lock", path=PRIVATE),
             call_as_holder("a", 400, "read_cells", "EIO", PRIVATE)]
    assert find_violations(calls, [fault]) == violations


@pytest.mark.parametrize("start, violations", [(19, set()), (21, {"lock_handover"}), (26, set())])
def test_frozen_mount_yields_its_lock(start, violations):
    calls = [call_as_holder("a", 1, "lock"), call_as_holder("b", start, "lock", "EAGAIN")]
    assert find_violations(calls, [FREEZE]) == violations


@pytest.mark.parametrize("kind, valid, invalid", [
    ("degraded", "degraded", "healthy"), ("degraded", "unavailable", "mendfs: a failure"),
    ("full", "full", "degraded"), ("unavailable", "unavailable", "degraded")])
def test_status_reports_at_least_the_severity_of_the_fault(kind, valid, invalid):
    assert find_violations([make_call(2, "status", "", valid)], [Fault(kind, 1, 3)]) == set()
    assert find_violations([make_call(2, "status", "", invalid)], [Fault(kind, 1, 3)]) == {"status"}
    assert find_violations([make_call(2, "status", "", invalid)], [Fault(kind, 1, 2.001)]) == set()


def test_status_raises_no_alarm_without_a_fault():
    assert find_violations([make_call(2, "status", "", "unavailable")]) == {"status"}


def test_expected_health_does_not_change_what_latency_judges():
    faults = [Fault("server", 0, 30), Fault("degraded", 1, 29)]
    assert find_violations([make_call(20, "append", LOG, token="a", duration=0.21)], faults) == {"latency"}


@pytest.mark.parametrize("call, kind, violations", [
    (make_call(3, "append", LOG, error="ENOSPC", token="a"), "space", set()),
    (make_call(3, "append", LOG, error="ENOSPC", token="a"), "quorum", {"full_disks"}),
    (make_call(3, "append", LOG, error="EIO", token="a"), "space", {"availability"}),
    (make_call(3, "append", LOG, error="EIO", token="a", byte_count=1 << 20), "space", {"availability"}),
    (make_call(3, "unlink", HOT, error="ENOSPC"), "space", {"full_disks"}),
    (make_call(3, "stat", HOT, error="ENOSPC"), "space", {"full_disks"}),
    (make_call(3, "rename", SECOND, error="ENOSPC", destination=HOT), "space", {"full_disks"}),
    (make_call(3, "rename", SECOND, error="ENOSPC", destination="shots/0/new"), "space", set())])
def test_full_disk_refuses_only_calls_that_need_space(call, kind, violations):
    assert find_violations([*publish_frame(1, FIRST, 10), call], [Fault(kind, 2, 4)]) == violations


@pytest.mark.parametrize("kind, call_options, violations", [
    ("impairment", {"duration": 0.9}, set()), ("impairment", {"duration": 1.1}, {"stalls"}),
    ("link", {"duration": 0.9}, set()), ("link", {"duration": 1.1}, {"stalls"}),
    ("link", {"duration": 3, "byte_count": 200_000}, set()), ("space", {"duration": 1.1}, {"stalls"}),
    ("mtu", {"duration": 2.4}, set()), ("mtu", {"duration": 2.6}, {"stalls"}),
    ("flap", {"duration": 3}, set()), ("flap", {"error": "EIO"}, {"availability"}),
    ("impairment", {"error": "EIO"}, {"availability"}),
    ("link", {"error": "EROFS"}, {"availability"})])
def test_impaired_server_or_link_causes_no_error(kind, call_options, violations):
    calls = [*publish_frame(1, FIRST, 10), make_call(3, "append", LOG, token="a", **call_options)]
    assert find_violations(calls, [Fault(kind, 0, 10)]) == violations


@pytest.mark.parametrize("kind, violations", [("flap", {"progress"}), ("link", {"progress", "stalls"})])
def test_frames_are_published_during_a_fault(kind, violations):
    assert find_violations(publish_frame(1, FIRST, 10), [Fault(kind, 0, 10)]) == set()
    assert find_violations(publish_frame(1, FIRST, 10, duration=10), [Fault(kind, 0, 10)]) == violations


@pytest.mark.parametrize("byte_count", [6000, 200_000])
def test_dropped_large_packets_fail_no_transfer(byte_count):
    call = make_call(3, "write_frame", SECOND, error="EIO", token=SECOND, is_last=True, byte_count=byte_count)
    assert find_violations([*publish_frame(1, FIRST, 10), call], [Fault("mtu", 0, 20)]) == {"availability"}
