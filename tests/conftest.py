"""Classifies the tests on real processes by their need for cores."""

import pytest

BUSY_MODULES = {
    "availability", "client_counters", "farm_load", "frame_load", "full_disks", "hung_disk", "kernel_limits",
    "kernel_lock_queues", "kernel_name_races", "network", "recorded_runs", "scenarios", "sqlite_contention",
}


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items):
    for item in items:
        if item.path.stem.removeprefix("test_") in BUSY_MODULES:
            item.add_marker(pytest.mark.busy)
