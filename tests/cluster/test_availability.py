"""A replica set works with one member down, and refuses service with two down."""

import errno
import os
import time
from contextlib import ExitStack

import pytest

from frames import PublishLoad, find_damaged_frames, publish_frames
from local_cluster import get_error_code, wait_until

QUORUM_TIMEOUT_SECONDS = 5
LEASE_SECONDS = 1
ORPHAN_LIFETIME_SECONDS = 10


def exercise_file_system(first, second):
    """Makes each kind of change through the first directory and checks it through the second."""
    (first / "shot/layer").mkdir(parents=True)
    (first / "shot/file").write_bytes(b"first")
    with (first / "shot/file").open("ab") as file:
        file.write(b"+second")
    assert (second / "shot/file").read_bytes() == b"first+second"
    os.truncate(first / "shot/file", 3)
    os.truncate(first / "shot/file", 5)
    (first / "shot/file").chmod(0o600)
    assert (second / "shot/file").stat().st_mode & 0o777 == 0o600
    (first / "shot/file").rename(first / "shot/layer/file")
    (first / "shot/layer").rename(first / "layer")
    assert (second / "layer/file").read_bytes() == b"fir\0\0"
    assert sorted(os.listdir(second)) == ["layer", "shot"]
    (first / "layer/file").unlink()
    (first / "layer").rmdir()
    (first / "shot").rmdir()
    assert os.listdir(second) == []


@pytest.mark.parametrize("fault, recovery", [("kill", "start"), ("pause", "resume")])
def test_one_member_down_is_full_function(start_cluster, fault, recovery):
    cluster = start_cluster(2, 2)
    for member in range(3):
        cluster.control_server(fault, member, 3 + member)
        exercise_file_system(*cluster.mounts)
        cluster.control_server(recovery, member, 3 + member)
        cluster.wait_for_heal()


@pytest.mark.sanitized
def test_paused_server_causes_no_error_under_load(cluster):
    load = PublishLoad()
    with load.run_threads(cluster.mounts, "frame"):
        for server_index in range(3):
            cluster.control_server("pause", server_index)
            load.wait_for_frames(200)
            cluster.control_server("resume", server_index)
            cluster.wait_for_heal()
    assert load.errors == []
    assert find_damaged_frames(cluster.mounts[0], load.acknowledged_names) == []


@pytest.mark.parametrize("fault, recovery", [("kill", "start"), ("pause", "resume")])
def test_two_members_down_refuses_writes_until_one_returns(cluster, fault, recovery):
    mount = cluster.mounts[0]
    names = publish_frames(mount, "frame", 4)
    cluster.control_server(fault, 0, 1)
    for operation in [(mount / "refused").mkdir, (mount / names[0]).unlink,
                      lambda: (mount / names[1]).rename(mount / names[2])]:
        start_time = time.monotonic()
        assert get_error_code(operation) == errno.EROFS
        assert time.monotonic() - start_time < 2 * QUORUM_TIMEOUT_SECONDS

    cluster.control_server(recovery, 0)
    wait_until(lambda: get_error_code((mount / "accepted").mkdir) == 0, "a successful mkdir")
    assert sorted(os.listdir(cluster.mounts[1])) == ["accepted", *names]
    assert find_damaged_frames(cluster.mounts[1], names) == []


def test_single_stale_member_serves_no_read(cluster):
    first, second = cluster.mounts
    (first / "frame").write_bytes(b"old")
    cluster.wait_for_heal()
    with (second / "frame").open("rb", buffering=0) as file:
        assert file.read() == b"old"
        with cluster.kill_temporarily(0):
            (first / "frame").write_bytes(b"new")
            (first / "added").touch()
            cluster.control_server("kill", 1, 2)
        time.sleep(LEASE_SECONDS)
        for operation in [lambda: os.pread(file.fileno(), 3, 0), (second / "added").stat,
                          lambda: os.listdir(second)]:
            assert get_error_code(operation) in (errno.EROFS, errno.EIO)

        cluster.control_server("start", 1)
        wait_until(lambda: get_error_code((second / "added").stat) == 0, "a successful stat")
        assert os.pread(file.fileno(), 3, 0) == b"new"


@pytest.mark.sanitized
def test_replaced_open_file_stays_readable(cluster):
    first, second = cluster.mounts
    content = os.urandom(3 << 20)
    (first / "frame").write_bytes(content)
    with (second / "frame").open("rb", buffering=0) as file:
        (first / "frame.tmp").write_bytes(b"replacement")
        (first / "frame.tmp").rename(first / "frame")
        assert (second / "frame").read_bytes() == b"replacement"
        time.sleep(2 * ORPHAN_LIFETIME_SECONDS)
        assert file.read() == content


@pytest.mark.parametrize("stop_action, start_action", [("kill", "start"), ("pause", "resume")])
def test_unlinked_open_file_outlasts_a_long_outage(cluster, stop_action, start_action):
    paths = [cluster.mounts[0] / f"frame{index}" for index in range(20)]
    with ExitStack() as stack:
        files = [stack.enter_context(path.open("w+b", buffering=0)) for path in paths]
        for path, file in zip(paths, files):
            file.write(b"content")
            path.unlink()
        time.sleep(1)
        cluster.control_server(stop_action, 1, 2)
        time.sleep(2 * ORPHAN_LIFETIME_SECONDS)
        cluster.control_server(start_action, 1, 2)
        cluster.wait_for_heal()
        time.sleep(ORPHAN_LIFETIME_SECONDS / 2)
        assert [os.pread(file.fileno(), 100, 0) for file in files] == [b"content"] * len(files)
