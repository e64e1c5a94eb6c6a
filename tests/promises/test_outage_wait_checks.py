"""The checks of mounts with `outage_timeout` reject doctored records."""

import pytest

from fault_log import Fault
from record_check import check_record
from status_checks import measure_health
from test_record_check import LOG, make_call

OUTAGE = [Fault("quorum", 10, 70), Fault("outage", 11, 69)]


def find_violations(duration, error="", faults=OUTAGE, outage_timeout=900):
    call = make_call(12, "append", LOG, error=error, duration=duration, token="a")
    return set(check_record([call], faults, True, outage_timeout=outage_timeout).violations)


@pytest.mark.parametrize("error", ["EIO", "EROFS", "EBUSY"])
def test_no_call_fails_before_its_timeout(error):
    assert find_violations(5, error, outage_timeout=0) == set()
    assert find_violations(5, error) == {"availability"}
    assert find_violations(58, error) == {"availability"}
    assert find_violations(31, error, outage_timeout=30) == set()


@pytest.mark.parametrize("error, end, violations", [
    ("EIO", 41, set()), ("EIO", 39, {"availability"}), ("EROFS", 41, {"availability"})])
def test_change_of_a_silent_mount_may_be_unknown_after_30_seconds(error, end, violations):
    assert find_violations(end - 12, error, [Fault("partition", 10, end)]) == violations


@pytest.mark.parametrize("duration, violations", [(50, {"quorum"}), (59.1, set()), (59.3, {"resumption"})])
def test_call_returns_with_the_quorum(duration, violations):
    assert find_violations(duration) == violations


def test_next_outage_excuses_a_later_return():
    assert find_violations(68, faults=[*OUTAGE, Fault("quorum", 70.5, 79)]) == set()
    assert find_violations(69, faults=[*OUTAGE, Fault("quorum", 70.5, 79)]) == {"resumption"}


def test_health_is_measured_between_polls():
    calls = [make_call(start, "status", "", health)
             for start, health in [(0, "healthy"), (2, "unavailable"), (5, "degraded"), (9, "healthy")]]
    assert measure_health(calls) == {"healthy": 2, "degraded": 4, "full": 0, "unavailable": 3}
