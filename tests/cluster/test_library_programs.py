"""The library in programs that exit, fork, pause, change their identity or queue many calls."""

import fcntl
import ipaddress
import os
import re
import signal
import subprocess
import time

import pytest

from known_issues import check_promise, expect_failure
from local_cluster import MENDFS_BINARY, parse_report, run_command, run_until_exit
from operator_support import run_on_cluster

PROGRAM = MENDFS_BINARY.with_name("library_scenarios")
# Servers delete a replaced inode after 10 s.
PAUSE_SECONDS = 15


def start_scenario(cluster, scenario):
    return subprocess.Popen([PROGRAM, cluster.config, scenario], stdin=subprocess.PIPE,
                            stdout=subprocess.PIPE)


@pytest.mark.parametrize("scenario", ["identity", "fork", "queued_writes", "queued_publishes",
                                      "queued_renames", "queued_links", "memory_limit", "descriptor_limit",
                                      "special_attributes", "acls", "local_calls"])
def test_scenario_has_no_failed_call(start_cluster, scenario):
    assert run_command(PROGRAM, start_cluster(1, 0).config, scenario, timeout_seconds=240).stdout[:200] == ""


def test_fork_beside_host_lookups(start_cluster):
    """Only getaddrinfo parses an address that is written as one number."""
    cluster = start_cluster(1, 0)
    text, count = re.subn(r"127(\.\d+){3}", lambda match: str(int(ipaddress.ip_address(match[0]))),
                          cluster.config.read_text())
    assert count >= 3
    config = cluster.config.with_name("host_names.toml")
    config.write_text(text)
    run_command(PROGRAM, config, "fork", timeout_seconds=240)


def test_exit_beside_a_publish_does_not_abort(start_cluster):
    cluster = start_cluster(3, 0)
    run_command(PROGRAM, cluster.config, "global_client")
    assert run_on_cluster(cluster, "get", "/frame", "-").stdout == "x" * (1 << 20)
    for _ in range(20):
        run_command(PROGRAM, cluster.config, "exit")


@expect_failure("OpenSSL's exit handler frees its state beside the client's thread", is_race=True)
def test_exit_does_not_abort_if_openssl_was_initialized_first(start_cluster):
    cluster = start_cluster(1, 0)
    for _ in range(10):
        result = run_command("prlimit", "--core=0", "env", "INITIALIZE_OPENSSL_FIRST=1", PROGRAM,
                             cluster.config, "exit", check=False)
        check_promise(result.returncode >= 0, result)
        assert result.returncode == 0, result


def test_small_pieces_of_a_stream_share_a_blob(start_cluster):
    cluster = start_cluster(1, 0)
    run_command(PROGRAM, cluster.config, "small_pieces")
    assert run_on_cluster(cluster, "get", "/frame", "-").stdout == "x" * 320_000
    report = parse_report(run_on_cluster(cluster, "locate", "--json", "/frame"))
    assert report["data"]["checked_blob_count"] == 1


def test_library_logs_to_the_standard_error(start_cluster):
    cluster = start_cluster(1, 1)
    result = run_command(PROGRAM, cluster.config, "slow_call")
    assert result.stdout == "" and "library operation" in result.stderr
    (cluster.mounts[0] / "frame").write_text("content\n")
    with start_scenario(cluster, "print_locked_file") as holder:
        assert holder.stdout.readline() == b"content\n"
        holder.kill()
    assert run_command(PROGRAM, cluster.config, "print_locked_file").stdout == "content\n"


def test_full_pipe_of_the_log_blocks_no_library_call(start_cluster):
    read_end, write_end = os.pipe()
    with open(read_end), open(write_end) as pipe:
        os.write(write_end, bytes(fcntl.fcntl(pipe, fcntl.F_GETPIPE_SZ)))
        subprocess.run([PROGRAM, start_cluster(1, 0).config, "slow_call"], stderr=pipe, check=True,
                       timeout=60)


def test_paused_client_gets_no_estale_by_path(start_cluster):
    cluster = start_cluster(1, 1)
    mount = cluster.mounts[0]
    (mount / "shot").mkdir()
    (mount / "latest").symlink_to("shot")

    def replace_link(stop_event):
        while not stop_event.is_set():
            os.symlink("shot", mount / "next")
            os.rename(mount / "next", mount / "latest")

    with start_scenario(cluster, "call_through_link") as caller:
        with run_until_exit([replace_link]):
            assert caller.stdout.readline() == b"started\n"
            time.sleep(1)
            caller.send_signal(signal.SIGSTOP)
            time.sleep(1)
        time.sleep(PAUSE_SECONDS)
        caller.send_signal(signal.SIGCONT)
        caller.communicate(timeout=120)
    assert caller.returncode == 0
