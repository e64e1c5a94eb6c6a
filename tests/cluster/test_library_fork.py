"""A library client that a child inherits through fork. The checks are in tests/fork/fork_scenarios.cc."""

import pytest

from local_cluster import MENDFS_BINARY, run_command


@pytest.mark.parametrize("scenario", ["calls", "connections", "load"])
def test_fork(start_cluster, scenario):
    run_command(MENDFS_BINARY.with_name("fork_scenarios"), start_cluster(1, 0).config, scenario)
