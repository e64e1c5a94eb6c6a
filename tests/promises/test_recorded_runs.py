"""The recorder and the checker on real mounts."""

import subprocess
import sys
from pathlib import Path

import pytest

from local_cluster import Cluster, parse_report, run_command

COMMAND = [sys.executable, Path(__file__).with_name("check_promises.py")]
PARTIAL_FAULT_GROUPS = {
    "hung_disks": ["hang_disks", "hang_disks_and_reboot_peers"],
    "frozen_mount": ["freeze_mount", "drop_large_client_packets"],
    "full_disks": ["fill_disks", "fill_disks_and_kill_peers"],
    "damaged_bytes": ["damage_blob", "damage_index", "flip_bits"],
    "busy_client_link": ["saturate_client_downlink", "saturate_client_uplink"],
    "busy_server_links": ["saturate_server_links", "drop_large_server_packets"],
    "flapping_links": ["flap_client_link", "move_drop_between_servers"],
    "wrong_peers": ["redirect_address", "use_wrong_configuration", "send_malformed_bytes"],
}
MONTH_EVENT_GROUPS = {
    "dead_disk": ["fail_disk", "rot_bytes"],
    "hung_disk": ["hang_disk"],
    "returning_servers": ["return_early", "replace_live_server"],
    "late_server": ["return_late"],
    "interrupted_repairs": ["interrupt_catch_up", "interrupt_rebuild", "cut_power"],
}


@pytest.mark.timeout(600)
def test_promises_hold_under_every_fault():
    report = parse_report(run_command(*COMMAND, "run", "small", timeout_seconds=590))
    assert report["passed"] and report["checks"]["quorum"] > 0 and report["checks"]["status"] > 0


@pytest.mark.timeout(600)
def test_promises_hold_while_the_cluster_grows_and_shrinks():
    run_command(*COMMAND, "run-growth", "small", timeout_seconds=590)


@pytest.mark.timeout(600)
@pytest.mark.parametrize("fault_names", PARTIAL_FAULT_GROUPS.values(), ids=PARTIAL_FAULT_GROUPS)
def test_promises_hold_under_partial_faults(fault_names):
    run_command(*COMMAND, "run-partial", "small", "--only", *fault_names, timeout_seconds=590)


@pytest.mark.timeout(600)
@pytest.mark.parametrize("event_names", MONTH_EVENT_GROUPS.values(), ids=MONTH_EVENT_GROUPS)
def test_no_call_fails_in_the_events_of_a_month(event_names):
    run_command(*COMMAND, "run-month", "small", "--only", *event_names, timeout_seconds=590)


def test_separate_recorders_are_merged_and_a_lost_frame_is_found(tmp_path):
    records = tmp_path / "records"
    with Cluster(tmp_path / "cluster", set_count=2, mount_count=2) as cluster:
        recorders = [subprocess.Popen([*COMMAND, "record", mount, f"node{index}", "6", "--records", records])
                     for index, mount in enumerate(cluster.mounts)]
        assert [recorder.wait() for recorder in recorders] == [0, 0]
        run_command(*COMMAND, "read-back", cluster.mounts[0], "--records", records)
        assert parse_report(run_command(*COMMAND, "check", records, "--clock-offset", 0.001))["passed"]

        next(cluster.mounts[0].glob("promises/shots/*/hot.exr")).unlink()
        (records / "read-back.calls").unlink()
        run_command(*COMMAND, "read-back", cluster.mounts[0], "--records", records)
    result = run_command(*COMMAND, "check", records, "--clock-offset", 0.001, check=False)
    assert result.returncode == 1 and parse_report(result)["violations"] == {"durability": 1}
