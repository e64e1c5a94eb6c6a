"""A mount keeps the pages that the kernel has written back until they are saved."""

import errno
import fcntl
import mmap
import os
import re
import signal
import sqlite3
import time
from contextlib import closing
from pathlib import Path

import pytest

from kernel_support import LIBC, make_servers_full, map_file, needs_page_read, start_steps, unmap_file
from known_issues import check_promise, expect_failure
from local_cluster import get_error_code, wait_until
from lock_support import is_locked
from posix_support import MIB, open_descriptor, requires_shared_mappings

WAITING_OPTIONS = "outage_timeout=900"


def store_and_exit(path):
    mapping = map_file(os.open(path, os.O_RDWR), 3)
    mapping[:] = b"new"
    yield "stored"


@requires_shared_mappings
@pytest.mark.sanitized
@pytest.mark.parametrize("options", ["rw", WAITING_OPTIONS])
def test_pages_of_a_process_that_exits_in_an_outage_are_saved(start_cluster, options):
    cluster = start_cluster(mount_options=options)
    (cluster.mounts[0] / "file").write_bytes(b"old")
    with start_steps(store_and_exit(cluster.mounts[0] / "file")) as run_step:
        run_step()
        with cluster.kill_temporarily(0, 1):
            run_step()
    cluster.wait_for_heal()
    wait_until(lambda: get_error_code((cluster.mounts[1] / "file").read_bytes) == 0, "the mount has a quorum")
    wait_until(lambda: (cluster.mounts[1] / "file").read_bytes() == b"new", "the page is saved", 30)


def restore_capacity(cluster):
    cluster.set_store_option("capacity_bytes", 8 << 30)
    cluster.control_server("kill", 0, 1, 2)
    cluster.control_server("start", 0, 1, 2)
    for mount in cluster.mounts:
        wait_until(lambda: get_error_code(lambda: (mount / "probe").write_bytes(b"x")) == 0, "space is free")


@requires_shared_mappings
@pytest.mark.parametrize("publish, source, destination", [
    (os.rename, "shot/frame", "final"), (os.link, "shot/frame", "final"), (os.rename, "shot", "final")],
    ids=["rename", "link", "rename_directory"])
def test_new_name_publishes_no_unsaved_page(cluster, publish, source, destination):
    def store_and_publish():
        (mount / "shot").mkdir()
        with open_descriptor(mount / "shot/frame") as descriptor:
            os.ftruncate(descriptor, 4 * MIB)
            mapping = map_file(descriptor, 4 * MIB)
        mapping[:] = b"x" * 4 * MIB
        yield "stored"
        unmap_file(mapping)
        yield get_error_code(lambda: publish(mount / source, mount / destination))
        yield get_error_code(lambda: publish(mount / source, mount / destination))

    mount, other_mount = cluster.mounts
    with start_steps(store_and_publish()) as run_step:
        run_step()
        make_servers_full(cluster)
        assert run_step() == errno.ENOSPC and not (other_mount / "final").exists()
        restore_capacity(cluster)
        assert run_step() == 0
    assert (other_mount / ("final/frame" if source == "shot" else "final")).read_bytes() == b"x" * 4 * MIB


def get_resident_bytes(cluster):
    status = Path(f"/proc/{cluster.get_process_id('mount', 0)}/status").read_text()
    return int(re.search(r"RssAnon:\s*(\d+)", status)[1]) << 10


@requires_shared_mappings
def test_full_set_keeps_a_small_file_and_bounds_a_large_one(cluster):
    def store_and_sync(path, size):
        descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
        os.ftruncate(descriptor, size)
        mapping = mmap.mmap(descriptor, size)
        yield "mapped"
        for offset in range(0, size, 4096):
            mapping[offset] = 1
        yield get_error_code(mapping.flush)
        if size > MIB:
            os.ftruncate(descriptor, 0)
            yield "truncated"
        yield get_error_code(lambda: os.fsync(descriptor))

    with (start_steps(store_and_sync(cluster.mounts[0] / "large", 640 * MIB)) as run_large_step,
          start_steps(store_and_sync(cluster.mounts[0] / "small", 1)) as run_small_step):
        run_large_step(), run_small_step()
        make_servers_full(cluster)
        assert run_large_step() == run_small_step() == errno.ENOSPC
        assert get_resident_bytes(cluster) < 512 * MIB
        run_large_step()
        restore_capacity(cluster)
        assert (run_large_step(), run_small_step()) == (errno.ENOSPC, 0)
    assert (cluster.mounts[1] / "small").read_bytes() == b"\1"


@requires_shared_mappings
def test_page_hashes_of_a_large_file_are_bounded(cluster):
    """The mount forgets the hashes by making the kernel write back and drop their pages."""
    size = (1 << 20) * mmap.PAGESIZE + 256 * MIB
    with open_descriptor(cluster.mounts[0] / "file") as descriptor, open(os.devnull, "wb") as sink:
        os.ftruncate(descriptor, size)
        with open_descriptor(cluster.mounts[1] / "file") as other, mmap.mmap(descriptor, MIB) as mapping:
            assert needs_page_read(mapping, -1) and not needs_page_read(mapping, -1)
            mapping[0] = 1
            for offset in range(0, size, 256 * MIB):
                assert os.sendfile(sink.fileno(), descriptor, offset, 256 * MIB) == 256 * MIB
            wait_until(lambda: needs_page_read(mapping, -1), "the pages are dropped", 30)
            mapping[1] = 3
            mapping.flush()
            assert os.pread(other, 2, 0) == b"\1\3"


@requires_shared_mappings
def test_sqlite_wal_keeps_its_commits_if_a_reader_exits_in_an_outage(cluster):
    def write_rows():
        with closing(sqlite3.connect(path, isolation_level=None)) as connection:
            connection.execute("PRAGMA journal_mode=WAL")
            connection.execute("CREATE TABLE frames(number)")
            yield "created"
            for _ in range(20):
                connection.execute("INSERT INTO frames VALUES(1)")
            yield "committed"

    def count_rows():
        with closing(sqlite3.connect(path, timeout=30)) as connection:
            yield connection.execute("SELECT count(*) FROM frames").fetchone()[0]

    path = cluster.mounts[0] / "assets.db"
    with start_steps(write_rows()) as run_writer_step, start_steps(count_rows()) as run_reader_step:
        run_writer_step()
        assert run_reader_step() == 0
        run_writer_step()
        with cluster.kill_temporarily(0, 1):
            run_reader_step()
        cluster.wait_for_heal()
        wait_until(lambda: get_error_code((cluster.mounts[0] / "probe").touch) == 0, "the mount has a quorum")
        assert list(count_rows()) == [20]
        run_writer_step()
    assert list(count_rows()) == [20]


@requires_shared_mappings
def test_exit_with_a_failed_writeback_releases_the_lock(cluster):
    def store_under_lock():
        fcntl.lockf(descriptor, fcntl.LOCK_EX)
        map_file(descriptor, 1)[0] = b"1"
        with open_descriptor(cluster.mounts[1] / "file") as other:
            os.pwrite(other, b"x", 9)
        yield "stored"

    (cluster.mounts[0] / "file").write_bytes(bytes(4096))
    descriptor = os.open(cluster.mounts[0] / "file", os.O_RDWR)
    try:
        with start_steps(store_under_lock()) as run_step:
            run_step(), run_step()
        assert not is_locked(cluster.mounts[1] / "file")
    finally:
        get_error_code(lambda: os.close(descriptor))


def test_kill_with_buffered_writes_in_an_outage_releases_the_lock_after_them(start_cluster):
    def write_under_lock():
        fcntl.lockf(descriptor, fcntl.LOCK_EX)
        for process_id in server_process_ids:
            os.kill(process_id, signal.SIGSTOP)
        yield os.write(descriptor, b"frame")

    cluster = start_cluster(mount_options=WAITING_OPTIONS + ",buffered_writes")
    server_process_ids = cluster.list_process_ids()[:2]
    with open_descriptor(cluster.mounts[0] / "file") as descriptor:
        try:
            with start_steps(write_under_lock()) as run_step:
                run_step()
        finally:
            for process_id in server_process_ids:
                os.kill(process_id, signal.SIGCONT)
        wait_until(lambda: not is_locked(cluster.mounts[1] / "file"), "the lock is released", 30)
        assert (cluster.mounts[1] / "file").read_bytes() == b"frame"


@pytest.mark.parametrize("call", ["write", "other_fsync"])
def test_call_reports_a_failed_buffered_write(start_cluster, call):
    def write_past_failure():
        descriptor = os.open(cluster.mounts[0] / "file", os.O_WRONLY | os.O_CREAT)
        reader = os.open(cluster.mounts[0] / "file", os.O_RDONLY)
        yield "opened"
        os.write(descriptor, b"lost")
        yield get_error_code(lambda: os.fsync(descriptor))
        yield get_error_code(lambda: {"write": lambda: os.pwritev(descriptor, [b"x"], 4, os.RWF_DSYNC),
                                      "other_fsync": lambda: os.fsync(reader)}[call]())

    cluster = start_cluster(mount_count=1, mount_options="buffered_writes")
    with start_steps(write_past_failure()) as run_step:
        run_step()
        with cluster.kill_temporarily(0, 1):
            error_code = run_step()
        wait_until(lambda: get_error_code((cluster.mounts[0] / "probe").touch) == 0, "the mount has a quorum")
        assert run_step() == error_code != 0


def test_buffered_writes_of_several_descriptors_share_the_outage_timeout(start_cluster):
    def read_after_writes():
        descriptors = [os.open(cluster.mounts[0] / "file", os.O_RDWR | os.O_CREAT) for _ in range(12)]
        yield "opened"
        for descriptor in descriptors:
            os.write(descriptor, b"x")
        start_time = time.monotonic()
        assert get_error_code(lambda: os.pread(descriptors[0], 1, 0)) == errno.EIO
        yield time.monotonic() - start_time

    cluster = start_cluster(mount_count=1, mount_options="buffered_writes,outage_timeout=6")
    with start_steps(read_after_writes()) as run_step:
        run_step()
        with cluster.kill_temporarily(0, 1):
            assert run_step() < 6 * 6


@expect_failure("the kernel does not pass syncfs on to the mount")
def test_syncfs_waits_for_buffered_writes(start_cluster):
    def sync_write():
        descriptor = os.open(cluster.mounts[0] / "file", os.O_WRONLY | os.O_CREAT)
        yield "opened"
        os.write(descriptor, b"lost")
        yield LIBC.syncfs(descriptor)

    cluster = start_cluster(mount_count=1, mount_options="buffered_writes")
    with start_steps(sync_write()) as run_step:
        run_step()
        with cluster.kill_temporarily(0, 1):
            status = run_step()
    check_promise(status != 0, "syncfs has succeeded without a quorum")


def test_rename_waits_for_the_buffered_writes_of_its_file(start_cluster):
    cluster = start_cluster(mount_options="buffered_writes")
    with open_descriptor(cluster.mounts[0] / "0") as descriptor:
        for index in range(20):
            os.write(descriptor, b"x")
            os.rename(cluster.mounts[0] / str(index), cluster.mounts[0] / str(index + 1))
            assert (cluster.mounts[1] / str(index + 1)).stat().st_size == index + 1


def test_file_with_a_lost_buffered_write_is_not_published_until_it_is_written_again(start_cluster):
    def publish_after_failure():
        descriptor = os.open(temporary, os.O_WRONLY | os.O_CREAT)
        yield "opened"
        os.write(descriptor, b"lost")
        yield get_error_code(lambda: os.close(descriptor))

    cluster = start_cluster(mount_count=1, mount_options="buffered_writes")
    temporary, frame = cluster.mounts[0] / "temporary", cluster.mounts[0] / "frame"
    frame.write_bytes(b"good")
    with start_steps(publish_after_failure()) as run_step:
        run_step()
        with cluster.kill_temporarily(0, 1):
            assert run_step() != 0
    wait_until(lambda: get_error_code((cluster.mounts[0] / "probe").touch) == 0, "the mount has a quorum")
    assert get_error_code(lambda: temporary.rename(frame)) == errno.EIO
    assert get_error_code(lambda: os.link(temporary, cluster.mounts[0] / "link")) == errno.EIO
    assert frame.read_bytes() == b"good"
    temporary.write_bytes(b"better")
    temporary.rename(frame)
    assert frame.read_bytes() == b"better"


@requires_shared_mappings
def test_store_after_the_last_close_is_saved_or_reported(cluster):
    path, other_path = (mount / "file" for mount in cluster.mounts)
    path.write_bytes(b"ab")
    with open_descriptor(path) as descriptor:
        mapping = map_file(descriptor, 2)
    mapping[0] = b"A"
    with open_descriptor(other_path) as other:
        os.pwrite(other, b"B", 1)
    unmap_file(mapping)
    time.sleep(1)
    assert other_path.read_bytes() == b"AB"


@requires_shared_mappings
def test_unsaved_page_of_a_created_file_fails_only_the_rename_of_its_directory(cluster):
    def store_page():
        descriptor = os.open(root / "job" / "file", os.O_CREAT | os.O_RDWR)
        os.ftruncate(descriptor, 1)
        yield "created"
        map_file(descriptor, 1)[0] = b"x"
        yield get_error_code(lambda: os.fsync(descriptor))

    root = cluster.mounts[0]
    for name in ("job", "other"):
        (root / name).mkdir()
    with start_steps(store_page()) as run_step:
        run_step()
        make_servers_full(cluster)
        assert run_step() == errno.ENOSPC
        (root / "other").rename(root / "renamed")
        assert get_error_code(lambda: (root / "job").rename(root / "published")) == errno.ENOSPC
