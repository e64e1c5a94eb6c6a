"""A peer that answers 100 ms late during a shutdown counts as dead, so the loss of one machine stops the set.

Server 2 is paused for 0.5 s while server 0 shuts down. Server 1 dies during the reboot. Servers 0 and 2 and
the spare then run with intact disks. The control omits the pause.
"""
import signal
import time

from reboot_cluster import IS_CONTROL, Cluster, log, run_script, wait_until


def reproduce():
    with Cluster(spare_count=1) as cluster:
        cluster.put("/frame", b"content")
        cluster.wait_for_heal()
        if not IS_CONTROL:
            cluster.send_signal(signal.SIGSTOP, 2)
        cluster.send_signal(signal.SIGTERM, 0)
        time.sleep(0.5)
        cluster.send_signal(signal.SIGCONT, 2)
        log("exit status of server 0:", cluster.processes.pop(0).wait(90))
        cluster.delete_volatile_watermarks(cluster.get_directory(0))
        cluster.wait_until_voting(1, 2)
        cluster.kill(1)
        cluster.start(0)
        if wait_until(lambda: cluster.get("/frame") == b"content", 30):
            return None
        log(cluster.run("status").text.split("Sets:")[0])
        return f"the set is down after 30 s: {cluster.get_states()}; get: {cluster.get('/frame')}"


run_script(reproduce)
