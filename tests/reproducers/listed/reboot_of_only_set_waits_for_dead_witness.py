"""A cluster of one set without a spare refuses all calls, without a timeout, although two members are intact.

Server 0 shuts down for a reboot. The machine of its witness dies before it is back. In the control, the other
peer's machine dies instead.
"""
import time

from process_cluster import IS_CONTROL, Cluster, run_script, wait_until

WAIT_SECONDS = 45


def reproduce():
    with Cluster() as cluster:
        cluster.put("/frame", b"frame")
        cluster.wait_for_heal()
        cluster.stop(0)
        cluster.delete_volatile_watermarks(cluster.get_directory(0))
        time.sleep(2)
        cluster.kill(2 if IS_CONTROL else 1)  # The lower index is the witness.
        cluster.start(0)
        if not wait_until(lambda: cluster.get("/frame") == b"frame", WAIT_SECONDS):
            return f"{WAIT_SECONDS} s after the reboot, the states are {cluster.get_states()}"


run_script(reproduce)
