"""The checks of `--features` and `--mount-options` accept a valid record, and reject a changed one."""

import pytest

from fault_log import Fault
from project_checks import check_trash
from test_record_check import (CELLS, FIRST, HOT, find_violations, make_call, publish_frame, publish_twice,
                               write_cells)
from verdict import Verdict


@pytest.mark.parametrize("error, violations", [
    ("EDQUOT", set()), ("", {"quota"}), ("ENOSPC", {"quota"}), ("EROFS", {"availability"})])
def test_full_project_gives_edquot(error, violations):
    assert find_violations([make_call(1, "exceed_quota", "../full-project", error=error)]) == violations


@pytest.mark.parametrize("open_arguments, write_time, violations", [
    ({"cached_since": 2}, 3, set()), ({"cached_since": 2}, 1, {"cached_reads"}), ({}, 3, {"open_files"})])
def test_only_a_write_makes_a_cached_descriptor_stale(open_arguments, write_time, violations):
    calls = [make_call(2, "open_shared", CELLS, **open_arguments), write_cells(write_time, "a"),
             make_call(4, "read_cells", CELLS, error="ESTALE", opened=2)]
    assert find_violations(calls) == violations


@pytest.mark.parametrize("arguments, violations", [
    ({"follows_failure": True}, set()), ({}, {"availability"})])
def test_only_a_failed_buffered_write_excuses_later_errors(arguments, violations):
    assert find_violations([make_call(1, "close", CELLS, error="EIO", opened=0, **arguments)]) == violations


@pytest.mark.parametrize("is_mapped, violations", [(True, set()), (False, {"refusal_time"})])
def test_only_a_page_fault_waits_for_the_end_of_an_outage(is_mapped, violations):
    read = make_call(20, "read_cells", CELLS, [], duration=21, is_mapped=is_mapped, opened=0)
    assert find_violations([read], [Fault("quorum", 19, 40)]) == violations


@pytest.mark.parametrize("error, violations", [("EACCES", set()), ("", {"acls"})])
def test_new_acl_applies_at_once(error, violations):
    calls = [make_call(1, "set_acl", "modes/0.acl", allows_search=False),
             make_call(2, "search", "modes/0.acl", error=error)]
    assert find_violations(calls) == violations


@pytest.mark.parametrize("calls, item, valid_counts", [
    ([make_call(1, "unlink", HOT)], (HOT, False), {1}),
    ([make_call(1, "unlink", HOT, error="EIO")], (HOT, False), {0, 1}),
    ([make_call(1, "unlink", HOT, error="EROFS")], (HOT, False), {0}),
    (publish_frame(1, FIRST, 10), (HOT, True), {0}),
    (publish_twice(), (HOT, True), {1}),
    (publish_twice(error="EIO"), (HOT, True), {0, 1})])
def test_trash_has_one_item_for_each_removal(calls, item, valid_counts):
    for item_count in range(3):
        verdict = Verdict()
        check_trash(calls, [item] * item_count, verdict)
        assert bool(verdict.violations) == (item_count not in valid_counts)
