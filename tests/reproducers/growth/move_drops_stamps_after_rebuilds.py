"""A move drops the stamp of a directory's latest removal if all three source replicas have been rebuilt
since.

`repair` then reports a problem in a healthy cluster, and can change the directory's mtime. --control omits
the drain.
"""
import os
import time

from local_cluster import IS_CONTROL, run_reproduction, start_cluster


def reproduce():
    with start_cluster(set_count=1, mount_count=1) as cluster:
        directory = f"{cluster.mounts[0]}/shot"
        os.mkdir(directory)
        for name in ("kept", "removed"):
            open(f"{directory}/{name}", "w").close()
        time.sleep(3)
        os.unlink(f"{directory}/removed")
        time.sleep(40)  # The tombstone is dropped after 30 s.
        for server_index in range(3):
            for action in ("kill", "wipe", "start"):
                cluster.control_server(action, server_index)
            cluster.run_mendfs("heal", "wait")
        mtime_before = os.stat(directory).st_mtime_ns
        if not IS_CONTROL:
            cluster.add_set()
            cluster.run_mendfs("set", "drain", 0)
            if not cluster.wait_for_rebalance(120):
                raise RuntimeError("the drain has not finished")
        output = cluster.run_mendfs("repair").stdout
        time.sleep(3)
        difference = os.stat(directory).st_mtime_ns - mtime_before
        return (
            difference != 0 or "Repaired 0" not in output,
            f"repair printed {output!r}, and the mtime changed by {difference} ns",
        )


run_reproduction(reproduce)
