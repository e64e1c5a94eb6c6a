"""Sets that return to a backup while the other servers keep running."""

import re
import shutil

import pytest

from local_cluster import parse_report, wait_until
from operator_support import (back_up, get_status, make_recover_command, recover_from, run_on_cluster,
                              wait_for_states)
from store_files import read_server_log, write_zeros

NEVER_SECONDS = 100000


def adopt_backup(cluster, server_index, backup_directory):
    shutil.rmtree(cluster.get_server_directory(server_index))
    (backup_directory / f"backup{server_index}").rename(cluster.get_server_directory(server_index))
    run_on_cluster(cluster, "server", "adopt", "--index", server_index, "--accept-data-loss",
                   "--set-count", cluster.set_count)


def list_members(cluster):
    return [server["index"] for server in get_status(cluster)["servers"]]


def replace_servers(cluster, *index_pairs):
    for index, spare_index in index_pairs:
        wait_until(lambda: get_status(cluster)["free_spare_count"] == 2, "two free spares")
        command = ["server", "replace", "--index", index, "--spare", spare_index]
        wait_until(lambda: spare_index in list_members(cluster)
                   or run_on_cluster(cluster, *command, check=False).returncode == 0,
                   f"server {spare_index} replaces server {index}")
        cluster.wait_for_heal()


def test_recover_names_no_member_of_another_set(start_with_spares, work_directory):
    cluster = start_with_spares(2, NEVER_SECONDS, mount_count=0, set_count=2)
    back_up(cluster, [0], work_directory)
    replace_servers(cluster, (1, 6), (4, 1))
    cluster.control_server("kill", 0, 6, 2)
    cluster.control_server("wipe", 6, 2)
    adopt_backup(cluster, 0, work_directory)
    output = recover_from(cluster, 0, 6, 2)
    peer_indexes = [int(index) for index in re.findall(r"Start server (\d+) on an empty directory", output)]
    assert peer_indexes in ([4, 2], [6, 2], [7, 2])
    cluster.control_server("start", 0, 6, 2)
    cluster.wait_for_heal()
    assert list_members(cluster) == [0, *peer_indexes, 3, 1, 5]


def test_locate_reports_the_current_members(start_with_spares):
    cluster = start_with_spares(2, NEVER_SECONDS, mount_count=0)
    run_on_cluster(cluster, "put", cluster.config, "/file")
    replace_servers(cluster, (1, 3))

    def list_copies():
        report = parse_report(run_on_cluster(cluster, "locate", "/file", "--json"))
        return [(copy["server"], copy["state"]) for copy in report["entry"]["replicas"]]

    expected_copies = [(index, "current") for index in (0, 3, 2)]
    wait_until(lambda: all(list_copies() == expected_copies for _ in range(5)), "five correct reports")


def test_running_spare_joins_a_restored_pair(start_with_spares, work_directory):
    cluster = start_with_spares(2, NEVER_SECONDS, mount_count=0)
    back_up(cluster, [0, 1], work_directory)
    replace_servers(cluster, (2, 3))
    wait_until(lambda: get_status(cluster)["free_spare_count"] == 2, "server 2 is a spare")
    cluster.control_server("kill", 0, 1, 2, 3)
    cluster.control_server("wipe", 3)
    for index in (0, 1):
        adopt_backup(cluster, index, work_directory)
    cluster.control_server("start", 0, 1, 3)
    replace_servers(cluster, (2, 4))
    assert list_members(cluster) == [0, 1, 4]
    cluster.control_server("start", 2)


def restore_pair_without_newer_file(cluster, late_index, backup_directory):
    run_on_cluster(cluster, "put", cluster.config, "/newer")
    cluster.wait_for_heal()
    cluster.control_server("kill", 0, 1, late_index)
    for index in (0, 1):
        adopt_backup(cluster, index, backup_directory)
    cluster.control_server("start", 0, 1)
    wait_for_states(cluster, "voting", "voting")
    run_on_cluster(cluster, "repair")


def check_recovery_of_newer_file(cluster, late_index, other_indexes, destroyed_indexes=()):
    with cluster.kill_temporarily(late_index, *other_indexes):
        cluster.control_server("wipe", *other_indexes)
    with cluster.kill_temporarily(late_index):
        command = make_recover_command(late_index, *destroyed_indexes)
        wait_until(lambda: run_on_cluster(cluster, *command, check=False).returncode == 0, "the recovery")
    cluster.wait_for_heal()
    assert run_on_cluster(cluster, "get", "/newer", "-").stdout == cluster.config.read_text()


@pytest.mark.parametrize("cause", ["spare", "rebuild"])
def test_late_member_that_an_adopted_pair_supersedes_keeps_its_store(start_with_spares, work_directory,
                                                                     cause):
    cluster = start_with_spares(2, NEVER_SECONDS, mount_count=0)
    back_up(cluster, [0, 1], work_directory)
    if cause == "rebuild":
        cluster.control_server("kill", 3, 4)
        with cluster.kill_temporarily(2):
            cluster.control_server("wipe", 2)
        cluster.wait_for_heal()
    restore_pair_without_newer_file(cluster, 2, work_directory)
    if cause == "spare":
        replace_servers(cluster, (2, 3))
    cluster.control_server("start", 2)
    decision = re.compile("is newer than the adopted backup|erases its store|will be rebuilt")
    wait_until(lambda: decision.search(read_server_log(cluster, 2)), "server 2 decides on its store")
    assert decision.findall(read_server_log(cluster, 2)) == ["is newer than the adopted backup"]
    wait_until(lambda: any(map(decision.search, get_status(cluster)["notes"])), "a note in the status")
    if cause == "spare":
        check_recovery_of_newer_file(cluster, 2, [0, 1, 3])
    else:
        check_recovery_of_newer_file(cluster, 2, [0, 1], destroyed_indexes=[3, 4])


def test_late_member_refuses_an_adopted_pair_whose_logs_have_grown(start_cluster, work_directory):
    cluster = start_cluster(1, 0)
    back_up(cluster, [0, 1], work_directory)
    restore_pair_without_newer_file(cluster, 2, work_directory)
    run_on_cluster(cluster, "bench", "publish", "--count", 500, "--size", 100, "--threads", 1)
    cluster.control_server("kill", 0, 1)
    cluster.control_server("start", 0, 1, 2)
    wait_for_states(cluster, "damaged", "damaged", "starting")
    check_recovery_of_newer_file(cluster, 2, [0, 1])


def test_replica_of_a_diverged_history_is_refused_and_keeps_its_store(start_cluster, work_directory):
    cluster = start_cluster(1, 0)
    back_up(cluster, [0], work_directory)
    with cluster.kill_temporarily(0):
        run_on_cluster(cluster, "server", "adopt", "--index", 0)
    cluster.wait_for_heal()
    run_on_cluster(cluster, "put", cluster.config, "/newer")
    run_on_cluster(cluster, "repair")
    cluster.wait_for_heal()
    cluster.stop()
    old_directory = cluster.get_server_directory(2).rename(work_directory / "old2")
    cluster.control_server("wipe", 1)
    adopt_backup(cluster, 0, work_directory)
    recover_from(cluster, 0, 1, 2)
    old_directory.rename(cluster.get_server_directory(2))
    cluster.control_server("start", 2, 0, 1)
    wait_for_states(cluster, "voting", "voting", "starting")
    run_on_cluster(cluster, "put", cluster.config, "/restored")
    wait_until(lambda: any("the store of server 2 has a diverged history" in note
                           for note in get_status(cluster)["notes"]), "a note in the status")
    assert run_on_cluster(cluster, "ls").stdout == "restored\n"
    check_recovery_of_newer_file(cluster, 2, [0, 1])


def test_adopt_salvages_a_copy_with_a_damaged_index(start_cluster, work_directory):
    cluster = start_cluster(1, 0)
    cluster.set_store_option("memory_bytes", 1 << 20)  # Causes frequent checkpoints.
    run_on_cluster(cluster, "put", cluster.config, "/file")
    cluster.wait_for_heal()
    # This stores all counters, which fill the first index blocks, and which the next adoption reads.
    with cluster.kill_temporarily(1):
        run_on_cluster(cluster, "server", "adopt", "--index", 1)
    cluster.wait_for_heal()
    run_on_cluster(cluster, "bench", "publish", "--count", 2000, "--size", 100, "--threads", 1)
    cluster.wait_for_heal()
    cluster.control_server("kill", 1)
    backup = shutil.copytree(cluster.get_server_directory(1), work_directory / "backup1")
    for path in backup.glob("mendfs-store/index/*.sst"):
        if b"addresses" in path.read_bytes()[:1024] and path.stat().st_size > 32 << 10:
            write_zeros(path, 12 << 10, 16)  # The first block, of 8 KiB, holds the replica's metadata.
    adopt_backup(cluster, 1, work_directory)
    cluster.control_server("start", 1)
    cluster.wait_for_heal()
    assert "will be rebuilt" not in read_server_log(cluster, 1)
    with cluster.kill_temporarily(2):
        assert run_on_cluster(cluster, "get", "/file", "-").stdout == cluster.config.read_text()
