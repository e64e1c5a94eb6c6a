"""The procedures of docs/install.md, docs/operations.md and docs/disaster-recovery.md."""

import os
import re
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest

from frames import PublishLoad, find_damaged_frames, publish_frames
from local_cluster import Cluster, parse_report, run_mendfs, wait_until
from operator_support import (expect_failure, get_status, recover_from, run_in_background, run_on_cluster,
                              wait_for_states)

pytestmark = pytest.mark.sanitized


def make_new_address(cluster, server_index):
    """The cluster has its loopback host to itself."""
    host, port = cluster.get_server_address(server_index)
    return f"{host}:{port + 1000}"


def replace_machine(cluster, server_index):
    cluster.control_server("wipe", server_index)
    address = make_new_address(cluster, server_index)
    for _ in range(2):
        run_on_cluster(cluster, "server", "replace", "--index", server_index, "--address", address)
    cluster.control_server("start", server_index)
    cluster.wait_for_heal()


def recover_set(cluster, survivor_index):
    peer_indexes = [survivor_index - survivor_index % 3 + (survivor_index + step) % 3 for step in (1, 2)]
    recover_from(cluster, survivor_index, *peer_indexes)
    cluster.control_server("start", survivor_index)


def test_deploy_with_failure_domains(start_cluster, work_directory):
    reserving_cluster = start_cluster(1, 0)
    host = reserving_cluster.get_server_address(0)[0]
    servers = [f"{host}:{21000 + index}=rack{index // 2}" for index in range(6)]
    run_mendfs("format", "cluster", work_directory / "conf", *servers)
    cluster = Cluster(work_directory / "conf", 2, 0)
    with ExitStack() as stack:
        for index in range(6):
            directory = work_directory / f"disk{index}"
            (directory / "lost+found").mkdir(parents=True)
            selection = ["--config", cluster.config, "--index", index, "--directory", directory]
            run_mendfs("format", "server", *selection)
            stack.enter_context(run_in_background(work_directory / f"{index}.log", "server", *selection))
        cluster.wait_for_heal()
        servers = get_status(cluster)["servers"]
        assert len({(server["set"], server["failure_domain"]) for server in servers}) == 6
        rack = [server["index"] for server in servers if server["failure_domain"] == "rack0"]
        assert "Safe" in run_on_cluster(cluster, "server", "check-stop", "--index", *rack).stdout


def test_rolling_restart_and_disk_replacement_under_load(cluster):
    load = PublishLoad()
    with load.run_threads(cluster.mounts, "frame", 2):
        for index in range(3):
            run_on_cluster(cluster, "server", "check-stop", "--index", index, "--timeout", 100)
            with cluster.kill_temporarily(index):
                load.wait_for_frames(20)
                expect_failure(cluster, f"server {index} is unreachable",
                               "server", "check-stop", "--index", (index + 1) % 3)
                run_on_cluster(cluster, "server", "check-stop", "--index", index)
                if index == 1:
                    cluster.control_server("wipe", index)
            cluster.wait_for_heal()
    assert load.errors == []
    assert find_damaged_frames(cluster.mounts[1], load.acknowledged_names) == []
    expect_failure(cluster, "both in set 0", "server", "check-stop", "--index", 0, 2)
    expect_failure(cluster, "out of range", "server", "check-stop", "--index", 3)


def test_replace_machine_while_clients_run(cluster, work_directory):
    old_machine = work_directory / "old"
    load = PublishLoad()
    with load.run_threads(cluster.mounts, "frame", 2):
        load.wait_for_frames(50)
        cluster.control_server("kill", 0)
        old_machine.mkdir()
        for name in ["cluster.toml", "client.key", "admin.key"]:
            shutil.copy(cluster.directory / name, old_machine)
        cluster.get_server_directory(0).rename(old_machine / "disk")
        replace_machine(cluster, 0)

        result = run_mendfs("server", "--config", old_machine / "cluster.toml", "--index", 0,
                            "--directory", old_machine / "disk", check=False)
        assert result.returncode == 1 and "has been replaced" in result.stderr
        assert "voting in epoch" not in result.stderr
        # The mounts, which read the old configuration, now depend on the new address.
        cluster.control_server("kill", 1)
        load.wait_for_frames(50)
    assert load.errors == []
    assert find_damaged_frames(cluster.mounts[1], load.acknowledged_names) == []
    assert get_status(Cluster(old_machine))["servers"][0]["state"] == "voting"


def test_replace_refuses_unsafe_changes(start_cluster):
    cluster = start_cluster(1, 0)
    config_text = cluster.config.read_text()
    replace = ["server", "replace", "--index", 0, "--address"]
    expect_failure(cluster, "still votes", *replace, make_new_address(cluster, 0))
    cluster.control_server("kill", 0)
    expect_failure(cluster, "two servers have address", *replace, "%s:%d" % cluster.get_server_address(1))
    expect_failure(cluster, "address", *replace, "no-port")
    cluster.control_server("kill", 1)
    expect_failure(cluster, "server 1 is unreachable", *replace, make_new_address(cluster, 0))
    assert cluster.config.read_text() == config_text
    cluster.start()


def test_move_cluster_to_new_addresses_after_a_replacement(start_cluster, work_directory):
    cluster = start_cluster(1, 1)
    names = publish_frames(cluster.mounts[0], "frame", 30)
    cluster.control_server("kill", 2)
    replace_machine(cluster, 2)
    cluster.stop()

    moved = Cluster(work_directory / "moved")
    shutil.copytree(cluster.directory, moved.directory)
    config_text = moved.config.read_text()
    for index in range(3):
        host, port = cluster.get_server_address(index)
        config_text = config_text.replace(f"{host}:{port}", f"{host}:{22000 + index}")
    moved.config.write_text(config_text)
    for index in range(3):
        run_on_cluster(moved, "server", "adopt", "--index", index, "--set-count", 1)
    with moved:
        assert find_damaged_frames(moved.mounts[0], names) == []
        with moved.kill_temporarily(0):
            publish_frames(moved.mounts[0], "later", 5)


@pytest.mark.parametrize("survivor_index", [0, 2])
def test_recover_set_from_one_survivor(cluster, survivor_index):
    first_index, second_index = (survivor_index + 1) % 3, (survivor_index + 2) % 3
    names = publish_frames(cluster.mounts[0], "frame", 100)
    cluster.wait_for_heal()
    recover = ["server", "recover", "--index", survivor_index]
    expect_failure(cluster, "needs no recovery", *recover, "--accept-data-loss")
    cluster.control_server("kill", first_index, second_index)
    cluster.control_server("wipe", first_index, second_index)
    expect_failure(cluster, "stop it first", *recover, "--accept-data-loss")
    cluster.control_server("kill", survivor_index)
    assert "Recovery from it loses" in expect_failure(cluster, "--accept-data-loss", *recover)

    recover_set(cluster, survivor_index)
    cluster.control_server("start", first_index)
    wait_until(lambda: get_status(cluster)["health"] == "degraded", "the set serves")
    names += publish_frames(cluster.mounts[0], "later", 20)
    cluster.control_server("start", second_index)
    cluster.wait_for_heal()
    run_on_cluster(cluster, "fsck")
    with cluster.kill_temporarily(survivor_index):
        assert find_damaged_frames(cluster.mounts[1], names) == []

    # The permission to copy a single replica has ended.
    cluster.wait_for_heal()
    with cluster.kill_temporarily(first_index):
        cluster.control_server("kill", second_index)
        cluster.control_server("wipe", first_index)
    result = run_on_cluster(cluster, "ls", "/", check=False)
    assert result.returncode == 1 and "no quorum" in result.stderr
    assert get_status(cluster)["servers"][first_index]["state"] == "rebuilding"


def test_recover_from_a_stale_survivor(start_cluster, work_directory):
    def put_file(path):
        run_on_cluster(cluster, "put", cluster.config, path)
        return parse_report(run_on_cluster(cluster, "locate", path, "--json"))["file_id"] >> 17

    cluster = start_cluster(1, 0)
    put_file("/kept")
    cluster.wait_for_heal()
    cluster.control_server("kill", 0)
    lost_serial_numbers = [put_file(f"/lost{index}") for index in range(5)]
    cluster.control_server("kill", 1, 2)
    cluster.control_server("wipe", 1)
    recover_set(cluster, 0)

    # The old replica of server 2 returns. It must not vote, and is rebuilt once its peers do.
    cluster.control_server("start", 2)
    wait_for_states(cluster, "voting", "unreachable", "damaged")
    cluster.control_server("start", 1)
    cluster.wait_for_heal()
    assert run_on_cluster(cluster, "ls").stdout == "kept\n"
    assert put_file("/new") > max(lost_serial_numbers) + (1 << 30)
    run_on_cluster(cluster, "fsck")


@pytest.mark.unrecoverable
def test_repair_after_recovery_from_a_stale_survivor(start_cluster):
    def list_lost_names():
        return {f"/{name}" for name in os.listdir(mount) if not os.path.exists(mount / name)}

    cluster = start_cluster(2, 1)
    mount = cluster.mounts[0]
    kept_names = publish_frames(mount, "kept", 20)
    cluster.wait_for_heal()
    cluster.control_server("kill", 3)
    publish_frames(mount, "frame", 60)
    for index in range(30):
        (mount / f"directory{index}").mkdir()
        (mount / f"directory{index}").rename(mount / f"shot{index}")
    cluster.stop()
    cluster.control_server("wipe", 4, 5)
    recover_set(cluster, 3)
    cluster.start()
    assert run_on_cluster(cluster, "fsck", check=False).returncode == 1

    output = run_on_cluster(cluster, "repair", "--dry-run").stdout
    assert "shards of the directory are lost" in output
    assert set(re.findall("(.*): the file is lost", output)) == list_lost_names() != set()
    run_on_cluster(cluster, "repair")
    assert run_on_cluster(cluster, "repair").stdout == "Repaired 0 problems.\n"
    assert list_lost_names() == set() and find_damaged_frames(mount, kept_names) == []
    for directory in mount.glob("shot*"):
        publish_frames(directory, "frame", 8)
        shutil.rmtree(directory)
    run_on_cluster(cluster, "fsck")


def test_repair_changes_nothing_in_an_intact_cluster_under_load(start_cluster):
    def create_and_remove_directories():
        while not stop_event.is_set():
            (cluster.mounts[0] / "directory").mkdir()
            (cluster.mounts[0] / "directory").rmdir()

    cluster = start_cluster(2, 1)
    load = PublishLoad()
    stop_event = threading.Event()
    with load.run_threads(cluster.mounts, "frame", 2), ThreadPoolExecutor(1) as executor:
        future = executor.submit(create_and_remove_directories)
        outputs = {run_on_cluster(cluster, "repair", check=False).stdout for _ in range(20)}
        stop_event.set()
    future.result()
    assert outputs == {"Repaired 0 problems.\n"} and load.errors == []


def test_administration_needs_the_admin_key(start_cluster):
    cluster = start_cluster(1, 0)
    commands = [["heal", "wait"], ["fsck"], ["repair"], ["server", "check-stop", "--index", 0],
                ["server", "replace", "--index", 0, "--address", make_new_address(cluster, 0)],
                ["server", "recover", "--index", 0, "--accept-data-loss"]]
    config_text = cluster.config.read_text()
    admin_key = cluster.directory / "admin.key"
    admin_key.write_text(os.urandom(32).hex())
    for command in commands:
        expect_failure(cluster, "key", *command)
    admin_key.unlink()
    for command in [*commands, ["server", "adopt", "--index", 0], ["server", "--index", 0]]:
        expect_failure(cluster, "need the admin key", *command)
    assert cluster.config.read_text() == config_text
    run_on_cluster(cluster, "put", cluster.config, "/file")
    assert run_on_cluster(cluster, "ls").stdout == "file\n"
    assert get_status(cluster)["voting_count"] == 3


def test_subcommands_take_the_configuration_from_the_environment(start_cluster, monkeypatch):
    monkeypatch.setenv("MENDFS_CONFIG", str(start_cluster(1, 0).config))
    assert "Safe" in run_mendfs("server", "check-stop", "--index", 0).stdout
