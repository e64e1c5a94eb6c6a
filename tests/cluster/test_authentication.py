"""A server refuses wrong keys and malformed bytes, and keeps serving."""

import os
import random
import shutil
import socket
import time
from contextlib import ExitStack, suppress

import pytest

from frames import find_damaged_frames, publish_frames
from local_cluster import MENDFS_BINARY, run_command, run_mendfs

pytestmark = pytest.mark.sanitized


def check_all_servers_serve(cluster):
    assert find_damaged_frames(cluster.mounts[1], publish_frames(cluster.mounts[0], "frame", 10)) == []
    cluster.wait_for_heal()


def copy_config_to_other_keys(cluster, start_cluster):
    """Returns the path of a configuration that names the servers of cluster and the keys of another one."""
    other_cluster = start_cluster(1, 0, "other")
    other_cluster.stop()
    return shutil.copy(cluster.config, other_cluster.config)


def test_wrong_key_is_refused(cluster, start_cluster, work_directory):
    config = copy_config_to_other_keys(cluster, start_cluster)
    (work_directory / "mount").mkdir()
    for command in [["heal", "status"], ["heal", "wait"], ["bench", "publish", "--duration", 1],
                    ["mount", "--foreground", work_directory / "mount"]]:
        result = run_mendfs(*command, "--config", config, check=False)
        assert result.returncode == 1, command
        assert "key" in result.stderr, command
    check_all_servers_serve(cluster)


@pytest.mark.parametrize("dead_server_indexes", [(), (0, 1)])
def test_allow_unavailable_refuses_a_wrong_key(cluster, start_cluster, work_directory, dead_server_indexes):
    config = copy_config_to_other_keys(cluster, start_cluster)
    mount_point = work_directory / "mount"
    mount_point.mkdir()
    with cluster.kill_temporarily(*dead_server_indexes):
        result = run_mendfs("mount", "--foreground", "--config", config, "-o", "noexec,allow_unavailable",
                            mount_point, check=False, timeout_seconds=60)
    assert result.returncode == 1
    assert "different client keys" in result.stderr
    with pytest.raises(OSError, match="not connected"):
        mount_point.stat()


def test_malformed_bytes_close_the_connection(cluster):
    generator = random.Random(1)
    tls_record_prefix = b"\x16\x03\x01"
    payloads = [b"", b"\0" * 64, b"\xff" * 64, b"GET / HTTP/1.1\r\n\r\n", generator.randbytes(32 << 20),
                tls_record_prefix + b"\xff\xff", tls_record_prefix + b"\x00\x04\x01\xff\xff\xff"]
    client_hello_header = tls_record_prefix + b"\x01\x00\x01\x00\x00\xfc"
    payloads += [client_hello_header + generator.randbytes(252) for _ in range(50)]
    for payload in payloads:
        with socket.create_connection(cluster.get_server_address(0), timeout=30) as connection:
            with suppress(ConnectionError):
                connection.sendall(payload)
                with suppress(OSError):
                    connection.shutdown(socket.SHUT_WR)
                assert len(connection.makefile("rb").read()) < 100  # At most a TLS alert, then EOF.
    check_all_servers_serve(cluster)


def test_unauthenticated_connections_leave_descriptors_to_the_store(cluster):
    descriptor_limit = 400
    cluster.control_server("kill", 0, 1, 2)
    cluster.control_server("start", 0, 1, 2, command_prefix=["prlimit", f"--nofile={descriptor_limit}"])
    cluster.wait_for_heal()
    with ExitStack() as connections:
        for server_index in range(2):
            for _ in range(descriptor_limit):
                connections.enter_context(socket.create_connection(cluster.get_server_address(server_index)))
        time.sleep(0.5)
        descriptors = os.listdir(f"/proc/{cluster.get_process_id('server', 0)}/fd")
        assert len(descriptors) <= descriptor_limit / 2
        check_all_servers_serve(cluster)


@pytest.mark.parametrize("options, is_encrypted", [([], True), (["--no-encryption"], False)])
def test_new_cluster_is_encrypted_by_default(work_directory, options, is_encrypted):
    run_mendfs("format", "cluster", work_directory, *options, "127.0.0.2:1", "127.0.0.3:1", "127.0.0.4:1")
    assert f"encryption = {str(is_encrypted).lower()}" in (work_directory / "cluster.toml").read_text()


def test_configuration_without_the_key_encrypts_traffic(start_cluster, work_directory):
    cluster = start_cluster(1, 0)
    config = cluster.config.with_name("default.toml")
    config.write_text(cluster.config.read_text().replace("encryption = false\n", ""))
    for path, is_readable in ((cluster.config, True), (config, False)):
        # LeakSanitizer does not work under ptrace.
        trace = run_command("strace", "-f", "-s", 10000, "-e", "trace=sendto,sendmsg", "-E",
                            "ASAN_OPTIONS=detect_leaks=0", MENDFS_BINARY, "put", "/dev/null", "/confidential",
                            "--config", path).stderr
        assert ("confidential" in trace) == is_readable
