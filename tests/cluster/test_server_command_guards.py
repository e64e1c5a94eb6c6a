"""`mendfs server` and its subcommands with wrong keys, missing failure domains, and after a recovery."""

import secrets
import shutil
from contextlib import contextmanager

from local_cluster import wait_until
from operator_support import expect_failure, get_status, recover_from, run_in_background, run_on_cluster

NEVER_SECONDS = 100000


@contextmanager
def run_server_with_other_key(cluster, work_directory, server_index, key_name):
    """Requires that the server is stopped."""
    config_directory = work_directory / "other_keys"
    config_directory.mkdir()
    for name in ("cluster.toml", "client.key", "admin.key"):
        shutil.copy(cluster.directory / name, config_directory)
    (config_directory / key_name).write_text(secrets.token_hex(32) + "\n")
    log_path = work_directory / "other_keys.log"
    with run_in_background(log_path, "server", "--index", server_index,
                           "--config", config_directory / "cluster.toml",
                           "--directory", cluster.get_server_directory(server_index)):
        wait_until(lambda: "listens on" in log_path.read_text(), f"server {server_index} listens")
        yield


def test_recover_refuses_while_a_peer_rejects_the_admin_key(start_cluster, work_directory):
    cluster = start_cluster(2, 0)
    cluster.control_server("kill", 0, 1, 2)
    with run_server_with_other_key(cluster, work_directory, 1, "admin.key"):
        expect_failure(cluster, "server 1 at", "server", "recover", "--index", 0, "--accept-data-loss")
    expect_failure(cluster, "add --accept-data-loss", "server", "recover", "--index", 0)


def test_spare_with_another_client_key_replaces_no_member(start_with_spares, work_directory):
    cluster = start_with_spares(1, NEVER_SECONDS, mount_count=0)
    cluster.control_server("kill", 3)
    with run_server_with_other_key(cluster, work_directory, 3, "client.key"):
        expect_failure(cluster, "different client keys", "server", "replace", "--index", 1)


def test_free_spare_takes_over_instead_of_one_with_another_client_key(start_with_spares, work_directory):
    cluster = start_with_spares(2, 2, mount_count=0)
    cluster.control_server("kill", 3, 4)
    with run_server_with_other_key(cluster, work_directory, 3, "client.key"):
        cluster.control_server("kill", 1)
        log_path = work_directory / "other_keys.log"
        wait_until(lambda: "replaces no member, because it cannot connect" in log_path.read_text(),
                   "server 3 refuses the replacement")
        cluster.control_server("start", 4)
        cluster.wait_for_heal()
        assert [server["index"] for server in get_status(cluster)["servers"]] == [0, 4, 2]


def test_spares_replace_the_lost_members_after_recover(start_with_spares):
    cluster = start_with_spares(2, NEVER_SECONDS, mount_count=0)
    run_on_cluster(cluster, "put", cluster.config, "/file")
    cluster.wait_for_heal()
    cluster.control_server("kill", 0, 1, 2)
    cluster.control_server("wipe", 1, 2)
    recover_from(cluster, 0, 1, 2)
    cluster.control_server("start", 0)
    for voting_count, index in enumerate([1, 2], 1):
        wait_until(lambda: [server["state"] for server in get_status(cluster)["servers"]].count("voting")
                   == voting_count, f"{voting_count} voting members")
        run_on_cluster(cluster, "server", "replace", "--index", index)
    cluster.wait_for_heal()
    assert [server["index"] for server in get_status(cluster)["servers"]] == [0, 3, 4]
    assert run_on_cluster(cluster, "get", "/file", "-").stdout == cluster.config.read_text()


def test_two_spares_of_one_host_without_a_domain_do_not_join_one_set(start_with_spares):
    cluster = start_with_spares(2, NEVER_SECONDS, mount_count=0)
    cluster.stop()
    text = cluster.config.read_text()
    for index in range(3):
        address = '"%s:%d"' % cluster.get_server_address(index)
        text = text.replace(address, f'{address}, failure_domain = "rack{index}"')
    cluster.config.write_text(text)
    cluster.start()
    wait_until(lambda: get_status(cluster)["free_spare_count"] == 2, "two free spares")
    run_on_cluster(cluster, "server", "replace", "--index", 1, "--spare", 3)
    cluster.wait_for_heal()
    expect_failure(cluster, "same failure domain", "server", "replace", "--index", 2, "--spare", 4)
