"""`mendfs top`, with clients that have host names of their own."""

import os
import pty
import re
import subprocess
from contextlib import contextmanager

import pytest

from local_cluster import MENDFS_BINARY, parse_report, run_command, run_until_exit, wait_until
from operator_support import expect_failure, run_on_cluster

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="a UTS namespace needs root")

RUN_WITH_HOST_NAME = ["unshare", "--uts", "sh", "-c",
                      'printf %s "$0" >/proc/sys/kernel/hostname && exec "$@"']


@contextmanager
def mount_on_host(cluster, host_name):
    """Yields the mount point and the process id."""
    mount_point = cluster.directory / f"mount-{host_name.encode().hex()}"
    mount_point.mkdir()
    with subprocess.Popen([*RUN_WITH_HOST_NAME, host_name, MENDFS_BINARY, "mount", "--foreground", "--config",
                           cluster.config, mount_point]) as process:
        try:
            wait_until(mount_point.is_mount, "the mount")
            yield mount_point, process.pid
        finally:
            process.terminate()


def sample_load(cluster, *options):
    return parse_report(run_on_cluster(cluster, "top", "--json", "--interval", 1, *options))


def repeat_until_stopped(operation):
    def run_worker(stop_event):
        while not stop_event.is_set():
            operation()

    return run_worker


def wait_for_sample(cluster, condition, *options):
    """A stalled machine can leave any single sample empty or incomplete."""
    samples = []
    wait_until(lambda: samples.append(sample_load(cluster, *options)) or condition(samples[-1]), "the sample")
    return samples[-1]


def wait_for_busiest_host(cluster, host_name, rate_name, min_rate, *options):
    def is_host_busiest(report):
        return report["sampled_server_count"] == report["server_count"] and any(
            client["host"] == host_name and client[rate_name] > min_rate for client in report["clients"][:1])

    return wait_for_sample(cluster, is_host_busiest, *options)


def test_top_names_the_busiest_hosts(start_cluster):
    cluster = start_cluster(set_count=2, mount_count=0)
    version = run_command(MENDFS_BINARY, "--version").stdout.split()[1]
    read_command = [*RUN_WITH_HOST_NAME, "reader", MENDFS_BINARY, "get", "--config", cluster.config, "/large",
                    "/dev/null"]
    with mount_on_host(cluster, "writer") as (writer, writer_id), mount_on_host(cluster, "idle\x1b[31m"):
        (writer / "large").write_bytes(bytes(range(256)) * (1 << 16))
        with run_until_exit([repeat_until_stopped(lambda: (writer / "frame").write_text("pixels")),
                             repeat_until_stopped(lambda: run_command(*read_command))]):
            report = wait_for_busiest_host(cluster, "writer", "writes_per_second", 0, "--sort", "writes")
            by_bytes = wait_for_busiest_host(cluster, "reader", "received_bytes_per_second", 1e6,
                                             "--sort", "bytes", "--count", 1)
            text = run_on_cluster(cluster, "top", "--interval", 1).stdout
    clients = {client["host"]: client for client in report["clients"]}
    assert set(clients) - {"reader"} == {"writer", "idle\x1b[31m"}  # Neither the servers nor top itself.
    assert (clients["writer"]["versions"], clients["writer"]["process_ids"]) == ([version], [writer_id])
    assert clients["writer"]["address"].startswith("127.")
    assert clients["idle\x1b[31m"]["writes_per_second"] == 0
    assert report["requests_per_second"] == pytest.approx(
        sum(client["requests_per_second"] for client in clients.values()), abs=0.1)
    assert (report["server_count"], report["sampled_server_count"]) == (6, 6)
    [busiest] = by_bytes["clients"]
    assert busiest["received_bytes_per_second"] > busiest["sent_bytes_per_second"]
    assert re.search(rf"(?m)^writer +\d+ +\d+% .* {version} +127\.\S+ +{writer_id}$", text)
    assert "idle" in text and "\x1b" not in text


def test_short_lived_processes_count_for_their_host(start_cluster):
    cluster = start_cluster(mount_count=0)
    command = [*RUN_WITH_HOST_NAME, "script", MENDFS_BINARY, "put", "--config", cluster.config, __file__,
               "/file"]
    with run_until_exit([repeat_until_stopped(lambda: run_command(*command))]):
        [client] = wait_for_busiest_host(cluster, "script", "writes_per_second", 0)["clients"]
    assert len(client["versions"]) == 1
    wait_until(lambda: sample_load(cluster)["clients"] == [], "the host is no longer listed")


def test_top_reports_servers_that_do_not_answer(start_cluster):
    cluster = start_cluster(mount_count=1)
    cluster.control_server("pause", 0)
    wait_until(lambda: "only 2 of 3 servers" in run_on_cluster(cluster, "top", "--interval", 1).stdout,
               "a sample of the two other servers")
    cluster.control_server("kill", 0)
    report = wait_for_sample(cluster, lambda report: report["sampled_server_count"] == 2)
    assert [client["host"] for client in report["clients"]] == [os.uname().nodename]
    cluster.control_server("kill", 1, 2)
    expect_failure(cluster, "no server answers", "top")


def test_top_repeats_on_a_terminal(start_cluster):
    cluster = start_cluster(mount_count=0)
    controller, terminal = pty.openpty()
    with subprocess.Popen([MENDFS_BINARY, "top", "--config", cluster.config, "--interval", "1"],
                          stdout=terminal) as process:
        os.close(terminal)
        output = b""
        while output.count(b"REQUESTS/S") < 2:
            output += os.read(controller, 4096)
        process.terminate()
    os.close(controller)
