"""Fixtures for the tests on real processes."""

import shutil
import tempfile
from contextlib import ExitStack
from pathlib import Path

import pytest

from kernel_support import mount_in_pid_namespaces
from local_cluster import Cluster, run_command, run_mendfs
from routed_cluster import RoutedCluster
from store_files import delete_volatile_watermarks

BUSY_MODULES = {
    "availability", "client_counters", "farm_load", "frame_load", "full_disks", "hung_disk", "kernel_limits",
    "kernel_lock_queues", "kernel_name_races", "network", "recorded_runs", "scenarios", "silent_clients",
    "sqlite_contention",
}


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items):
    """Also marks the tests in tests/promises."""
    for item in items:
        if item.path.stem.removeprefix("test_") in BUSY_MODULES:
            item.add_marker(pytest.mark.busy)


@pytest.fixture
def work_directory():
    """Unlike tmp_path, it is deleted after the test and other users can traverse it."""
    directory = Path(tempfile.mkdtemp(prefix="mendfs-test-"))
    directory.chmod(0o755)
    yield directory
    failed_mounts = run_command("findmnt", "--list", "--noheadings", "--output", "TARGET", "--source",
                                "mendfs-failed", check=False).stdout
    for path in map(Path, failed_mounts.splitlines()):
        if path.is_relative_to(directory):
            run_command("fusermount3", "-u", "-z", path)
    shutil.rmtree(directory)
    delete_volatile_watermarks(directory)


def check_logs(cluster):
    """Prints the end of each log, which pytest shows for a failed test, and fails on a crash."""
    crashes = cluster.find_crashes()
    for name, text in cluster.read_logs().items():
        print(f"--- {name}\n{text[-20000 if name in crashes else -1500:]}")
    assert not crashes


@pytest.fixture
def start_cluster(request, work_directory):
    """Returns a function that starts a cluster, which is stopped and checked for crashes after the test.

    A cluster that has had a fault must also heal and pass fsck.
    """
    clusters = []
    with ExitStack() as stack:
        def start(set_count=1, mount_count=2, name="cluster", mount_options="rw"):
            cluster = Cluster(work_directory / name, set_count, mount_count, mount_options)
            stack.callback(check_logs, cluster)
            clusters.append(stack.enter_context(cluster))
            return cluster

        yield start
        for cluster in clusters:
            if cluster.has_had_fault and not request.node.get_closest_marker("unrecoverable"):
                cluster.check_consistency()


@pytest.fixture
def start_with_spares(start_cluster, work_directory):
    """Returns a function like start_cluster, whose cluster has spares."""
    with ExitStack() as stack:
        def start(spare_count, replace_after_seconds, mount_count=1, set_count=1):
            directory = work_directory / "cluster"
            stack.callback(run_mendfs, "cluster", "down", directory, check=False)
            run_mendfs("cluster", "up", directory, "--mounts", 0, "--spares", spare_count,
                       "--sets", set_count, "--replace-after", replace_after_seconds)
            cluster = start_cluster(set_count, mount_count)
            stack.pop_all()
            return cluster

        yield start


@pytest.fixture
def start_routed_cluster(work_directory):
    """Returns a function that starts a RoutedCluster, which is stopped and checked for crashes afterwards."""
    with ExitStack() as stack:
        def start(**options):
            cluster = RoutedCluster(work_directory, **options)
            stack.callback(check_logs, cluster)
            stack.enter_context(cluster).start()
            return cluster

        yield start


@pytest.fixture
def cluster(start_cluster):
    """One replica set with two mounts."""
    return start_cluster()


@pytest.fixture
def directories(start_cluster):
    """One empty directory of a cluster with two replica sets, as seen through each of two mounts."""
    paths = [mount / "test" for mount in start_cluster(set_count=2).mounts]
    paths[0].mkdir()
    return paths


@pytest.fixture(params=["same_pid_namespace", "other_pid_namespace"])
def mounts(request, start_cluster):
    """Two mounts of one cluster, which can or cannot identify the calling threads."""
    if request.param == "same_pid_namespace":
        yield start_cluster().mounts
    else:
        with mount_in_pid_namespaces(start_cluster(mount_count=0)) as mount_points:
            yield mount_points


@pytest.fixture(params=["local", "mendfs"])
def views(request, work_directory):
    """Three paths of one directory. On mendfs each is on another mount."""
    if request.param == "local":
        return [work_directory] * 3
    return request.getfixturevalue("start_cluster")(mount_count=3).mounts
