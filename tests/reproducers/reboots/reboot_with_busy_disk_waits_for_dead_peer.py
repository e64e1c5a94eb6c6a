"""A clean reboot beside a dead peer leaves the set down, without a timeout, if the disk is busy at the
shutdown.

Each flush of server 0 takes 600 ms from shortly before its SIGTERM until it has exited. In the control it
takes 20 ms.
"""
import time

from faulty_disk import FaultyDiskCluster
from reboot_cluster import IS_CONTROL, log, run_script, wait_until

WAIT_SECONDS = 60


def reproduce():
    with FaultyDiskCluster(faulty_index=0) as cluster:
        cluster.put("/frame", b"frame")
        cluster.cut_power(2)
        load = cluster.start_command(
            "bench", "publish", "--unlink", "--rate", 100, "--duration", 100, "--threads", 1
        )
        time.sleep(2)
        cluster.set_faults(flush_milliseconds=20 if IS_CONTROL else 600)
        time.sleep(3)
        cluster.wait_until_voting(0, 1, timeout=0)
        log("exit status:", cluster.shut_down_machine(0), cluster.read_log("server-0", 1))
        load.kill()
        cluster.set_faults()
        cluster.start(0)
        if wait_until(lambda: cluster.get("/frame") == b"frame", WAIT_SECONDS):
            return None
        log(cluster.read_log("server-0", 4), cluster.run("status").text, sep="\n")
        return (
            f"{WAIT_SECONDS} s after the reboot, with the states {cluster.get_states()}:"
            f" {cluster.get('/frame')}"
        )


run_script(reproduce)
