"""A working directory or a descriptor follows another mount's move of its directory."""

import errno
import os
import time
from contextlib import chdir
from pathlib import Path

import pytest

from kernel_support import mount_in_pid_namespaces, poll_attributes, start_mount
from local_cluster import get_error_code, run_command, run_until_exit
from posix_support import with_and_without_cached_paths, with_cached_paths

# Longer than the age at which an inode gets leases.
LEASE_AGE_SECONDS = 1.5


def check_dot_dot(mount, other, new_path="new/shot"):
    (other / "old/shot").mkdir(parents=True)
    (other / new_path).parent.mkdir(parents=True)
    with chdir(mount / "old/shot"):
        (other / "old/shot").rename(other / new_path)
        assert os.stat("..").st_ino == (other / new_path).parent.stat().st_ino
        assert os.getcwd() == str(mount / new_path)


@pytest.mark.parametrize("new_path", ["new/shot", "new/deep/take"])
def test_dot_dot_follows_a_move_on_another_mount(cluster, new_path):
    check_dot_dot(*cluster.mounts, new_path)


def test_dot_dot_follows_a_move_without_thread_ids(start_cluster):
    with mount_in_pid_namespaces(start_cluster(mount_count=0)) as mounts:
        check_dot_dot(*mounts)


def test_dot_dot_follows_a_move_on_an_unprivileged_mount(cluster):
    prefix = ["setpriv", "--bounding-set=-dac_read_search,-sys_ptrace"]
    with start_mount(cluster, "restricted", prefix) as mount:
        check_dot_dot(mount, cluster.mounts[1])


@with_and_without_cached_paths
def test_dot_dot_follows_repeated_moves_of_an_ancestor_with_cached_attributes(cluster):
    mount, other = cluster.mounts
    (other / "0/shot/take").mkdir(parents=True)
    (other / "1").mkdir()
    time.sleep(LEASE_AGE_SECONDS)
    with chdir(mount / "0/shot/take"):
        for index in range(1, 21):
            for _ in range(5):
                os.stat("../..")
            (other / f"{1 - index % 2}/shot").rename(other / f"{index % 2}/shot")
            assert os.stat("../..").st_ino == (other / str(index % 2)).stat().st_ino


def test_dot_dot_follows_a_move_out_of_a_directory_with_changes(cluster):
    def create_files(stop_event):
        while not stop_event.wait(0.001):
            (mount / "old/file").touch()
            (mount / "old/file").unlink()

    mount, other = cluster.mounts
    (other / "old").mkdir()
    with run_until_exit([create_files]):
        check_dot_dot(mount, other)


def test_dot_dot_follows_a_move_and_keeps_the_mounts_below_the_new_name(cluster):
    mount, other = cluster.mounts
    (other / "old/shot/cache").mkdir(parents=True)
    with chdir(mount / "old/shot"):
        (other / "old/shot").rename(other / "shot")
        run_command("mount", "-t", "tmpfs", "tmpfs", mount / "shot/cache")
        try:
            assert os.stat("..").st_ino == other.stat().st_ino
            assert (mount / "shot/cache").is_mount()
            assert get_error_code(os.getcwd) == errno.ENOENT
        finally:
            run_command("umount", mount / "shot/cache")
        Path("frame").write_text("pixels")
    assert (other / "shot/frame").read_text() == "pixels"


def test_absolute_paths_are_never_stale_beside_a_moving_working_directory(cluster):
    def move_repeatedly(stop_event):
        while not stop_event.wait(0.01):
            index = int((other / "1/shot").exists())
            (other / f"{index}/shot").rename(other / f"{1 - index}/shot")

    def publish_relatively(stop_event):
        while not stop_event.is_set():
            get_error_code(Path("temporary").touch)
            get_error_code(lambda: os.rename("temporary", "../frame"))

    mount, other = cluster.mounts
    (other / "0/shot/take").mkdir(parents=True)
    (other / "1").mkdir()
    with chdir(mount / "0/shot/take"), run_until_exit([move_repeatedly, publish_relatively]):
        codes = {get_error_code(lambda: os.listdir(mount / f"{index % 2}/shot")) for index in range(2000)}
    assert codes == {0, errno.ENOENT}


def test_moved_directory_is_stale_on_a_covered_mount(cluster):
    mount, other = cluster.mounts
    (other / "old/shot").mkdir(parents=True)
    with chdir(mount / "old/shot"):
        run_command("mount", "-t", "tmpfs", "tmpfs", mount)
        try:
            (other / "old/shot").rename(other / "shot")
            assert get_error_code(lambda: os.stat("..")) == errno.ESTALE
        finally:
            run_command("umount", mount)
        assert os.stat("..").st_ino == other.stat().st_ino


@pytest.mark.parametrize("looks_up_new_name", [False, True])
@pytest.mark.parametrize("source, destination, new_path", [
    ("{mount}/shots", "shots", "take/shots"), ("output", "{mount}/shots", "shots")])
def test_rename_uses_the_current_ancestors_of_a_working_directory(cluster, source, destination, new_path,
                                                                  looks_up_new_name):
    mount, other = cluster.mounts
    (mount / "shots/take/output").mkdir(parents=True)
    with chdir(mount / "shots/take"):
        (other / "shots/take").rename(other / "take")
        if looks_up_new_name:
            assert os.listdir(mount / "shots") == [] and os.listdir(mount / "take") == ["output"]
        inode_number = (other / ("take/output" if source == "output" else "shots")).stat().st_ino
        os.rename(source.format(mount=mount), destination.format(mount=mount))
    assert (other / new_path).stat().st_ino == inode_number


@pytest.mark.parametrize("cache_seconds", [0, LEASE_AGE_SECONDS])
@pytest.mark.parametrize("source, destination, new_path", [
    ("{mount}/shots", "shots", "take/work/shots"), ("output", "{mount}/shots", "shots")])
@with_and_without_cached_paths
def test_rename_follows_the_move_of_an_ancestor(cluster, source, destination, new_path, cache_seconds):
    mount, other = cluster.mounts
    (mount / "shots/take/work/output").mkdir(parents=True)
    inode_number = (other / ("shots/take/work/output" if source == "output" else "shots")).stat().st_ino
    time.sleep(cache_seconds)
    with chdir(mount / "shots/take/work"):
        (other / "shots/take").rename(other / "take")
        os.stat(".")
        os.rename(source.format(mount=mount), destination.format(mount=mount))
    assert (other / new_path).stat().st_ino == inode_number


def check_rename_of_a_busy_directory(mount, other, source, destination, new_path, delay_seconds):
    (mount / "shots/take/work/output").mkdir(parents=True)
    inode_number = (other / ("shots/take/work/output" if source == "output" else "shots")).stat().st_ino
    source = source.format(mount=mount)
    with chdir(mount / "shots/take/work"), poll_attributes(Path(source), 1):
        time.sleep(LEASE_AGE_SECONDS - delay_seconds)
        (other / "shots/take").rename(other / "take")
        time.sleep(delay_seconds)
        os.rename(source, destination.format(mount=mount))
    assert (other / new_path).stat().st_ino == inode_number


@pytest.mark.parametrize("delay_seconds", [0, LEASE_AGE_SECONDS])
@pytest.mark.parametrize("source, destination, new_path", [
    ("{mount}/shots", "shots", "take/work/shots"), ("output", "{mount}/shots", "shots")])
@with_cached_paths
def test_rename_of_a_busy_directory_follows_the_move_of_an_ancestor(cluster, source, destination, new_path,
                                                                    delay_seconds):
    check_rename_of_a_busy_directory(*cluster.mounts, source, destination, new_path, delay_seconds)


def test_rename_of_a_busy_directory_follows_the_move_of_an_ancestor_without_thread_ids(start_cluster):
    with mount_in_pid_namespaces(start_cluster(mount_count=0), "cached_paths") as mounts:
        check_rename_of_a_busy_directory(*mounts, "{mount}/shots", "shots", "take/work/shots", 0)


def test_rename_into_a_descendant_is_still_refused(cluster):
    mount = cluster.mounts[0]
    (mount / "shots/take/work").mkdir(parents=True)
    with chdir(mount / "shots/take/work"):
        assert get_error_code(lambda: os.rename(mount / "shots", "shots")) == errno.EINVAL
