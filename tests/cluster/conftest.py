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

# ./dev test runs the tests of each of these markers at a different time. setup.cfg describes them.
SCHEDULING_MARKERS = ("exclusive", "realtime", "busy", "heavy_reproducer", "reproducer", "ordinary")
MODULES_BY_MARKER = {
    "busy": {
        "farm_load", "frame_load", "full_disks", "kernel_limits", "kernel_name_races", "recorded_runs",
        "scenarios", "sqlite_contention",
    },
    "realtime": {
        "availability", "client_counters", "hung_disk", "kernel_cached_reads", "kernel_directory_moves",
        "kernel_lock_queues", "kernel_page_leases", "kernel_saves", "network", "outage_wait", "path_walks",
        "paused_machine", "silent_clients", "slow_servers",
    },
}
# The tests of these modules take longest, and start first, in this order.
LONG_MODULES = ["recorded_runs", "scenarios", "copy_safety", "growth", "package", "client_packages"]


def get_module_name(item):
    return item.path.stem.removeprefix("test_")


def get_start_rank(item):
    module_name = get_module_name(item)
    return LONG_MODULES.index(module_name) if module_name in LONG_MODULES else len(LONG_MODULES)


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items):
    """Gives each test without a scheduling marker that of its module. Also applies to tests/promises."""
    markers_by_module = {name: marker for marker, names in MODULES_BY_MARKER.items() for name in names}
    for item in items:
        if not any(map(item.get_closest_marker, SCHEDULING_MARKERS)):
            item.add_marker(markers_by_module.get(get_module_name(item), "ordinary"))
    items.sort(key=get_start_rank)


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
def cluster(request, start_cluster):
    """One replica set with two mounts. An indirect parameter gives their options."""
    return start_cluster(mount_options=getattr(request, "param", "rw"))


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
