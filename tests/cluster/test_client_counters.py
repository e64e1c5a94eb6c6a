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


def test_kernel_requests_for_a_small_file(cluster):
    """tests/unit/simulation_small_file_test.cc has the servers' requests for these sequences."""
    file_count = 20
    writer_mount, reader_mount = cluster.mounts

    def publish_file(name, directory):
        descriptor = os.open(f".{name}.tmp", os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o644, dir_fd=directory)
        os.write(descriptor, b"content")
        os.close(descriptor)
        os.rename(f".{name}.tmp", name, src_dir_fd=directory, dst_dir_fd=directory)

    def read_file(name, directory):
        descriptor = os.open(name, os.O_RDONLY, dir_fd=directory)
        assert os.read(descriptor, 4096) == b"content"
        os.close(descriptor)

    def unlink_file(name, directory):
        os.unlink(name, dir_fd=directory)

    def check_requests(mount, operation, max_getattr_count, **expected_counts):
        directory = os.open(mount, os.O_PATH)
        before = read_counters(mount)
        for index in range(file_count):
            operation(f"frame{index}", directory)
        after = read_counters(mount)
        os.close(directory)
        counts = {name: (counters["calls"] - before.get(name, {}).get("calls", 0)) // file_count
                  for name, counters in after.items() if name != "release"}  # A release is asynchronous.
        # The kernel's attribute timeouts save more of these on a faster machine.
        assert counts.pop("getattr", 0) <= max_getattr_count
        assert {name: count for name, count in counts.items() if count > 0} == expected_counts

    check_requests(writer_mount, publish_file, 7, lookup=3, create=1, write=1, flush=1, rename=1)
    check_requests(reader_mount, read_file, 2, lookup=1, open=1, read=1, flush=1)
    check_requests(reader_mount, unlink_file, 2, lookup=1, unlink=1)
