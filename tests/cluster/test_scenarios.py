"""The small size of each scenario in bench/scenarios, which asserts correctness only."""

import sys

import pytest

from local_cluster import REPOSITORY, parse_report, run_command

SCENARIO_NAMES = ["large-file", "rename-race", "backlog", "half-healed", "server-fault", "disk-loss",
                  "corruption", "full-disk", "quorum-loss"]


@pytest.mark.timeout(600)
@pytest.mark.parametrize("name", SCENARIO_NAMES)
def test_scenario(name):
    result = run_command(sys.executable, REPOSITORY / "bench/scenarios", name, "small", timeout_seconds=590)
    assert parse_report(result)["scenario"] == name
