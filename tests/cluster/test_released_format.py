"""Every release opens, whole, what any earlier release has stored."""

import secrets
from pathlib import Path

import pytest

from local_cluster import Cluster, run_command, run_mendfs
from released_format import check_tree

FIXTURE_DIRECTORY = Path(__file__).parent / "fixtures"
RELEASED_FORMAT_VERSIONS = [1, 2]


@pytest.mark.parametrize("format_version", RELEASED_FORMAT_VERSIONS)
def test_released_format_opens(work_directory, format_version):
    run_command("tar", "--extract", "--file", FIXTURE_DIRECTORY / f"format-{format_version}.tar.xz",
                "--directory", work_directory)
    for key_name in ("client.key", "admin.key"):
        (work_directory / key_name).touch(0o600)
        (work_directory / key_name).write_text(secrets.token_hex(32))
    cluster = Cluster(work_directory)
    for server_index in range(cluster.server_count):
        run_mendfs("server", "adopt", "--config", cluster.config, "--index", server_index)
    with cluster:
        check_tree(cluster.mounts[0])
        cluster.wait_for_heal()
        run_mendfs("fsck", "--config", cluster.config)
        with cluster.kill_temporarily(0):
            check_tree(cluster.mounts[0])
        assert not any("rebuil" in text for text in cluster.read_logs().values())
