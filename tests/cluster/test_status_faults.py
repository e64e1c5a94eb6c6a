"""status and check-stop with faults that only clients can see."""

import os
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

from local_cluster import parse_report, wait_until
from operator_support import expect_failure, get_status, run_in_background, run_on_cluster, wait_for_states

MEBIBYTE = 1 << 20
LARGE_PACKETS = "meta length > 1500"
# Also those of a connection that has fallen back to 1,280 bytes.
FULL_PACKETS = "meta length > 1200"
# A record may be 5 s late, and its data 5 s more.
MAX_UNREPORTED_SECONDS = 10


def get_routed_status(cluster, host="admin"):
    return parse_report(cluster.run_mendfs(host, "status", "--json", check=False))


def wait_for_problem(cluster, expected_text):
    wait_until(lambda: any(expected_text in problem for problem in get_routed_status(cluster)["problems"]),
               f"status reports: {expected_text}")


def expect_refused_stop(cluster, server_index, expected_text):
    result = cluster.run_mendfs("admin", "server", "check-stop", "--index", server_index, check=False)
    assert result.returncode == 1 and expected_text in result.stderr, result


def test_idle_mount_that_cannot_reach_a_server(start_routed_cluster):
    cluster = start_routed_cluster()
    wait_until(lambda: get_routed_status(cluster)["servers"][1]["client_count"] == 1, "the mount reports")
    cluster.set_rules("ip saddr {c0} ip daddr {s2} drop")
    wait_for_problem(cluster, f"client {os.uname().nodename} cannot reach server 2")
    expect_refused_stop(cluster, 1, "cannot reach server 2")
    cluster.run_mendfs("admin", "server", "check-stop", "--index", 2)
    cluster.kill_process("c0")
    wait_until(lambda: get_routed_status(cluster)["health"] == "healthy", "the report ends with its client")


def test_large_packets_of_a_client_are_dropped(start_routed_cluster):
    cluster = start_routed_cluster(mtu=9000)
    cluster.set_rules(f"ip saddr {{s2}} ip daddr {{c0}} {LARGE_PACKETS} drop")
    wait_for_problem(cluster, "cannot reach server 2: small messages get a reply")
    expect_refused_stop(cluster, 0, "cannot reach server 2")
    cluster.drop_packets(["c0"], LARGE_PACKETS)
    assert get_routed_status(cluster, "c0")["health"] == "degraded"
    cluster.drop_packets(["c0"], FULL_PACKETS)
    assert get_routed_status(cluster, "c0")["health"] == "unavailable"


def test_server_that_cannot_copy_a_small_backlog(start_routed_cluster):
    """Small writes still reach the server, and outnumber its backlog."""
    def write_small_file():
        while not is_finished.wait(0.02):
            os.truncate(cluster.mounts[0] / "small", 0)

    cluster = start_routed_cluster(mtu=9000)
    cluster.set_rules(f"ip saddr != {{admin}} ip daddr {{s2}} {FULL_PACKETS} drop")
    (cluster.mounts[0] / "frame").write_bytes(os.urandom(4 * MEBIBYTE))
    (cluster.mounts[0] / "small").touch()
    is_finished = threading.Event()
    with ThreadPoolExecutor() as executor, ExitStack() as stack:
        writer = executor.submit(write_small_file)
        stack.callback(is_finished.set)
        time.sleep(MAX_UNREPORTED_SECONDS)
        for _ in range(20):
            status = get_routed_status(cluster)
            server = status["servers"][2]
            assert (status["health"], server["is_behind"]) == ("degraded", True), server
            assert server["data_bytes"] < MEBIBYTE
    writer.result()
    cluster.set_rules()
    wait_until(lambda: get_routed_status(cluster)["health"] == "healthy", "the repair")
    assert get_routed_status(cluster)["servers"][2]["data_bytes"] >= 4 * MEBIBYTE


def test_peer_with_another_client_key(start_cluster, work_directory):
    cluster = start_cluster(1, 0)
    other_directory = work_directory / "other"
    other_directory.mkdir()
    for name in ["cluster.toml", "client.key", "admin.key"]:
        shutil.copy(cluster.directory / name, other_directory)
    key_text = (other_directory / "client.key").read_text()
    (other_directory / "client.key").write_text(("1" if key_text[0] == "0" else "0") + key_text[1:])
    cluster.control_server("kill", 2)
    with run_in_background(work_directory / "other.log", "server", "--index", 2,
                           "--config", other_directory / "cluster.toml",
                           "--directory", cluster.get_server_directory(2)):
        cluster.wait_for_heal()
        wait_for_states(cluster, "voting", "voting", "unreachable")
        expect_failure(cluster, "server 2 is unreachable", "server", "check-stop", "--index", 0)
        run_on_cluster(cluster, "server", "check-stop", "--index", 2)
    cluster.control_server("start", 2)


def test_figures_of_a_stopped_set_are_unknown(start_cluster):
    cluster = start_cluster(2, 0)
    with cluster.kill_temporarily(3, 4, 5):
        status = get_status(cluster)
        for field in ["capacity_bytes", "free_bytes", "single_copy_bytes", "pending_count", "repair_count"]:
            assert status[field] is None, field
        assert status["sets"][0]["capacity_bytes"] > 0 and status["sets"][0]["single_copy_bytes"] == 0
        assert "Capacity:  unknown" in run_on_cluster(cluster, "status", check=False).stdout
