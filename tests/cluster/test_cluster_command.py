"""`mendfs cluster`: creation, reopening, shutdown and process control."""

import os
import shutil
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from frames import find_damaged_frames, publish_frames
from local_cluster import Cluster, kill_processes, run_mendfs


def is_running(process_id):
    try:
        return Path(f"/proc/{process_id}/cmdline").read_bytes() != b""
    except (FileNotFoundError, ProcessLookupError):
        return False


@pytest.mark.sanitized
def test_up_reopens_with_the_previous_shape(start_cluster):
    cluster = start_cluster(2, 2)
    names = publish_frames(cluster.mounts[0], "frame", 20)
    cluster.stop()
    assert os.listdir(cluster.mounts[0]) == []
    run_mendfs("cluster", "up", cluster.directory)
    assert find_damaged_frames(cluster.mounts[1], names) == []


def test_up_starts_only_what_is_missing(cluster):
    process_ids = cluster.list_process_ids()
    cluster.control_server("kill", 0)
    cluster.control_server("pause", 1)
    cluster.start()
    assert cluster.list_process_ids()[1:] == process_ids[1:]
    cluster.wait_for_heal()


def test_down_handles_paused_servers_and_busy_and_dead_mounts(cluster):
    process_ids = cluster.list_process_ids()
    descriptor = os.open(cluster.mounts[0], os.O_RDONLY)
    try:
        kill_processes([cluster.get_process_id("mount", 1)])
        cluster.control_server("pause", 0, 1)
        cluster.stop()
    finally:
        os.close(descriptor)
    assert not any(map(is_running, process_ids))
    assert str(cluster.directory) not in Path("/proc/self/mounts").read_text()


def test_stale_pid_file_does_not_signal_another_process(start_cluster):
    cluster = start_cluster(1, 0)
    cluster.control_server("kill", 0)
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as other_process:
        (cluster.directory / "run/server-0.pid").write_text(f"{other_process.pid}\n")
        cluster.control_server("kill", 0)
        cluster.stop()
    assert other_process.returncode == 0


def test_clusters_start_concurrently_and_stay_separate(start_cluster):
    with ThreadPoolExecutor(3) as executor:
        clusters = list(executor.map(lambda name: start_cluster(1, 1, name), ["one", "with space", "three"]))
    for cluster in clusters:
        (cluster.mounts[0] / cluster.directory.name).touch()
    for cluster in clusters:
        assert os.listdir(cluster.mounts[0]) == [cluster.directory.name]


@pytest.mark.busy
def test_eighty_sets(start_cluster):
    cluster = start_cluster(80, 2)
    assert find_damaged_frames(cluster.mounts[1], publish_frames(cluster.mounts[0], "frame", 100)) == []
    cluster.wait_for_heal()


def test_copied_cluster_starts_after_adoption(cluster, work_directory):
    names = publish_frames(cluster.mounts[0], "frame", 20)
    cluster.stop()
    copy = Cluster(shutil.copytree(cluster.directory, work_directory / "copy"))
    for server_index in range(3):
        run_mendfs("server", "adopt", "--config", copy.config, "--index", server_index, "--set-count", 1)
    with copy:
        assert find_damaged_frames(copy.mounts[0], names) == []


def test_errors_name_the_cause(start_cluster):
    cluster = start_cluster(1, 0)
    cluster.control_server("kill", 2)
    directory, config = cluster.directory, cluster.config
    with socket.create_server(cluster.get_server_address(2)):
        for arguments, cause in [
            (["cluster", "up", directory, "--sets", 2], "set count 1"),
            (["cluster", "kill", directory, 3], "servers 0 to 2"),
            (["cluster", "wipe", directory, 0], "server 0 is running"),
            (["cluster", "pause", directory, 2], "server-2 is not running"),
            (["cluster", "start", directory, 2], "another process listens"),
            (["format", "server", "--config", config, "--index", 2], "cannot format"),
            (["server", "--config", config, "--index", 0], "servers/0"),
            (["server", "--config", config, "--index", 2], "Address already in use"),
            (["server", "adopt", "--config", config, "--index", 2, "--directory", directory / "none"],
             "holds no replica"),
            (["mount", "--config", config, directory / "absent"], "absent"),
        ]:
            result = run_mendfs(*arguments, check=False)
            assert (result.returncode, cause in result.stderr) == (1, True), (arguments, result.stderr)


def test_start_ends_if_the_address_drops_connections(start_cluster):
    cluster = start_cluster(1, 0)
    cluster.control_server("kill", 2)
    address = cluster.get_server_address(2)
    # The kernel drops every SYN while the accept queue is full.
    with socket.create_server(address, backlog=0), socket.create_connection(address):
        result = run_mendfs("cluster", "start", cluster.directory, 2, check=False, timeout_seconds=60)
    assert result.returncode == 1 and "Address already in use" in result.stderr
