"""The operator's commands judge the current members of a set, and refuse if they lack evidence."""

import re
import shutil

import pytest

from local_cluster import Cluster, run_mendfs, wait_until
from operator_support import expect_failure, get_status, make_recover_command, recover_from, run_on_cluster

NEVER_SECONDS = 100000


def wait_for_free_spare(cluster):
    wait_until(lambda: get_status(cluster)["free_spare_count"] == 1, "a free spare")


def replace_in_turn(cluster, server_indexes):
    wait_for_free_spare(cluster)
    for index in server_indexes:
        run_on_cluster(cluster, "server", "replace", "--index", index)
        wait_for_free_spare(cluster)


def test_commands_find_members_that_have_changed_indexes(start_with_spares):
    cluster = start_with_spares(1, NEVER_SECONDS, mount_count=0)
    replace_in_turn(cluster, range(4))
    servers = get_status(cluster)["servers"]
    assert [(server["index"], server["state"]) for server in servers] == [
        (2, "voting"), (0, "voting"), (1, "voting")]
    run_on_cluster(cluster, "server", "check-stop", "--index", 0)
    cluster.control_server("kill", 0)
    expect_failure(cluster, "needs no recovery", "server", "recover", "--index", 0, "--accept-data-loss")


def test_check_stop_refuses_a_former_spare_of_an_unreachable_set(start_with_spares):
    cluster = start_with_spares(1, NEVER_SECONDS, mount_count=0)
    replace_in_turn(cluster, [1])
    cluster.stop()
    expect_failure(cluster, "set 0 needs server 3", "server", "check-stop", "--index", 3)


def test_check_stop_refuses_a_retired_server_that_its_set_needs(start_with_spares):
    cluster = start_with_spares(1, NEVER_SECONDS, mount_count=0)
    wait_for_free_spare(cluster)
    run_on_cluster(cluster, "server", "check-stop", "--index", 3)
    run_on_cluster(cluster, "server", "replace", "--index", 1)
    cluster.control_server("pause", 3)
    cluster.control_server("kill", 0)
    if get_status(cluster)["free_spare_count"] == 1:
        pytest.skip("the replacement had finished before the pause")
    expect_failure(cluster, "set 0 needs server 1", "server", "check-stop", "--index", 1)


def test_recover_refuses_a_replaced_server_of_a_working_set(start_with_spares):
    cluster = start_with_spares(1, 2, mount_count=0)
    cluster.control_server("kill", 1)
    cluster.wait_for_heal()
    run_on_cluster(cluster, "put", cluster.config, "/file")
    expect_failure(cluster, "needs no recovery", "server", "recover", "--index", 1, "--accept-data-loss")
    cluster.control_server("start", 1)
    assert run_on_cluster(cluster, "ls").stdout == "file\n"


@pytest.mark.parametrize("is_successor_destroyed", [False, True])
def test_recover_uses_a_retired_server_whose_successor_has_no_replica(start_with_spares,
                                                                      is_successor_destroyed):
    cluster = start_with_spares(1, NEVER_SECONDS, mount_count=0)
    run_on_cluster(cluster, "put", cluster.config, "/file")
    cluster.wait_for_heal()
    wait_for_free_spare(cluster)
    run_on_cluster(cluster, "server", "replace", "--index", 1)
    wait_until(lambda: "as a member of set 0" in cluster.read_logs()["server-3.log"], "the spare joins",
               interval_seconds=0.001)
    cluster.control_server("kill", 3)
    wait_until(lambda: "retired from its set" in cluster.read_logs()["server-1.log"], "the retirement")
    cluster.control_server("kill", 0, 1, 2)
    if "voting in epoch" in cluster.read_logs()["server-3.log"]:
        pytest.skip("the replacement had finished before the failure")
    cluster.control_server("wipe", 0, 2)
    expect_failure(cluster, "recover the set from server 1", *make_recover_command(3, 0, 1, 2))
    expect_failure(cluster, "no answer from server 3 at", *make_recover_command(1, 0, 2))
    if is_successor_destroyed:
        cluster.control_server("wipe", 3)
        recover_from(cluster, 1, 0, 2, 3)
    else:
        cluster.control_server("start", 3)
        recover_from(cluster, 1, 0, 2)
    cluster.start()
    assert run_on_cluster(cluster, "get", "/file", "-").stdout == cluster.config.read_text()


@pytest.mark.unrecoverable
def test_recover_refuses_the_old_disk_of_a_moved_member(start_cluster, work_directory):
    cluster = start_cluster(1, 0)
    old_config = shutil.copy(cluster.config, cluster.directory / "old.toml")
    cluster.control_server("kill", 1)
    selection = ["--index", 1, "--directory", cluster.get_server_directory(1).rename(work_directory / "old")]
    address = f"{cluster.get_server_address(0)[0]}:21999"
    run_on_cluster(cluster, "server", "replace", "--index", 1, "--address", address)
    cluster.control_server("start", 1)
    cluster.wait_for_heal()
    assert "has been replaced" in run_mendfs("server", "--config", old_config, *selection, check=False).stderr
    cluster.control_server("kill", 0, 2)
    recover = ["server", "recover", *selection, "--accept-data-loss", "--destroyed-server", 0,
               "--destroyed-server", 2]
    result = run_mendfs(*recover, "--config", old_config, check=False)
    assert result.returncode == 1 and f"has moved to {address}" in result.stderr, result
    cluster.control_server("kill", 1)
    expect_failure(cluster, f"has moved to {address}", *recover)
    run_on_cluster(cluster, "server", "adopt", *selection, "--set-count", cluster.set_count)
    run_on_cluster(cluster, *recover)


def test_heal_wait_covers_missing_segment_files(start_cluster):
    cluster = start_cluster(1, 0)
    cluster.set_store_option("capacity_bytes", 128 << 20)  # For segments of 1 MiB.
    cluster.control_server("kill", 2)
    cluster.control_server("wipe", 2)
    cluster.control_server("start", 2)
    cluster.wait_for_heal()
    run_on_cluster(cluster, "bench", "publish", "--count", 12000, "--size", "4K")
    cluster.wait_for_heal()
    cluster.terminate_server(2)
    segment_paths = sorted(cluster.get_server_directory(2).glob("mendfs-store/segments/*[02468].segment"))
    for path in segment_paths[:-20]:
        path.unlink()
    cluster.control_server("start", 2)
    cluster.wait_for_heal()
    lost_count = get_status(cluster)["servers"][2]["damaged_blob_count"]
    run_on_cluster(cluster, "fsck")
    assert get_status(cluster)["servers"][2]["damaged_blob_count"] == lost_count > 0
    assert "will be rebuilt" not in cluster.read_logs()["server-2.log"]


def test_numbers_are_decimal(start_cluster):
    cluster = start_cluster(4, 0)
    assert "server 10." in run_on_cluster(cluster, "server", "check-stop", "--index", "010").stdout


@pytest.mark.parametrize("arguments", [
    ["server", "check-stop", "--index", ""], ["server", "check-stop", "--index", "0x1"],
    ["server", "replace", "--index", ""], ["server", "replace", "--index", 0, "--spare", ""],
    ["server", "replace", "--index", 0, "--address", ""], ["server", "recover", "--index", " 1"],
    ["server", "--index", 0, "--directory", ""], ["heal", "wait", "--timeout", ""],
    ["bench", "publish", "--duration", "nan"], ["bench", "publish", "--count=-1"]])
def test_empty_and_malformed_option_values_are_refused(work_directory, arguments):
    result = run_on_cluster(Cluster(work_directory), *arguments, check=False)
    assert result.returncode == 2 and re.search("is empty|not a decimal number", result.stderr), result


@pytest.mark.parametrize("command", [["heal", "wait"], ["server", "check-stop", "--index", 0]])
def test_timeout_of_zero_is_refused(work_directory, command):
    result = run_on_cluster(Cluster(work_directory), *command, "--timeout", 0, check=False)
    assert result.returncode == 2 and re.search("--timeout.*not in range", result.stderr), result


@pytest.mark.parametrize("option", ["--config", "--index", "--directory"])
def test_option_before_a_subcommand_is_refused(start_cluster, monkeypatch, option):
    cluster = start_cluster(1, 0)
    monkeypatch.setenv("MENDFS_CONFIG", str(cluster.config))
    value = 1 if option == "--index" else cluster.config
    result = run_mendfs("server", option, value, "check-stop", "--index", 0, check=False)
    assert result.returncode == 2 and f"{option}: must follow the subcommand" in result.stderr, result
