"""A server whose disk completes no write, while its process keeps answering."""

import errno
import fcntl
import os
import time
from contextlib import ExitStack
from functools import partial

import pytest

from conftest import check_logs
from hanging_disk import HangingDiskCluster
from local_cluster import get_error_code, run_mendfs, run_until_exit, wait_until
from posix_support import expect_errno, open_descriptor

OUTAGE_SECONDS = 12


@pytest.fixture
def cluster(work_directory):
    cluster = HangingDiskCluster(work_directory / "cluster", mount_count=2)
    with cluster:
        cluster.wait_for_heal()
        yield cluster
        cluster.check_consistency()
    check_logs(cluster)


def test_racing_publishers_do_not_wait_for_a_hung_disk(cluster):
    durations = []

    def publish_repeatedly(mount_index, stop_event):
        temporary = cluster.mounts[mount_index] / f"frame.tmp{mount_index}"
        while not stop_event.is_set():
            start_time = time.monotonic()
            temporary.write_bytes(b"x" * 4096)
            temporary.rename(temporary.with_name("frame"))
            os.listdir(temporary.parent)
            durations.append(time.monotonic() - start_time)

    with cluster.hang_disk(), run_until_exit([partial(publish_repeatedly, index) for index in range(2)]):
        time.sleep(8)
    # A wait for the disk lasts a whole round, which is 2 s.
    assert max(durations) < 1.9


def test_an_idle_server_with_a_hung_disk_is_no_voter(cluster):
    with cluster.hang_disk():
        assert run_mendfs("server", "check-stop", "--config", cluster.config, "--index", 1,
                          check=False).returncode == 1
        wait_until(lambda: cluster.get_heal_status()["servers"][0]["state"] == "stalled", "the state stalled")
    wait_until(lambda: cluster.get_heal_status()["servers"][0]["state"] == "voting", "the state voting")


def test_a_hung_disk_and_a_reboot_lose_no_open_file_and_no_lock(cluster):
    with ExitStack() as stack:
        descriptors = []
        for index in range(200):
            path = cluster.mounts[0] / str(index)
            descriptors.append(stack.enter_context(open_descriptor(path)))
            os.write(descriptors[-1], b"frame")
            if index % 2 == 0:
                path.unlink()
            else:
                fcntl.flock(descriptors[-1], fcntl.LOCK_EX)
        with cluster.kill_temporarily(1), cluster.hang_disk():
            start_time = time.monotonic()
            assert get_error_code(lambda: os.pwrite(descriptors[0], b"f", 0)) in (errno.EIO, errno.EROFS)
            assert time.monotonic() - start_time < 10
            time.sleep(start_time + OUTAGE_SECONDS - time.monotonic())
        cluster.wait_for_heal()
        for index in range(1, 200, 2):
            with open_descriptor(cluster.mounts[1] / str(index)) as contender:
                with expect_errno(errno.EAGAIN):
                    fcntl.flock(contender, fcntl.LOCK_EX | fcntl.LOCK_NB)
        time.sleep(OUTAGE_SECONDS)
        assert [os.pread(descriptor, 9, 0) for descriptor in descriptors] == [b"frame"] * len(descriptors)
