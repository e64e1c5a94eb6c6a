"""A shutdown that arrives while a server opens its store counts as a power cut, so it then waits for a dead
peer.

Server 0 reboots twice, and the second SIGTERM follows its first log line. In the control it follows "listens
on". With --after-crash, the variant of ChooseWitness: server 1 shuts down, server 2 crashes, restarts and
shuts down, and then names server 0, which is dead, as its witness. Its control omits the crash.
"""
import sys
import time

from reboot_cluster import IS_CONTROL, Cluster, log, run_script, wait_until

WAIT_SECONDS = 60


def start_until_logged(cluster, index, text):
    count = cluster.read_log(f"server-{index}", 10**6).count(text)
    cluster.start(index)
    wait_until(
        lambda: cluster.read_log(f"server-{index}", 10**6).count(text) > count,
        30,
        f"no {text!r}",
        interval=0.001,
    )


def reproduce():
    with Cluster() as cluster:
        cluster.put("/frame", b"frame")
        cluster.cut_power(0)
        time.sleep(3)
        if "--after-crash" in sys.argv:
            cluster.shut_down_machine(1)
            if not IS_CONTROL:
                cluster.kill(2)
                start_until_logged(cluster, 2, "listens on")
                time.sleep(3)
            cluster.shut_down_machine(2)
            cluster.start(1, 2)
        else:
            cluster.shut_down_machine(2)
            start_until_logged(cluster, 2, "listens on" if IS_CONTROL else "directory")
            # The signal handler is installed just after the first line.
            time.sleep(0.2 if IS_CONTROL else 0.005)
            log("exit status:", cluster.shut_down_machine(2), cluster.read_log("server-2", 4), sep="\n")
            cluster.start(2)
        if wait_until(lambda: cluster.get("/frame") == b"frame", WAIT_SECONDS):
            return None
        log(cluster.read_log("server-2", 4), cluster.run("status").text, sep="\n")
        return (
            f"{WAIT_SECONDS} s after the reboot, with the states {cluster.get_states()}:"
            f" {cluster.get('/frame')}"
        )


run_script(reproduce)
