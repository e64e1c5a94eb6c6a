"""What a kernel has cached under a lease never outlives a change through another mount."""

import errno
import os
import signal
import time
from pathlib import Path

import pytest

from local_cluster import run_until_exit, wait_until
from posix_support import expect_errno, switch_user, with_and_without_cached_paths, with_cached_paths

CALL_COUNT = 100
ROUND_COUNT = 5


def resolve_repeatedly(path):
    """Enough lookups for the mount to let the kernel cache each directory of the path."""
    for _ in range(CALL_COUNT):
        path.stat()


def count_requests(cluster, action):
    """The daemon reads each request of the kernel with one read call."""
    process_id = cluster.get_process_id("mount", 0)

    def read_call_count():
        return int(Path(f"/proc/{process_id}/io").read_text().split("syscr:")[1].split()[0])

    start_count = read_call_count()
    action()
    return read_call_count() - start_count


def wait_until_cached(cluster, path):
    """Uncached, each call takes at least one request. A new directory has no lease until it is settled."""
    wait_until(lambda: count_requests(cluster, lambda: resolve_repeatedly(path)) < CALL_COUNT // 2,
               f"the kernel caches {path}", interval_seconds=0)


def test_kernel_caches_no_name_and_no_attributes_by_default(cluster):
    (path := cluster.mounts[0] / "directory").mkdir()
    deadline = time.monotonic() + 3
    while time.monotonic() < deadline:
        # The root's attributes, the name, and the directory's attributes.
        assert count_requests(cluster, lambda: resolve_repeatedly(path)) >= 3 * CALL_COUNT


@pytest.mark.sanitized
@with_cached_paths
def test_renamed_directory_is_gone_at_once(cluster):
    reader, writer = cluster.mounts
    (writer / "0").mkdir()
    for index in range(ROUND_COUNT):
        wait_until_cached(cluster, reader / str(index))
        (writer / str(index)).rename(writer / str(index + 1))
        with expect_errno(errno.ENOENT):
            (reader / str(index)).stat()


@with_and_without_cached_paths
def test_renamed_directory_is_gone_at_once_while_threads_resolve_it(cluster):
    reader, writer = cluster.mounts
    names = ["even", "odd"]
    (writer / names[0]).mkdir()

    def resolve_until_stopped(stop_event):
        while not stop_event.is_set():
            for name in names:
                (reader / name).exists()

    with run_until_exit([resolve_until_stopped] * 4):
        for index in range(10 * ROUND_COUNT):
            source, destination = names[index % 2], names[1 - index % 2]
            resolve_repeatedly(reader / source)
            (writer / source).rename(writer / destination)
            with expect_errno(errno.ENOENT):
                (reader / source).stat()


@pytest.mark.sanitized
@with_cached_paths
def test_revoked_search_permission_applies_at_once(cluster):
    reader, writer = cluster.mounts
    (writer / "inner").mkdir()
    # The third replica's recall arrives about 10 ms after the change, and must meet a permission check.
    for round_index in range(500):
        writer.chmod(0o755)
        wait_until_cached(cluster, reader / "inner")
        writer.chmod(0o700)
        time.sleep(0.008 + round_index % 25 / 10_000)
        with switch_user(60001), expect_errno(errno.EACCES):
            (reader / "inner").stat()


@with_and_without_cached_paths
def test_size_of_a_leased_file_is_current(cluster):
    reader, writer = cluster.mounts
    (writer / "file").write_bytes(b"old")
    time.sleep(2.5)  # A file is leased once it has been unchanged for two seconds.
    with open(reader / "file", "rb") as file:
        for _ in range(CALL_COUNT):
            assert os.fstat(file.fileno()).st_size == 3
        os.truncate(writer / "file", 10)
        assert os.fstat(file.fileno()).st_size == 10


@with_and_without_cached_paths
def test_size_of_a_leased_file_is_current_for_its_creator(cluster):
    creator, writer = cluster.mounts
    with open(creator / "file", "xb", buffering=0) as file:
        file.write(b"old")
        time.sleep(2.5)
        for _ in range(CALL_COUNT):
            assert os.fstat(file.fileno()).st_size == 3
        os.truncate(writer / "file", 10)
        assert os.fstat(file.fileno()).st_size == 10


@with_cached_paths
def test_cache_of_a_frozen_mount_ends_with_its_lease(cluster):
    reader, writer = cluster.mounts
    (writer / "old").mkdir()
    wait_until_cached(cluster, reader / "old")
    os.kill(cluster.get_process_id("mount", 0), signal.SIGSTOP)
    try:
        (writer / "old").rename(writer / "new")
    finally:
        os.kill(cluster.get_process_id("mount", 0), signal.SIGCONT)
    assert not (reader / "old").exists()
