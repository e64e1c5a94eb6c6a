"""Calls that the kernel decides from its own copy of a name or an inode, without a request to the mount."""

import errno
import fcntl
import mmap
import multiprocessing
import os
import stat
import subprocess
import time
from contextlib import chdir, contextmanager
from pathlib import Path

import pytest

from kernel_support import mount_in_pid_namespaces, poll_attributes, start_mount
from known_issues import check_promise, expect_failure
from local_cluster import get_error_code, run_command, wait_until
from posix_support import requires_shared_mappings, switch_user, with_and_without_cached_paths

USER_ID, GROUP_ID = 61001, 62001
# Longer than a lease, and than the timeouts of the kernel's attributes.
CACHE_EXPIRY_SECONDS = 1.5


@contextmanager
def open_for_reading(path):
    descriptor = os.open(path, os.O_RDONLY)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


@expect_failure("the kernel sends no request for a lock on a directory")
def test_flock_on_a_directory_excludes_another_mount(cluster):
    (cluster.mounts[0] / "shot").mkdir()
    with open_for_reading(cluster.mounts[0] / "shot") as first:
        with open_for_reading(cluster.mounts[1] / "shot") as second:
            fcntl.flock(first, fcntl.LOCK_EX | fcntl.LOCK_NB)
            code = get_error_code(lambda: fcntl.flock(second, fcntl.LOCK_EX | fcntl.LOCK_NB))
    check_promise(code == errno.EAGAIN, "both mounts hold the exclusive lock")


@expect_failure("the kernel checks a change of attributes against its cached owner")
def test_new_owner_can_change_the_mode_through_an_idle_descriptor(cluster):
    (cluster.mounts[0] / "frame").touch()
    with open_for_reading(cluster.mounts[0] / "frame") as descriptor:
        os.chown(cluster.mounts[1] / "frame", USER_ID, 0)
        time.sleep(CACHE_EXPIRY_SECONDS)
        with switch_user(USER_ID):
            code = get_error_code(lambda: os.fchmod(descriptor, 0o600))
    check_promise(code == 0, os.strerror(code))


@with_and_without_cached_paths
def test_new_owner_can_change_the_mode_of_a_busy_directory_by_path(cluster):
    path, other_path = (mount / "shot" for mount in cluster.mounts)
    path.mkdir()
    time.sleep(CACHE_EXPIRY_SECONDS)
    for user_id in range(USER_ID, USER_ID + 10):
        for _ in range(100):
            path.stat()
        os.chown(other_path, user_id, 0)
        with switch_user(user_id):
            path.chmod(0o755)


def test_new_owner_can_change_the_group_through_an_idle_descriptor(cluster):
    (cluster.mounts[0] / "frame").touch()
    with open_for_reading(cluster.mounts[0] / "frame") as descriptor:
        os.chown(cluster.mounts[1] / "frame", USER_ID, 0)
        with switch_user(USER_ID, [GROUP_ID]):
            os.fchown(descriptor, -1, GROUP_ID)
    assert (cluster.mounts[1] / "frame").stat().st_gid == GROUP_ID


def set_setgid_bit_after_a_chgrp(mount, other, group_ids, may_repeat=False):
    """Returns the resulting bit."""
    (mount / "shot").mkdir()
    os.chown(mount / "shot", USER_ID, 0)
    with open_for_reading(mount / "shot") as descriptor:
        os.chown(other / "shot", USER_ID, GROUP_ID)
        previous_mode = (other / "shot").stat().st_mode
        time.sleep(CACHE_EXPIRY_SECONDS)
        with switch_user(USER_ID, group_ids):
            code = get_error_code(lambda: os.fchmod(descriptor, 0o2775))
            if may_repeat and code == errno.ESTALE:
                assert (other / "shot").stat().st_mode == previous_mode
                code = get_error_code(lambda: os.fchmod(descriptor, 0o2775))
        assert code == 0
        return os.fstat(descriptor).st_mode & stat.S_ISGID


def test_member_of_the_new_group_can_set_the_setgid_bit_through_an_idle_descriptor(cluster):
    assert set_setgid_bit_after_a_chgrp(*cluster.mounts, [GROUP_ID])


def test_member_of_neither_group_cannot_set_the_setgid_bit(cluster):
    assert not set_setgid_bit_after_a_chgrp(*cluster.mounts, [GROUP_ID + 1])


def test_setgid_bit_is_not_dropped_silently_without_thread_ids(start_cluster):
    with mount_in_pid_namespaces(start_cluster(mount_count=0)) as mounts:
        assert set_setgid_bit_after_a_chgrp(*mounts, [GROUP_ID], may_repeat=True)


def test_chmod_right_after_a_foreign_chgrp_sets_the_setgid_bit_without_thread_ids(start_cluster):
    with mount_in_pid_namespaces(start_cluster(mount_count=0)) as (mount, other):
        (mount / "shot").mkdir()
        os.chown(other / "shot", USER_ID, GROUP_ID)
        with switch_user(USER_ID, [GROUP_ID]):
            os.chmod(mount / "shot", 0o2775)
        assert stat.S_IMODE((other / "shot").stat().st_mode) == 0o2775


def test_chmod_beside_a_foreign_chgrp_sets_the_setgid_bit_without_thread_ids(start_cluster):
    def change_group(path, delay_seconds):
        barrier.wait()
        time.sleep(delay_seconds)
        os.chown(path, -1, GROUP_ID + 1)

    barrier = multiprocessing.Barrier(2, timeout=60)
    with mount_in_pid_namespaces(start_cluster(mount_count=0)) as (mount, other):
        for index in range(40):
            (path := other / str(index)).touch()
            os.chown(path, USER_ID, GROUP_ID)
            process = multiprocessing.Process(target=change_group, args=(path, index % 10 / 5000))
            process.start()
            with switch_user(USER_ID, [GROUP_ID, GROUP_ID + 1]):
                barrier.wait()
                os.chmod(mount / path.name, 0o2664)
            process.join()
            assert stat.S_IMODE(path.stat().st_mode) == 0o2664


def test_fchmod_through_a_new_descriptor_sets_the_setgid_bit_without_thread_ids(start_cluster):
    with mount_in_pid_namespaces(start_cluster(mount_count=0)) as (mount, other):
        (mount / "frame").touch()
        os.chown(other / "frame", USER_ID, GROUP_ID)
        with switch_user(USER_ID, [GROUP_ID]), open(mount / "frame", "ab") as file:
            os.fchmod(file.fileno(), 0o2775)
        assert stat.S_IMODE((other / "frame").stat().st_mode) == 0o2775


def test_setgid_bit_is_not_dropped_beside_stat_calls_without_thread_ids(start_cluster):
    with mount_in_pid_namespaces(start_cluster(mount_count=0)) as (mount, other):
        (mount / "shot").mkdir()
        os.chown(mount / "shot", USER_ID, 0)
        with poll_attributes(mount / "shot", 4), open_for_reading(mount / "shot") as descriptor:
            for group_id in range(GROUP_ID, GROUP_ID + 60):
                os.chown(other / "shot", USER_ID, group_id)
                with switch_user(USER_ID, [group_id]):
                    code = get_error_code(lambda: os.fchmod(descriptor, 0o2775))
                assert code in (0, errno.ESTALE)
                assert code or os.fstat(descriptor).st_mode & stat.S_ISGID


def check_searches_beside_stat_calls(mount, other, changed_name, checked_modes=(0o777, 0o700)):
    path = mount / "directory/child/file"
    path.parent.mkdir(parents=True)
    path.touch()
    deadline = time.monotonic() + 10
    with poll_attributes(path, 4):
        while time.monotonic() < deadline:
            for mode, expected_code in ((0o777, 0), (0o700, errno.EACCES)):
                os.chmod(other / changed_name, mode)
                with switch_user(USER_ID):
                    code = get_error_code(lambda: os.close(os.open(path, os.O_RDONLY)))
                check_promise(code == expected_code or mode not in checked_modes,
                              f"errno {code} with mode {mode:o}")


@pytest.mark.parametrize("changed_name", ["directory", "."])
@with_and_without_cached_paths
def test_search_beside_stat_calls_is_checked_against_the_latest_mode(cluster, changed_name):
    check_searches_beside_stat_calls(*cluster.mounts, changed_name)


@pytest.mark.parametrize("options", ["rw", "cached_paths"])
def test_search_is_checked_against_the_latest_mode_on_an_unprivileged_mount(cluster, options):
    prefix = ["setpriv", "--bounding-set=-dac_read_search"]
    with start_mount(cluster, "restricted", prefix, options=options) as mount:
        check_searches_beside_stat_calls(mount, cluster.mounts[1], "directory")


@with_and_without_cached_paths
def test_search_is_checked_against_the_latest_mode_on_a_moved_mount(cluster):
    moved_directory = cluster.mounts[0].parent.rename(cluster.directory / "moved mounts")
    try:
        check_searches_beside_stat_calls(moved_directory / "0", moved_directory / "1", "directory")
    finally:
        moved_directory.rename(cluster.mounts[0].parent)


def check_searches_on_a_covered_mount(cluster, checked_mode):
    with chdir(cluster.mounts[0]):
        run_command("mount", "-t", "tmpfs", "tmpfs", cluster.mounts[0])
        try:
            check_searches_beside_stat_calls(Path(), cluster.mounts[1], "directory", [checked_mode])
        finally:
            run_command("umount", "--lazy", cluster.mounts[0])


@with_and_without_cached_paths
def test_search_is_denied_by_the_latest_mode_on_a_covered_mount(cluster):
    check_searches_on_a_covered_mount(cluster, 0o700)


@expect_failure("the kernel discards a reply beside another stat, and the mount cannot reload", is_race=True)
def test_search_is_allowed_by_the_latest_mode_on_a_covered_mount(cluster):
    check_searches_on_a_covered_mount(cluster, 0o777)


@expect_failure("a bind mount holds a file without an open, so the servers delete it")
def test_bind_mounted_file_stays_readable_after_its_replacement(cluster, work_directory):
    mount, other = cluster.mounts
    for name in ("scene", "witness"):
        (other / name).write_text("version 1")
    target = work_directory / "scene"
    target.touch()
    run_command("mount", "--bind", mount / "scene", target)
    witness = os.open(other / "witness", os.O_PATH)
    try:
        (other / "scene.new").write_text("version 2")
        (other / "scene.new").rename(other / "scene")
        time.sleep(5)
        (other / "witness").unlink()
        wait_until(lambda: get_error_code(lambda: os.fstat(witness)), "a later orphan is deleted")
        code = get_error_code(target.read_text)
    finally:
        os.close(witness)
        run_command("umount", target)
    check_promise(code == 0, os.strerror(code))


def test_running_binary_is_protected_after_a_foreign_rename_without_thread_ids(start_cluster):
    with mount_in_pid_namespaces(start_cluster(mount_count=0)) as (mount, other):
        run_command("cp", "/bin/sleep", other / "old")
        with subprocess.Popen([mount / "old", "60"]) as process:
            try:
                (other / "old").rename(other / "new")
                codes = [get_error_code(lambda: os.close(os.open(mount / "new", os.O_WRONLY))),
                         get_error_code(lambda: os.truncate(mount / "new", 0))]
            finally:
                process.kill()
        os.truncate(mount / "new", 0)
    assert codes == [errno.ETXTBSY] * 2


@requires_shared_mappings
def test_mappings_share_pages_after_a_foreign_rename_without_thread_ids(start_cluster):
    with mount_in_pid_namespaces(start_cluster(mount_count=0)) as (mount, other):
        (other / "old").write_bytes(b"0")
        with open(mount / "old", "r+b") as old_file, mmap.mmap(old_file.fileno(), 1) as old_mapping:
            (other / "old").rename(other / "new")
            with open(mount / "new", "r+b") as new_file, mmap.mmap(new_file.fileno(), 1) as new_mapping:
                assert new_mapping[:] == b"0"
                old_mapping[:] = b"1"
                assert new_mapping[:] == b"1"
