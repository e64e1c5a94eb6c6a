"""The checks of link counts and directory times reject doctored records."""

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


@pytest.mark.parametrize("start, client, valid_counts", [
    (9, "other-0", {2}), (11.9, "other-0", {2, 3}), (12.1, "other-0", {3}), (10.1, "node-1", {3}),
    (21.9, "other-0", {2, 3}), (22.1, "other-0", {2}), (20.1, "node-1", {2})])
def test_link_count_of_a_directory_lags_only_on_other_mounts(start, client, valid_counts):
    changes = [make_call(10, "mkdir", SUBDIRECTORY), make_call(20, "rmdir", SUBDIRECTORY)]
    for count in range(1, 5):
        assert (find_violations([*changes, get_summary(start, count, client=client)])
                == (set() if count in valid_counts else {"link_counts"}))


@pytest.mark.parametrize("start, violations", [(11.4, set()), (11.6, {"link_counts"})])
def test_link_count_of_a_file_lags_by_about_a_second(start, violations):
    calls = [make_call(10, "link", LINK), get_summary(start, 1, path=LINKED_FILE)]
    assert find_violations(calls) == violations


@pytest.mark.parametrize("fault, last_valid_start", [
    (Fault("server", 9, 30), 12), (Fault("quorum", 11, 30), 34), (Fault("quorum", 12.5, 30), 12),
    (Fault("client", 10.1, 11, ["node"]), 26),
    *((Fault(kind, 10.1, 11), 12) for kind in ["link", "flap", "mtu"])])
def test_only_an_outage_or_a_failed_client_extends_the_lag(fault, last_valid_start):
    change = make_call(10, "mkdir", SUBDIRECTORY)
    assert find_violations([change, get_summary(last_valid_start - 0.1, 2)], [fault]) == set()
    assert find_violations([change, get_summary(last_valid_start + 0.1, 2)], [fault]) == {"link_counts"}


@pytest.mark.parametrize("start, options, violations", [
    (11.9, {}, set()), (12.1, {}, {"directory_times"}), (10.1, {"opens": True}, {"directory_times"}),
    (10.1, {"client": "node-1"}, {"directory_times"})])
def test_directory_time_changes_with_its_names(start, options, violations):
    calls = [get_summary(5, 2, 700), make_call(10, "mkdir", SUBDIRECTORY)]
    assert find_violations([*calls, get_summary(start, 3, 700, **options)]) == violations
    assert find_violations([*calls, get_summary(start, 3, 600, **options)]) == set()
