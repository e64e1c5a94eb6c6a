"""`status` and the metrics name a slow or a flapping server."""

import os
import signal
import time

from local_cluster import run_mendfs, run_until_exit, wait_until
from operator_support import fetch_url, get_status, run_monitor


def test_status_names_a_throttled_server(start_cluster, work_directory):
    def throttle_server(stop_event):
        while not stop_event.is_set():
            os.kill(process_id, signal.SIGSTOP)
            time.sleep(0.45)
            os.kill(process_id, signal.SIGCONT)
            time.sleep(0.05)

    def list_slow_flags():
        return [server["is_slow"] for server in get_status(cluster)["servers"]]

    def has_problem():
        result = run_mendfs("status", "--config", cluster.config, check=False)
        return result.returncode == 3 and "server 1 is slow" in result.stdout

    cluster = start_cluster(mount_count=0)
    process_id = cluster.get_process_id("server", 1)
    log_path = work_directory / "monitor.log"
    with run_until_exit([throttle_server]), run_monitor(cluster.config, log_path) as url:
        wait_until(lambda: list_slow_flags() == [False, True, False], "only server 1 is slow")
        wait_until(has_problem, "status names server 1")
        wait_until(lambda: 'mendfs_server_slow{set="0",server="1"} 1' in fetch_url(url + "metrics"),
                   "the metrics name server 1")
    wait_until(lambda: get_status(cluster)["health"] == "healthy", "server 1 has recovered")


def test_status_names_a_flapping_server(start_cluster):
    def restart_server():
        with cluster.kill_temporarily(2):
            pass
        cluster.wait_for_heal()
        return get_status(cluster)["servers"][2]["is_flapping"]

    cluster = start_cluster(mount_count=0)
    assert not restart_server()
    wait_until(restart_server, "server 2 is flapping")
    assert "server 2 is flapping" in " ".join(get_status(cluster)["notes"])
