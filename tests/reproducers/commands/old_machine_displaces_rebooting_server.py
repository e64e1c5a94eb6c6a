"""An old machine whose name a new one has taken over makes that one lose its replica at each reboot.

The old machine is powered on again, with its old configuration and another IP address. --listen stands for
the bind to all addresses that Debian's 127.0.1.1 causes. Nobody can connect to it, but it joins the set while
the new machine reboots. If a peer then dies, the set stays down. --control leaves the old machine off.
"""
import os
import subprocess
import time

from operator_cluster import IS_CONTROL, Cluster, draw_host, log, run_script, wait_until


def reproduce():
    with Cluster() as cluster:
        files = cluster.put_files("frame", 4)
        cluster.wait_for_heal()
        cluster.kill(1)
        old_directory = f"{cluster.directory}/old-machine"
        os.rename(cluster.get_directory(1), old_directory)
        cluster.start(1)
        cluster.wait_for_heal()
        if not IS_CONTROL:
            with open(f"{cluster.directory}/server-old.log", "wb") as output:
                cluster.processes["old"] = subprocess.Popen(
                    [
                        cluster.executable,
                        "server",
                        "--config",
                        cluster.config,
                        "--index",
                        "1",
                        "--directory",
                        old_directory,
                        "--listen",
                        f"{draw_host()}:7001",
                    ],
                    stderr=output,
                )
        time.sleep(3)
        cluster.wait_until_healthy()
        log(cluster.run("server", "check-stop", "--index", 1, check=True).text)
        cluster.stop(1)
        time.sleep(8)
        cluster.kill(2)  # Not server 0, which is the witness of the shutdown.
        cluster.start(1)
        if wait_until(lambda: cluster.get_status()["health"] == "degraded", 25):
            return cluster.list_wrong_files(files)
        log(cluster.read_log(1, 4))
        return f"servers 0 and 1 run with intact disks, and the set is down: {cluster.get_members()}"


run_script(reproduce)
