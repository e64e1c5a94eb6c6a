"""Servers and mounts log each incident once, and `status` shows its cause."""

from hanging_disk import HangingDiskCluster
from local_cluster import run_mendfs, wait_until


def wait_for_lines(cluster, text, *log_names):
    def count_lines():
        logs = cluster.read_logs()
        return [logs[f"{name}.log"].count(text) for name in log_names]

    wait_until(lambda: all(count_lines()), f"{log_names} contain {text!r}", interval_seconds=0.2)
    return count_lines()


def test_dead_server_is_logged_with_its_cause_and_its_return(start_cluster):
    cluster = start_cluster(mount_count=1)
    observers = ("server-0", "server-2", "mount-0")
    subject = "server 1 at {}:{}".format(*cluster.get_server_address(1))
    with cluster.kill_temporarily(1):
        wait_for_lines(cluster, f"{subject} is unavailable", *observers)
        assert wait_for_lines(cluster, "Connection refused", *observers) == [1, 1, 1]
        status = run_mendfs("status", "--config", cluster.config, check=False).stdout
        assert f"s that {subject} is unavailable" in status
    wait_for_lines(cluster, f"{subject} has recovered after", *observers)


def test_hung_disk_is_logged_by_its_server_its_peers_and_a_mount(work_directory):
    with HangingDiskCluster(work_directory / "cluster") as cluster:
        with cluster.hang_disk():
            wait_for_lines(cluster, "the disk has completed no write", "server-0")
            assert wait_for_lines(cluster, "disk completes no write", "server-1", "mount-0") == [1, 1]
        wait_for_lines(cluster, "has recovered after", "server-1", "mount-0")
