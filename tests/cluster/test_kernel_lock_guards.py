"""Which lost locks fail the changes to other files: shared ones, and those of unknown callers."""

import errno
import fcntl
import os
import time
from contextlib import contextmanager

import pytest

from kernel_support import start_mount, start_steps
from known_issues import check_promise, expect_failure
from local_cluster import get_error_code, list_child_ids, parse_report, run_mendfs
from lock_support import evict_lock


@pytest.mark.sanitized
def test_lost_shared_lock_fails_new_locks_and_the_changes_under_them(cluster):
    """Only a shared lock on a SQLite database keeps another connection from deleting its log."""
    def change_files():
        database, index, log = (os.open(mount / name, os.O_RDWR) for name in names)
        fcntl.lockf(database, fcntl.LOCK_SH)
        fcntl.lockf(index, fcntl.LOCK_EX)
        yield "locked"
        yield [get_error_code(call) for call in (
            lambda: fcntl.lockf(log, fcntl.LOCK_SH), lambda: os.write(log, b"x"),
            lambda: os.write(index, b"x"), lambda: os.ftruncate(log, 0), lambda: os.unlink(mount / "log"))]
        fcntl.lockf(index, fcntl.LOCK_UN)
        calls = (lambda: os.write(log, b"x"), lambda: fcntl.lockf(index, fcntl.LOCK_EX))
        yield [get_error_code(call) for call in calls]
        os.close(database)
        yield [get_error_code(call) for call in calls]

    (mount, other_mount), names = cluster.mounts, ["database", "index", "log"]
    for name in names:
        (mount / name).write_text(name)
    with start_steps(change_files()) as run_step:
        run_step()
        evict_lock(cluster.get_process_id("mount", 0), other_mount / "database")
        assert run_step() == [errno.EIO] * 5
        assert [(other_mount / name).read_text() for name in names] == names
        assert run_step() == [0, errno.EIO]
        assert run_step() == [0, 0]


@contextmanager
def evict_holder_in_container(cluster):
    """Yields a mount in its own PID namespace, and a function that makes the evicted holder change files."""
    def change_files():
        fcntl.lockf(os.open(mount / "locked", os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)
        yield "locked"
        yield [get_error_code(call) for call in (
            lambda: os.open(mount / "frame", os.O_WRONLY | os.O_TRUNC),
            lambda: os.rename(mount / "locked", mount / "frame"), lambda: os.unlink(mount / "frame"))]

    (cluster.mounts[0] / "frame").write_text("pixels")
    id_path = cluster.directory / "container.pid"
    prefix = ["sh", "-c", 'echo $$ >"$0"; exec unshare --pid --fork --kill-child "$@"', id_path]
    with start_mount(cluster, "container", prefix) as mount, start_steps(change_files()) as run_step:
        run_step()
        [process_id] = list_child_ids(int(id_path.read_text()))
        evict_lock(process_id, cluster.mounts[0] / "locked")
        yield mount, run_step


def test_evicted_holder_in_another_pid_namespace_changes_no_file(cluster):
    with evict_holder_in_container(cluster) as (_, change_files):
        assert change_files() == [errno.EIO] * 3
    assert (cluster.mounts[0] / "frame").read_text() == "pixels"


@expect_failure("the request names neither a lock owner nor a thread")
def test_lost_lock_in_another_pid_namespace_fails_no_other_process(cluster):
    with evict_holder_in_container(cluster) as (mount, _):
        check_promise(get_error_code((mount / "frame").unlink) == 0, "a process without a lock got EIO")


@expect_failure("the mount cannot tell an outage from a partition, in which the shared lock may be lost")
def test_shared_lock_on_a_failed_set_fails_no_lock_on_a_healthy_one(start_cluster):
    def get_set_index(name):
        report = parse_report(run_mendfs("locate", "--json", f"/{name}", "--config", cluster.config))
        return report["data"]["set"]

    def lock_files():
        healthy, failed = (os.open(paths[index], os.O_RDWR) for index in (1 - failed_index, failed_index))
        fcntl.lockf(failed, fcntl.LOCK_SH)
        yield "locked"
        yield get_error_code(lambda: fcntl.lockf(healthy, fcntl.LOCK_SH))

    cluster = start_cluster(set_count=2, mount_count=1)
    failed_index, paths = 1 - get_set_index(""), {}
    for name in map(str, range(100)):
        (cluster.mounts[0] / name).write_text("pixels")
        paths[get_set_index(name)] = cluster.mounts[0] / name
        if len(paths) == 2:
            break
    with start_steps(lock_files()) as run_step:
        run_step()
        with cluster.kill_temporarily(3 * failed_index, 3 * failed_index + 1):
            time.sleep(6)  # A renewal confirms a lock for 5 s.
            error_code = run_step()
    check_promise(error_code == 0, f"the lock on the healthy set fails with errno {error_code}")


def test_lost_mapping_lock_fails_only_reads_of_logs_and_locked_files(cluster):
    def read_files():
        index, *descriptors = (os.open(cluster.mounts[0] / name, os.O_RDWR | os.O_CREAT)
                               for name in ("db-shm", "db", "db-wal", "frame"))
        fcntl.lockf(descriptors[0], fcntl.LOCK_SH)
        fcntl.lockf(index, fcntl.LOCK_SH | fcntl.LOCK_NB, 1, 128)
        yield "locked"
        yield [get_error_code(lambda: os.read(descriptor, 1)) for descriptor in descriptors]

    with start_steps(read_files()) as run_step:
        run_step()
        evict_lock(cluster.get_process_id("mount", 0), cluster.mounts[1] / "db-shm")
        assert run_step() == [errno.EIO, errno.EIO, 0]
