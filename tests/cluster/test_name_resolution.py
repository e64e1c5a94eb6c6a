"""Host names with dead or slow nameservers, which are mocks in the network namespace of a client."""

import os
import subprocess
import sys
from contextlib import contextmanager
from pathlib import Path

import pytest

from local_cluster import MENDFS_BINARY, run_command, wait_until

SILENT_SECONDS = 3600


@contextmanager
def run_nameservers(cluster, delays_seconds):
    """Yields a function that makes a mendfs command with host names and with these nameservers."""
    text = cluster.config.read_text()
    for server in cluster.servers:
        text = text.replace(cluster.addresses[server], f"{server}.test")
    config = cluster.config.with_name("names.toml")
    config.write_text(text)
    addresses = [f"127.0.0.{2 + index}" for index in range(len(delays_seconds))]
    resolver_config = cluster.directory / "resolv.conf"
    resolver_config.write_text("".join(f"nameserver {address}\n" for address in addresses))

    def make_command(*arguments):
        return cluster.make_command(
            "admin", "unshare", "--mount", "sh", "-c", 'mount --bind "$0" /etc/resolv.conf && exec "$@"',
            resolver_config, MENDFS_BINARY, *arguments, "--config", config)

    cluster.run_shell("admin", "ip link set lo up")
    processes = [subprocess.Popen(
        cluster.make_command("admin", sys.executable, Path(__file__).with_name("mock_nameserver.py"), address,
                             delay_seconds, *map("=".join, cluster.addresses.items())),
        stdout=subprocess.PIPE) for address, delay_seconds in zip(addresses, delays_seconds)]
    try:
        assert all(process.stdout.readline() for process in processes)
        yield make_command
    finally:
        for process in processes:
            process.kill()
            process.communicate()


@pytest.mark.parametrize("delays_seconds", [[SILENT_SECONDS, 0], [SILENT_SECONDS, SILENT_SECONDS, 0], [1.5]],
                         ids=["one_dead", "two_dead", "slow"])
def test_commands_work_with_impaired_nameservers(start_routed_cluster, delays_seconds):
    cluster = start_routed_cluster(set_count=2, mount_count=0)
    with run_nameservers(cluster, delays_seconds) as make_command:
        run_command(*make_command("put", __file__, "/shot"))
        assert run_command(*make_command("ls", "/")).stdout.split() == ["shot"]
        run_command(*make_command("status"))


def test_second_address_is_used_if_the_first_drops_packets(start_routed_cluster):
    cluster = start_routed_cluster()
    text, hosts_path = cluster.config.read_text(), cluster.directory / "hosts"
    cluster.drop_packets(["c0"])
    for server in cluster.servers:
        text = text.replace(cluster.addresses[server], f"{server}.test")
    config = cluster.config.with_name("names.toml")
    config.write_text(text)
    hosts_path.write_text("".join(f"{cluster.addresses[host]} {server}.test\n"
                                  for server in cluster.servers for host in ("c0", server)))
    run_command(*cluster.make_command(
        "admin", "unshare", "--mount", "sh", "-c", 'mount --bind "$0" /etc/hosts && exec "$@"', hosts_path,
        "env", "RESOLV_MULTI=on", MENDFS_BINARY, "put", __file__, "/shot", "--config", config))


def test_errors_name_dns(start_routed_cluster):
    cluster = start_routed_cluster(mount_count=0)
    with run_nameservers(cluster, [SILENT_SECONDS]) as make_command:
        for arguments in (["ls", "/"], ["status"]):
            result = run_command(*make_command(*arguments), check=False)
            assert result.returncode != 0 and "DNS has not answered for host s0.test" in (
                result.stdout + result.stderr)


def test_mount_reconnects_without_any_nameserver(start_routed_cluster, work_directory):
    cluster = start_routed_cluster(mount_count=0)
    (work_directory / "mount").mkdir()
    with run_nameservers(cluster, [0]) as make_command:
        process = subprocess.Popen(make_command("mount", "--foreground", work_directory / "mount"))
        cluster.callback(process.wait)
        cluster.callback(process.kill)
        # The mount exists only in the mount namespace of its process.
        root = Path(f"/proc/{process.pid}/root{work_directory}/mount")
        wait_until(lambda: os.path.ismount(root), "the mount exists")
        (root / "before").write_text("content")
    for server in cluster.servers:
        cluster.kill_process(server)
        cluster.start_process(server)
    cluster.wait_for_heal()
    (root / "after").write_text("content")
    assert sorted(os.listdir(root)) == ["after", "before"]
