"""A directory's times change with each change of its names, whatever the wall clocks of the mounts show."""

import importlib.machinery
import os
import time

import pytest

from local_cluster import wait_until
from test_clock_skew import restart_with_own_clock, set_skew

MONTH_SECONDS = 30 * 86400


@pytest.fixture
def skew_path(work_directory):
    return work_directory / "mount1.skew"


@pytest.fixture
def skewed_cluster(start_cluster, skew_path):
    """The wall clock of mount 1 follows skew_path, and starts a month ahead."""
    cluster = start_cluster(set_count=2)
    set_skew(skew_path, MONTH_SECONDS)
    restart_with_own_clock(cluster, "mount", 1, skew_path)
    return cluster


def get_times(status):
    return status.st_mtime_ns, status.st_ctime_ns


def open_and_get_times(directory):
    descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
    try:
        return get_times(os.fstat(descriptor))
    finally:
        os.close(descriptor)


def test_python_finds_new_modules_after_a_wrong_clock(skewed_cluster):
    directory, skewed_directory = (mount / "modules" for mount in skewed_cluster.mounts)
    directory.mkdir()
    (skewed_directory / "early.py").touch()
    finder = importlib.machinery.FileFinder(str(directory), (importlib.machinery.SourceFileLoader, [".py"]))
    assert finder.find_spec("early") is not None
    for index in range(5):
        assert finder.find_spec(f"own{index}") is None
        (directory / f"own{index}.py").touch()
        assert finder.find_spec(f"own{index}") is not None
    assert directory.stat().st_mtime == pytest.approx(time.time(), abs=30)
    assert finder.find_spec("foreign") is None
    (skewed_directory / "foreign.py").touch()
    wait_until(lambda: finder.find_spec("foreign"), "the foreign module is found", timeout_seconds=20)


def test_open_directory_shows_each_change_of_another_mount(skewed_cluster, skew_path):
    directory, skewed_directory = (mount / "shot" for mount in skewed_cluster.mounts)
    skewed_directory.mkdir()
    first, second = skewed_directory / "first", skewed_directory / "second"
    outside = skewed_directory.with_name("outside")
    changes = [first.touch, lambda: first.rename(second), lambda: os.link(second, first), first.unlink,
               lambda: second.rename(outside), lambda: outside.rename(first), first.unlink,
               first.mkdir, lambda: first.rename(second), second.rmdir]
    for index, change in enumerate(changes * 3):
        skew_seconds = (MONTH_SECONDS, -MONTH_SECONDS, 0)[index % 3]
        set_skew(skew_path, skew_seconds)
        previous_times = open_and_get_times(directory)
        # Leaves the attributes in the kernel's cache.
        for _ in range(3):
            assert get_times(directory.stat()) == previous_times
        change()
        own_times = get_times(skewed_directory.stat())
        times = open_and_get_times(directory)
        assert times[0] != previous_times[0] and times[1] != previous_times[1], index
        assert times == own_times == get_times(directory.stat()), index
        assert times[0] / 1e9 == pytest.approx(time.time() + skew_seconds, abs=30), index
        assert directory.stat().st_nlink == 1, index


def test_explicit_time_survives_restarts_and_gives_way(skewed_cluster):
    directory, skewed_directory = (mount / "shot" for mount in skewed_cluster.mounts)
    directory.mkdir()
    (skewed_directory / "early").touch()
    os.utime(directory, ns=(1, 1))
    times = open_and_get_times(skewed_directory)
    assert times[0] == 1
    for replica_index in range(3):
        with skewed_cluster.kill_temporarily(replica_index, 3 + replica_index):
            assert open_and_get_times(directory) == times
        skewed_cluster.wait_for_heal()
    (directory / "late").touch()
    assert open_and_get_times(skewed_directory)[0] / 1e9 == pytest.approx(time.time(), abs=30)


def test_file_times_increase_under_small_skew(skewed_cluster, skew_path):
    set_skew(skew_path, 5)
    times = []
    for mount in skewed_cluster.mounts * 3:
        (mount / "file").write_bytes(b"bytes")
        times.append((mount / "file").stat().st_mtime)
    assert times == sorted(set(times))
