"""Help, usage errors, and deployment from a configuration file without `mendfs cluster`."""

import os
import shutil
import subprocess
from contextlib import ExitStack

import pytest

from frames import find_damaged_frames, publish_frames
from local_cluster import MENDFS_BINARY, run_command, run_mendfs


@pytest.mark.parametrize("command, expected_text", [
    ("", "cluster"), ("server", "--listen"), ("server adopt", "--index"), ("mount", "--foreground"),
    ("format cluster", "FAILURE_DOMAIN"), ("format server", "--directory"), ("cluster up", "--sets"),
    ("cluster wipe", "SERVER"), ("heal status", "--json"), ("heal wait", "--config"),
    ("bench publish", "--clients"),
])
def test_help(command, expected_text):
    assert expected_text in run_mendfs(*command.split(), "--help").stdout


@pytest.mark.parametrize("command, exit_status, cause", [
    ("", 2, "subcommand is required"),
    ("clutser up", 2, "clutser"),
    ("heal wait", 2, "--config"),
    ("server --config {0}/absent.toml", 2, "--index"),
    ("cluster up {0} --sets 0", 2, "--sets"),
    ("cluster up {0} --mounts many", 2, "--mounts"),
    ("cluster kill {0} -1", 2, "SERVER"),
    ("cluster down {0}", 1, "cluster.toml"),
    ("cluster up {0}/invalid.toml/cluster", 1, "invalid.toml/cluster"),
    ("heal status --config {0}/absent.toml", 1, "absent.toml"),
    ("heal status --config {0}/invalid.toml", 1, "invalid.toml"),
    ("mount --config {0}/absent.toml {0}", 1, "absent.toml"),
    ("format cluster {0} a.invalid:1 b.invalid:1", 1, "multiple of 3"),
    ("format cluster {0} a.invalid:1 b.invalid:1 c.invalid", 1, "c.invalid"),
    ("format cluster {0} a.invalid:1 a.invalid:2 b.invalid:1", 1, 'failure domain "a.invalid"'),
])
def test_invalid_input_names_the_cause(work_directory, command, exit_status, cause):
    (work_directory / "invalid.toml").write_text("[[")
    result = run_mendfs(*command.format(work_directory).split(), check=False)
    assert result.returncode == exit_status
    assert cause in result.stderr
    if command.startswith("mount"):
        run_command("fusermount3", "-u", work_directory)  # A failed mount covers its mount point.
    assert os.listdir(work_directory) == ["invalid.toml"]


@pytest.mark.parametrize("command", ["heal status", "heal wait", "status", "server check-stop --index 0"])
def test_config_option_overrides_the_environment(work_directory, monkeypatch, command):
    monkeypatch.setenv("MENDFS_CONFIG", str(work_directory / "environment.toml"))
    result = subprocess.run([MENDFS_BINARY, *command.split(), "--config", work_directory / "option.toml"],
                            capture_output=True, text=True, timeout=60)
    assert "option.toml" in result.stderr


def test_format_spreads_each_set_over_three_failure_domains(work_directory):
    racks = "aaabbccde"
    servers = [f"host{index}.invalid:7000={rack}" for index, rack in enumerate(racks)]
    output = run_mendfs("format", "cluster", work_directory, *servers).stdout
    rows = [line.split() for line in output.splitlines()[1:10]]
    assert sorted(f"{address}={rack}" for _, _, address, rack in rows) == servers
    assert len({(set_index, rack) for _, set_index, _, rack in rows}) == len(racks)
    assert (work_directory / "admin.key").stat().st_mode & 0o777 == 0o600
    assert "already" in run_mendfs("format", "cluster", work_directory, *servers, check=False).stderr


@pytest.mark.sanitized
def test_servers_and_mounts_start_from_a_configuration_file(start_cluster, work_directory):
    stopped_cluster = start_cluster(1, 0)  # Supplies three free loopback addresses.
    stopped_cluster.stop()
    servers = ["{}:{}=rack{}".format(*stopped_cluster.get_server_address(index), index) for index in range(3)]
    run_mendfs("format", "cluster", work_directory / "server", *servers)
    config = work_directory / "server/cluster.toml"
    client = shutil.copytree(config.parent, work_directory / "client", ignore=lambda *_: ["admin.key"])
    mount = work_directory / "mount"
    mount.mkdir()

    with ExitStack() as stack:
        processes = []
        for index in range(3):
            options = ["--config", config, "--index", str(index), "--directory", work_directory / str(index)]
            run_mendfs("format", "server", *options)
            processes.append(stack.enter_context(subprocess.Popen([MENDFS_BINARY, "server", *options])))
            stack.callback(processes[-1].kill)
        run_mendfs("heal", "wait", "--config", config)

        run_mendfs("mount", "--config", client / "cluster.toml", mount)
        try:
            assert mount.is_mount()
            assert find_damaged_frames(mount, publish_frames(mount, "frame", 10)) == []
        finally:
            run_command("fusermount3", "-u", "-z", mount)
        for process in processes:
            process.terminate()
            assert process.wait(timeout=30) == 0


@pytest.mark.parametrize("host, expected_socket", [
    ("store1", "0.0.0.0:7000"), ("127.0.1.1", "127.0.1.1:7000"), ("localhost", "127.0.0.1:7000")])
def test_only_the_own_host_name_listens_on_all_addresses(work_directory, host, expected_socket):
    (work_directory / "hosts").write_text("127.0.0.1 localhost\n127.0.1.1 store1\n")
    servers = [f"{host}:7000=rack1", "127.0.0.2:7000=rack2", "127.0.0.3:7000=rack3"]
    run_mendfs("format", "cluster", work_directory, *servers)
    result = run_command("unshare", "--mount", "--net", "--pid", "--kill-child", "bash", "-euc", """
        mount --bind "$1/hosts" /etc/hosts
        ip link set lo up
        "$0" server --config "$1/cluster.toml" --index 0 --directory "$1/server" &
        until ss -Hltn | grep :7000; do kill -0 $!; sleep 0.05; done
        """, MENDFS_BINARY, work_directory)
    assert result.stdout.split()[3] == expected_socket
