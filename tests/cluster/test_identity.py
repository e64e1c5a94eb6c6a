"""A wrong configuration or directory gives an error that names the difference, and changes nothing."""

import errno
import os
import re
import shutil
from contextlib import ExitStack
from pathlib import Path

import pytest

from corrupting_proxy import run_proxy
from local_cluster import REPOSITORY, get_error_code, run_command, run_mendfs, wait_until
from operator_support import run_in_background


def write_config(cluster, server_addresses):
    header = cluster.config.read_text().split("[[sets]]")[0]
    servers = [f'{{ address = "{address}" }}' for address in server_addresses]
    config = cluster.config.with_name("edited.toml")
    config.write_text(header + "".join(f"[[sets]]\nservers = [{', '.join(servers[index:index + 3])}]\n"
                                       for index in range(0, len(servers), 3)))
    return config


def list_addresses(cluster):
    return ["%s:%d" % cluster.get_server_address(index) for index in range(cluster.server_count)]


@pytest.fixture
def make_alias():
    """Returns a function that gives a server a second address, since a configuration may not repeat one."""
    with ExitStack() as stack:
        yield lambda cluster, server_index: stack.enter_context(
            run_proxy(cluster.get_server_address(server_index), lambda data, _is_request: data))


def put_text(config, path, text, check=True):
    source = config.with_name("source")
    source.write_text(text)
    return run_mendfs("put", "--config", config, source, path, check=check)


@pytest.mark.parametrize("edit_addresses, expected_pattern", [
    (lambda addresses: addresses[:3], "expected set count 1, found set count 2"),
    (lambda addresses: addresses + [address.split(":")[0] + f":{21000 + index}"
                                    for index, address in enumerate(addresses[:3])],
     "expected set count 3, found set count 2"),
    (lambda addresses: addresses[3:] + addresses[:3],
     r"expected server (0, found server 3|3, found server 0)"),
    (lambda addresses: [addresses[1], addresses[0], *addresses[2:]], "expected server 0, found server 1"),
], ids=["removed_set", "added_set", "reordered_sets", "swapped_addresses"])
def test_wrong_map_is_refused(start_cluster, work_directory, edit_addresses, expected_pattern):
    cluster = start_cluster(set_count=2, mount_count=0)
    names = [f"frame-{index}" for index in range(6)]
    for name in names:
        put_text(cluster.config, f"/{name}", name)
    config = write_config(cluster, edit_addresses(list_addresses(cluster)))
    (work_directory / "mount").mkdir()
    results = [run_mendfs(*command, "--config", config, check=False, timeout_seconds=60) for command in (
        ["ls", "/"], ["get", "/frame-0", "-"], ["fsck"], ["heal", "wait"], ["status"],
        ["mount", "--foreground", "-o", "allow_unavailable", work_directory / "mount"])]
    for result in [*results, put_text(config, "/new", "new", check=False)]:
        assert result.returncode != 0 and re.search(expected_pattern, result.stdout + result.stderr), result
        assert "frame-" not in result.stdout
    assert run_mendfs("ls", "--config", cluster.config, "/").stdout.split() == names
    cluster.check_consistency()


def test_mount_logs_a_mismatch_outside_the_set_of_the_root(start_cluster, work_directory):
    cluster = start_cluster(set_count=3, mount_count=0)
    addresses = list_addresses(cluster)
    config = write_config(cluster, addresses[:3] + addresses[6:] + addresses[3:6])
    root, log_path = work_directory / "mount", work_directory / "mount.log"
    root.mkdir()
    with run_in_background(log_path, "mount", "--foreground", "--config", config, root):
        wait_until(lambda: str(root) in Path("/proc/self/mounts").read_text(), "the mount exists")
        assert get_error_code(lambda: os.listdir(root)) in (errno.EIO, errno.EROFS)
    assert "expected server 3, found server 6" in log_path.read_text()


@pytest.mark.parametrize("wrong_server", ["same_set", "other_cluster"])
def test_set_is_usable_with_one_wrong_address(start_cluster, make_alias, wrong_server):
    cluster = start_cluster(mount_count=0)
    addresses = list_addresses(cluster)
    addresses[0] = (make_alias(cluster, 1) if wrong_server == "same_set"
                    else list_addresses(start_cluster(1, 0, "other"))[0])
    config = write_config(cluster, addresses)
    put_text(config, "/frame", "content")
    assert run_mendfs("get", "--config", config, "/frame", "-").stdout == "content"
    expected_text = "expected server 0, found server 1" if wrong_server == "same_set" else "not in cluster"
    assert expected_text in run_mendfs("status", "--config", config, check=False).stdout


def test_one_stale_server_is_no_quorum(start_cluster, make_alias):
    cluster = start_cluster(mount_count=0)
    put_text(cluster.config, "/frame", "old")
    cluster.wait_for_heal()
    first, _, third = list_addresses(cluster)
    cluster.control_server("pause", 2)
    put_text(cluster.config, "/frame", "new")
    cluster.control_server("pause", 0, 1)
    cluster.control_server("resume", 2)
    result = run_mendfs("get", "--config", write_config(cluster, [first, make_alias(cluster, 2), third]),
                        "/frame", "-", check=False)
    assert (result.returncode, result.stdout) == (1, "")
    assert "expected server 1, found server 2" in result.stderr


def read_segments(directory):
    return {path: run_command("cksum", path).stdout for path in directory.rglob("*.segment")}


def expect_refusal(cluster, directory, expected_text):
    """Starts server 0 of cluster, whose peers vote, on directory."""
    segments = read_segments(directory)
    result = run_mendfs("server", "--config", cluster.config, "--index", 0, "--directory", directory,
                        check=False, timeout_seconds=30)
    assert result.returncode == 1 and expected_text in result.stderr, result
    assert segments and read_segments(directory) == segments


def set_store_aside(store):
    (store.parent / "mendfs-set-aside").mkdir()
    store.rename(store.parent / "mendfs-set-aside" / "0")


DAMAGES = [
    lambda store: None,
    lambda store: (store / "superblock").unlink(),
    lambda store: (store / "superblock").write_text("damaged"),
    lambda store: shutil.rmtree(store / "index"),
    lambda store: (store / "owner").unlink(),
    lambda store: (store / "owner").write_text((store / "owner").read_text().replace("server 1", "server 0")),
    set_store_aside,
]


@pytest.mark.parametrize("owner", ["other_cluster", "other_index"])
def test_store_of_another_server_is_left_alone(start_cluster, work_directory, owner):
    cluster = start_cluster(mount_count=0)
    source = cluster if owner == "other_index" else start_cluster(1, 0, "other")
    put_text(source.config, "/frame", "content")
    with source.kill_temporarily(1):
        run_command("cp", "-a", source.get_server_directory(1), work_directory / "backup")
    cluster.wait_for_heal()
    cluster.control_server("kill", 0)
    for index, damage_store in enumerate(DAMAGES):
        directory = work_directory / f"copy-{index}"
        run_command("cp", "-a", work_directory / "backup", directory)
        damage_store(directory / "mendfs-store")
        expect_refusal(cluster, directory, "holds server 1 of cluster")


@pytest.mark.parametrize("deleted_name", ["watermark", "superblock", "index"])
def test_backup_of_an_earlier_release_is_left_alone(start_cluster, work_directory, deleted_name):
    cluster = start_cluster(mount_count=0)
    run_command("tar", "--extract", "--file", REPOSITORY / "tests/cluster/fixtures/format-2.tar.xz",
                "--directory", work_directory)
    directory = work_directory / "servers" / "1"
    run_command("rm", "-rf", directory / "mendfs-store" / deleted_name)
    cluster.control_server("kill", 0)
    expect_refusal(cluster, directory, "holds server 1 of cluster")
