"""Busy and unreliable links between real processes. The simulator's tests of them hold the exact bounds."""

import errno
import fcntl
import os
import shutil
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest

from local_cluster import get_error_code

MIB = 1 << 20


@pytest.fixture
def open_file(start_routed_cluster):
    """Returns a function that creates and opens a file, which is closed before the cluster stops."""
    with ExitStack() as stack:
        def open_path(path):
            descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
            stack.callback(get_error_code, lambda: os.close(descriptor))
            return descriptor

        yield open_path


def hold_files(open_file, mount):
    """Returns the descriptors of a locked file and of an unlinked one."""
    locked, unlinked = (open_file(mount / f"{name}-{mount.name}") for name in ("locked", "unlinked"))
    fcntl.flock(locked, fcntl.LOCK_EX)
    os.unlink(mount / f"unlinked-{mount.name}")
    return [locked, unlinked]


def expect_readable(descriptors):
    assert [get_error_code(lambda: os.pread(each, 1, 0)) for each in descriptors] == [0] * len(descriptors)


def map_in_threads(function, items):
    with ThreadPoolExecutor(len(items)) as executor:
        return list(executor.map(function, items))


def measure_call(call):
    """Returns the errno, or 0, and the duration in seconds."""
    start_time = time.monotonic()
    return get_error_code(call), time.monotonic() - start_time


def test_own_reads_lose_no_lock_and_no_open_file(start_routed_cluster, open_file):
    cluster = start_routed_cluster()
    held_descriptors = hold_files(open_file, cluster.mounts[0])
    descriptors = [open_file(cluster.mounts[0] / str(index)) for index in range(256)]
    content = os.urandom(MIB)
    map_in_threads(lambda descriptor: os.write(descriptor, content), descriptors)
    cluster.limit_rate("c0", "receive", "150mbit")
    initial_bytes = cluster.count_bytes("c0", "receive")

    assert all(map_in_threads(lambda descriptor: os.pread(descriptor, MIB, 0) == content, descriptors))
    assert cluster.count_bytes("c0", "receive") - initial_bytes < 1.3 * 256 * MIB
    expect_readable(held_descriptors)


def test_own_writes_lose_no_lock_and_no_open_file(start_routed_cluster, open_file):
    cluster = start_routed_cluster()
    held_descriptors = hold_files(open_file, cluster.mounts[0])
    descriptors = [open_file(cluster.mounts[0] / str(index)) for index in range(64)]
    cluster.limit_rate("c0", "send", "100mbit")
    content = os.urandom(MIB)

    assert map_in_threads(lambda descriptor: os.write(descriptor, content), descriptors) == [MIB] * 64
    assert cluster.count_bytes("c0", "send") < 1.3 * 3 * 64 * MIB
    expect_readable(held_descriptors)


def test_mounts_share_the_links_of_the_servers(start_routed_cluster):
    """Each mount gets 2.5 Mbit/s from each server, like one of 4,000 on 10 Gbit/s."""
    cluster = start_routed_cluster(mount_count=8)
    content = os.urandom(16 * MIB)
    (cluster.mounts[0] / "texture").write_bytes(content)
    cluster.wait_for_heal()
    for server in cluster.servers:
        cluster.limit_rate(server, "send", "20mbit", "burst 64k latency 50ms")
    initial_bytes = sum(cluster.count_bytes(server, "send") for server in cluster.servers)

    assert all(map_in_threads(lambda mount: (mount / "texture").read_bytes() == content, cluster.mounts))
    sent_bytes = sum(cluster.count_bytes(server, "send") for server in cluster.servers) - initial_bytes
    assert sent_bytes < 2 * 8 * len(content)


def test_one_reader_receives_each_byte_once(start_routed_cluster):
    cluster = start_routed_cluster()
    path = cluster.mounts[0] / "cache"
    path.write_bytes(os.urandom(MIB) * 256)
    cluster.wait_for_heal()
    cluster.limit_rate("c0", "receive", "1gbit")
    initial_bytes = cluster.count_bytes("c0", "receive")

    with open(path, "rb", buffering=0) as file:
        while file.read(MIB):
            pass
    assert cluster.count_bytes("c0", "receive") - initial_bytes < 1.3 * 256 * MIB


def test_rebuild_progresses_over_a_slow_link(start_routed_cluster):
    cluster = start_routed_cluster()
    for index in range(32):
        (cluster.mounts[0] / str(index)).write_bytes(os.urandom(4 * MIB))
    cluster.wait_for_heal()
    cluster.kill_process("s2")
    shutil.rmtree(cluster.directory / "s2")
    (cluster.directory / "s2").mkdir()
    cluster.limit_rate("s2", "receive", "100mbit")
    initial_bytes = cluster.count_bytes("s2", "receive")

    cluster.start_process("s2")
    cluster.wait_for_heal(timeout_seconds=60)
    assert 128 * MIB < cluster.count_bytes("s2", "receive") - initial_bytes < 1.3 * 128 * MIB


def test_short_outages_lose_no_lock_and_no_open_file(start_routed_cluster, open_file):
    cluster = start_routed_cluster(mount_count=8)
    held_descriptors = [each for mount in cluster.mounts for each in hold_files(open_file, mount)]
    for _ in range(8):
        cluster.drop_packets(cluster.clients)
        time.sleep(2)
        cluster.drop_packets([])
        time.sleep(0.5)
    time.sleep(6)
    expect_readable(held_descriptors)


def test_drop_that_moves_between_servers_causes_no_stall(start_routed_cluster, open_file):
    period_seconds, step_count = 1.9, 9
    cluster = start_routed_cluster(mount_count=3)
    descriptors = [open_file(mount / f"{mount.name}.{copy}") for mount in cluster.mounts for copy in range(2)]
    end_time = time.monotonic() + period_seconds * step_count

    def write_repeatedly(descriptor):
        calls = []
        while time.monotonic() < end_time:
            calls.append(measure_call(lambda: os.pwrite(descriptor, bytes(16384), 0)))
            time.sleep(0.01)
        return calls

    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(map_in_threads, write_repeatedly, descriptors)
        for step in range(step_count):
            cluster.drop_packets([cluster.servers[step % 3]])
            time.sleep(period_seconds)
        cluster.drop_packets([])
    calls = [call for thread_calls in future.result() for call in thread_calls]
    assert Counter(error_code for error_code, _ in calls) == {0: len(calls)}
    assert max(seconds for _, seconds in calls) < 1


@pytest.mark.parametrize("write_bytes", [4096, 65536])
def test_dropped_large_packets_block_no_small_call(start_routed_cluster, open_file, write_bytes):
    cluster = start_routed_cluster(mtu=9000)
    held_descriptors = hold_files(open_file, cluster.mounts[0])
    frame = open_file(cluster.mounts[0] / "frame")
    directory = cluster.mounts[0] / "directory"
    (directory / "entry").mkdir(parents=True)
    cluster.drop_packets(["c0"], "meta length > 1500")

    small_calls = []
    with ThreadPoolExecutor(1) as executor:
        write = executor.submit(measure_call, lambda: os.write(frame, bytes(write_bytes)))
        while not write.done():
            small_calls.append(measure_call(lambda: os.stat(cluster.mounts[0] / "locked-c0")))
            small_calls.append(measure_call(lambda: os.listdir(directory)))
            time.sleep(0.1)
    error_code, write_seconds = write.result()
    assert error_code == 0 and write_seconds < 8
    assert all(error_code == 0 and seconds < 1 for error_code, seconds in small_calls), small_calls
    time.sleep(6)
    expect_readable(held_descriptors)


@pytest.mark.parametrize("lists_directory", [False, True])
def test_write_fails_in_time_if_no_packet_size_works(start_routed_cluster, open_file, lists_directory):
    cluster = start_routed_cluster(mtu=9000)
    frame = open_file(cluster.mounts[0] / "frame")
    directory = cluster.mounts[0] / "directory"
    (directory / "entry").mkdir(parents=True)
    cluster.drop_packets(["c0"], "meta length > 1200")
    with ThreadPoolExecutor(2) as executor:
        write = executor.submit(measure_call, lambda: os.write(frame, bytes(65536)))
        while not write.done():
            if lists_directory:
                executor.submit(measure_call, lambda: os.listdir(directory))
            time.sleep(0.1)
        cluster.drop_packets([])
    error_code, write_seconds = write.result()
    assert error_code == errno.EIO and write_seconds < 8


def test_connections_that_a_firewall_forgot_are_replaced(start_routed_cluster):
    cluster = start_routed_cluster(set_count=4)
    directory = cluster.mounts[0] / "a/b/c/d/e/f"
    directory.mkdir(parents=True)

    def publish_frame(name):
        (directory / f"{name}.tmp").write_bytes(b"data")
        (directory / f"{name}.tmp").rename(directory / name)

    for index in range(40):
        publish_frame(f"before{index}")
    time.sleep(2)
    cluster.set_rules("tcp flags syn / syn,ack ct mark set 1", "ct mark != 1 drop")
    calls = [measure_call(lambda: publish_frame(f"after{index}")) for index in range(10)]
    assert all(error_code == 0 and seconds < 1 for error_code, seconds in calls), calls
