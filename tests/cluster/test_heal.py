"""A restarted, wiped or restored server regains every acknowledged change without an operator."""

import os

import pytest

from frames import PublishLoad, find_damaged_frames, publish_frames
from local_cluster import run_mendfs, wait_until


def check_every_pair(cluster, names):
    """Reads all frames with each member of the set stopped in turn."""
    for server_index in range(3):
        with cluster.kill_temporarily(server_index):
            assert sorted(os.listdir(cluster.mounts[1])) == sorted(names)
            assert find_damaged_frames(cluster.mounts[1], names) == []
        cluster.wait_for_heal()


def wipe_and_heal(cluster, server_index):
    with cluster.kill_temporarily(server_index):
        cluster.control_server("wipe", server_index)
    cluster.wait_for_heal()


@pytest.mark.quick
@pytest.mark.sanitized
def test_restarted_server_catches_up(cluster):
    mount = cluster.mounts[0]
    names = publish_frames(mount, "before", 100)
    cluster.wait_for_heal()
    assert cluster.get_heal_status()["healthy"]
    with cluster.kill_temporarily(2):
        names += publish_frames(mount, "during", 300)
        for name in names[:50]:
            (mount / name).unlink()
        status = cluster.get_heal_status()
        assert not status["healthy"]
        assert status["pending_count"] > 0
    cluster.wait_for_heal()
    check_every_pair(cluster, names[50:])


@pytest.mark.quick
@pytest.mark.sanitized
def test_frames_survive_the_loss_of_every_disk_in_turn(cluster):
    names = publish_frames(cluster.mounts[0], "frame", 300)
    for server_index in range(3):
        wipe_and_heal(cluster, server_index)
    check_every_pair(cluster, names)


def test_disks_are_replaced_under_load(cluster):
    load = PublishLoad()
    with load.run_threads(cluster.mounts, "frame", thread_count=4):
        for server_index in range(3):
            load.wait_for_frames(100)
            wipe_and_heal(cluster, server_index)
    assert load.errors == []
    check_every_pair(cluster, load.acknowledged_names)


def test_heal_status_reports_the_rate_and_the_remaining_time(start_cluster):
    cluster = start_cluster(1, 0)
    with cluster.kill_temporarily(2):
        run_mendfs("bench", "publish", "--config", cluster.config, "--size", 1024, "--count", 50_000,
                   "--clients", 256)

    def is_progress_reported():
        server = cluster.get_heal_status()["servers"][2]
        return (server["records_per_second"] > 0 and server["bytes_per_second"] > 0
                and server["remaining_seconds"] is not None)

    wait_until(is_progress_reported, "a repair rate", interval_seconds=0)


def test_heal_wait_does_not_return_while_a_server_is_down(cluster):
    with cluster.kill_temporarily(1):
        result = run_mendfs("heal", "wait", "--config", cluster.config, "--timeout", 8, check=False)
        assert result.returncode == 1
        assert "server 1 is unreachable" in result.stderr
    cluster.wait_for_heal()


@pytest.mark.unrecoverable
def test_empty_directories_do_not_form_a_new_cluster(cluster):
    (cluster.mounts[0] / "frame").touch()
    with cluster.kill_temporarily(0, 1, 2):
        cluster.control_server("wipe", 0, 1, 2)
    with pytest.raises(OSError, match="Read-only file system"):
        (cluster.mounts[1] / "directory").mkdir()
