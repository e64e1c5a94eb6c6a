"""The publish workloads on 4 sets and 4 mounts, healthy and while servers are killed and restarted."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from local_cluster import wait_until

WORKLOADS = {
    "skewed_races": "--threads 32 --frame-size 16K --zipf 1.1 --race-fraction 0.2 --race-threads 4 "
                    "--verify-fraction 0.5 --verify-after 2000",
    "one_name": "--threads 20 --readers 8 --hot-names 1 --frame-size 16K --verify-fraction 0.2",
}


def check_report(report):
    assert report["errors"] == {}
    assert report["verification_failures"] == {}
    assert report["blocked_threads"] == 0
    assert report["frames"] > 0
    assert report["verifications"] > 0


@pytest.mark.parametrize("workload", WORKLOADS)
def test_healthy_cluster(start_cluster, workload):
    cluster = start_cluster(4, 4)
    check_report(cluster.run_frame_load(5, "--run-name", "run", *WORKLOADS[workload].split()))
    assert list((cluster.mounts[0] / "run").glob("*/*.tmp*")) == []
    cluster.wait_for_heal()


def test_open_loop_latency_includes_the_queueing_during_a_stall(cluster):
    """A stall of 1.5 s delays a quarter of the frames, although only 4 of them are in progress."""
    with ThreadPoolExecutor(1) as executor:
        load = executor.submit(cluster.run_frame_load, 6, "--rate", 200, "--threads", 4, "--directories", 1,
                               "--frame-size", "4K", "--run-name", "run", "--verify-after", 100)
        wait_until(lambda: any(cluster.mounts[1].glob("run/d0/*.exr")), "the first frame")
        cluster.control_server("pause", 0, 1)
        time.sleep(1.5)
        cluster.control_server("resume", 0, 1)
        report = load.result()
    check_report(report)
    assert report["p99_ms"] > 1000
    assert report["frames"] + report["unstarted_frames"] == 1200


@pytest.mark.quick
@pytest.mark.sanitized
@pytest.mark.parametrize("workload", WORKLOADS)
def test_each_server_is_killed_and_restarted(start_cluster, workload):
    cluster = start_cluster(4, 4)
    pending_indexes = list(range(cluster.server_count))
    with ThreadPoolExecutor(1) as executor:
        while pending_indexes:
            load = executor.submit(cluster.run_frame_load, 8, *WORKLOADS[workload].split())
            while pending_indexes and not load.done():
                time.sleep(0.3)
                with cluster.kill_temporarily(pending_indexes.pop()):
                    time.sleep(0.5)
                cluster.wait_for_heal()
            check_report(load.result())


@pytest.mark.quick
@pytest.mark.sanitized
@pytest.mark.parametrize("size", [4096, 3 << 20])
def test_publish_benchmark(start_cluster, size):
    report = start_cluster(2, 0).run_publish_benchmark(client_count=16, size=size, duration_seconds=1)
    assert report["error_count"] == 0
    assert report["publishes_per_second"] > 0
    assert 0 < report["p99_ms"] <= report["max_ms"]
