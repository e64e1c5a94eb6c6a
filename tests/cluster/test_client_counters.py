"""The counters and the slow-call log of a mount."""

import fcntl
import json
import os
import re
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from local_cluster import wait_until


def read_counters(mount):
    return json.loads(os.getxattr(mount, "system.mendfs.counters"))


def test_counts_calls_errors_and_requests(cluster):
    mount = cluster.mounts[0]
    (mount / "directory").mkdir()
    for index in range(10):
        (mount / "directory" / f"frame{index}.tmp").write_bytes(b"content")
        (mount / "directory" / f"frame{index}.tmp").rename(mount / "directory" / f"frame{index}")
    with pytest.raises(OSError):
        (mount / "directory").rmdir()
    counters = read_counters(mount)
    for operation in ("create", "write", "rename"):
        assert counters[operation]["calls"] == sum(counters[operation]["latency_buckets"]) == 10
        assert counters[operation]["errors"] == 0
        assert counters[operation]["requests"] >= 20
    assert counters["rmdir"]["errors"] == 1
    assert "create" not in read_counters(cluster.mounts[1])
    assert os.listxattr(mount) == []


def test_counters_are_readable_without_servers(cluster):
    with cluster.kill_temporarily(0, 1, 2):
        time.sleep(1.5)  # The leases expire.
        assert read_counters(cluster.mounts[0])["background"]["requests"] > 0


def test_slow_call_is_logged_with_its_rounds(cluster):
    mount = cluster.mounts[0]
    with open(mount / "frame", "wb", buffering=0) as file, ThreadPoolExecutor(1) as executor:
        file.write(b"first")
        time.sleep(1.1)  # An earlier slow call no longer suppresses the log.
        cluster.control_server("pause", 0, 1)
        write = executor.submit(file.write, b"second")
        time.sleep(0.3)
        cluster.control_server("resume", 0, 1)
        write.result()
    pattern = r"slow call: \w+ of file 0x\w+.* took [\d.]+ ms; at [\d.]+ .*(Read|Accept) \(set 0\) [\d.]+ ms"
    wait_until(lambda: re.search(pattern, cluster.read_logs()["mount-0.log"]), "the log line", 10)


def test_wait_for_a_file_lock_is_no_part_of_the_latency(cluster):
    wait_seconds = 3
    with (open(cluster.mounts[0] / "file", "wb") as holder, open(cluster.mounts[1] / "file", "wb") as waiter,
          ThreadPoolExecutor(1) as executor):
        fcntl.flock(holder, fcntl.LOCK_EX)
        acquisition = executor.submit(fcntl.flock, waiter, fcntl.LOCK_EX)
        time.sleep(wait_seconds)
        assert not acquisition.done()
        fcntl.flock(holder, fcntl.LOCK_UN)
        acquisition.result()
        counters = read_counters(cluster.mounts[1])["setlk"]
    assert counters["calls"] == 1
    assert counters["total_nanoseconds"] < wait_seconds / 2 * 1e9
