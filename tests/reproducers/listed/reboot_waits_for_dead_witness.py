"""A set with two running, intact members refuses all calls, without a timeout, although a spare is free.

Server 0 shuts down for a reboot. The machine of its witness dies before it is back. In the control, the other
peer's machine dies instead.
"""
import time

from process_cluster import IS_CONTROL, Cluster, log, run_script, wait_until

REPLACE_AFTER_SECONDS = 10
WAIT_SECONDS = 90


def reproduce():
    with Cluster(spare_count=1, replace_after=REPLACE_AFTER_SECONDS) as cluster:
        cluster.put("/frame", b"frame")
        cluster.wait_for_heal()
        cluster.stop(0)
        cluster.delete_volatile_watermarks(cluster.get_directory(0))
        time.sleep(2)
        cluster.kill(2 if IS_CONTROL else 1)  # The lower index is the witness.
        cluster.start(0)
        is_available = wait_until(lambda: cluster.get("/frame") == b"frame", WAIT_SECONDS)
        log(cluster.run("status").text)
        if not is_available:
            return (
                f"{WAIT_SECONDS} s after the reboot, with the states {cluster.get_states()}:"
                f" {cluster.get('/frame')}"
            )


run_script(reproduce)
