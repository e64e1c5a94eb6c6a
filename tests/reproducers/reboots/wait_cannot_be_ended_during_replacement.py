"""After a power cut during `server replace`, no command ends the wait for a machine that does not return.

Spare 3 is taking over from the live server 1 when the power fails. Server 0 stays off. Servers 1 and 2 have
intact, current disks. In the control, the power fails after the spare has voted.
"""
import time

from reboot_cluster import IS_CONTROL, Cluster, log, run_script, wait_until

WAIT_SECONDS = 60


def reproduce():
    with Cluster(spare_count=2, replace_after_seconds=10) as cluster:
        cluster.put("/frame", b"frame")
        cluster.wait_for_heal()
        cluster.run("server", "replace", "--index", 1, "--spare", 3, check=True)
        if IS_CONTROL:
            cluster.wait_until_voting(3)
        else:
            wait_until(
                lambda: "as a member" in cluster.read_log("server-3"),
                10,
                "server 3 has not joined",
                interval=0.01,
            )
        cluster.cut_power(0, 1, 2, 3, 4)
        cluster.start(1, 2, 3, 4)
        time.sleep(10)
        log(cluster.run("status").text)
        messages = set()

        def end_wait_and_read():
            if cluster.get("/frame") == b"frame":
                return True
            messages.add(cluster.run("server", "replace", "--index", 0, "--accept-data-loss").text)
            return cluster.get("/frame") == b"frame"

        if wait_until(end_wait_and_read, WAIT_SECONDS):
            return None
        log(cluster.read_log("server-3"))
        log("with --spare:", cluster.run("server", "replace", "--index", 0, "--spare", 4).text)
        log(
            "with --address:",
            cluster.run("server", "replace", "--index", 0, "--address", f"{cluster.host}:7100").text,
        )
        return (
            f"the set stays down with the states {cluster.get_states()}, and `server replace` says {messages}"
        )


run_script(reproduce)
