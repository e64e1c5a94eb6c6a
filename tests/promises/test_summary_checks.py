"""The checks of link counts and directory times reject doctored records."""

import itertools

import pytest

from fault_log import Fault
from test_record_check import find_violations, make_call
from tree_layout import LINKED_FILE, SUMMARY_DIRECTORIES

DIRECTORY = SUMMARY_DIRECTORIES[0]
SUBDIRECTORY, LINK = f"{DIRECTORY}/a", f"{LINKED_FILE}.a"


def get_summary(start, link_count, modification_time=None, path=DIRECTORY, client="other-0", opens=False):
    """By default, no other call has seen the modification time."""
    return make_call(start, "get_summary", path, [link_count, modification_time or start], client=client,
                     opens=opens)


@pytest.mark.parametrize("start, client", itertools.product([9, 10.1, 12.1, 22.1], ["other-0", "node-1"]))
def test_link_count_of_a_directory_is_1(start, client):
    changes = [make_call(10, "mkdir", SUBDIRECTORY), make_call(20, "rmdir", SUBDIRECTORY)]
    for count in range(4):
        assert (find_violations([*changes, get_summary(start, count, client=client)])
                == (set() if count == 1 else {"link_counts"}))


@pytest.mark.parametrize("start, violations", [(11.4, set()), (11.6, {"link_counts"})])
def test_link_count_of_a_file_lags_by_about_a_second(start, violations):
    calls = [make_call(10, "link", LINK), get_summary(start, 1, path=LINKED_FILE)]
    assert find_violations(calls) == violations


@pytest.mark.parametrize("fault, last_valid_start", [
    (Fault("server", 9, 30), 12), (Fault("quorum", 11, 30), 34), (Fault("quorum", 12.5, 30), 12),
    (Fault("client", 10.1, 11, ["node"]), 26),
    *((Fault(kind, 10.1, 11), 12) for kind in ["link", "flap", "mtu"])])
def test_only_an_outage_or_a_failed_client_extends_the_lag(fault, last_valid_start):
    calls = [get_summary(5, 1, 700), make_call(10, "mkdir", SUBDIRECTORY)]
    assert find_violations([*calls, get_summary(last_valid_start - 0.1, 1, 700)], [fault]) == set()
    assert (find_violations([*calls, get_summary(last_valid_start + 0.1, 1, 700)], [fault])
            == {"directory_times"})


@pytest.mark.parametrize("start, options, violations", [
    (11.9, {}, set()), (12.1, {}, {"directory_times"}), (10.1, {"opens": True}, {"directory_times"}),
    (10.1, {"client": "node-1"}, {"directory_times"})])
def test_directory_time_changes_with_its_names(start, options, violations):
    calls = [get_summary(5, 1, 700), make_call(10, "mkdir", SUBDIRECTORY)]
    assert find_violations([*calls, get_summary(start, 1, 700, **options)]) == violations
    assert find_violations([*calls, get_summary(start, 1, 600, **options)]) == set()
