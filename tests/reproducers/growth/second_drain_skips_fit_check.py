"""`set drain` of a set that owns no slot skips the check of the space, although that set is the target of
another drain.

The remaining set is then filled to 100%. --control drains set 0 only after set 2, which is correctly refused.
"""
import os
import shutil

from local_cluster import IS_CONTROL, MIB, log_message, run_reproduction, start_cluster


def reproduce():
    with start_cluster(set_count=2, mount_count=1, store_settings={"capacity_bytes": 128 * MIB}) as cluster:
        mount = cluster.mounts[0]
        file_count = shutil.disk_usage(mount).free * 60 // 100 // MIB
        for index in range(file_count):
            with open(f"{mount}/frame{index}", "wb") as file:
                file.write(os.urandom(MIB))
        cluster.run_mendfs("rebalance", "pause")
        cluster.add_set()
        for set_index in (2, 0) if IS_CONTROL else (0, 2):
            result = cluster.run_mendfs("set", "drain", set_index, check=False)
            log_message(f"set drain {set_index}:", result.stdout.strip(), result.stderr.strip())
        if result.returncode != 0:
            return False, "the second drain was refused"
        cluster.run_mendfs("rebalance", "resume", check=False)
        cluster.wait_for_rebalance(60)
        log_message(cluster.get_output("rebalance", "status"))
        health = cluster.get_json("status")["health"]
        return health == "full", f"both drains were accepted, and the cluster is {health}"


run_reproduction(reproduce)
