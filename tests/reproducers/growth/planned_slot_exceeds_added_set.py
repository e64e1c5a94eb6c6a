"""`set add` of a smaller set plans a slot for it that is larger than its disks.

The copy fills the new set and stays there, so the rebalance never ends, and the files that have moved refuse
writes. --control puts the same bytes into 36 directories instead of 3.
"""
import os

from local_cluster import IS_CONTROL, MIB, log_message, run_reproduction, start_cluster

LARGE_BYTES, SMALL_BYTES = 512 * MIB, 128 * MIB
TOTAL_MIB = 396


def reproduce():
    with start_cluster(set_count=1, mount_count=1, store_settings={"capacity_bytes": LARGE_BYTES}) as cluster:
        mount, directory_count = cluster.mounts[0], 36 if IS_CONTROL else 3
        for index in range(TOTAL_MIB):
            os.makedirs(f"{mount}/shot{index % directory_count}", exist_ok=True)
            with open(f"{mount}/shot{index % directory_count}/{index}", "wb") as file:
                file.write(os.urandom(MIB))
        notes = [f"{mount}/notes{index}/text" for index in range(40)]
        for path in notes:
            os.mkdir(os.path.dirname(path))
            with open(path, "wb") as file:
                file.write(b"x")
        cluster.write_settings({"capacity_bytes": SMALL_BYTES})
        cluster.add_set()
        is_done = cluster.wait_for_rebalance(75)
        failed_count = 0
        for path in notes:
            try:
                with open(path, "ab", buffering=0) as file:
                    file.write(b"y" * 4096)
            except OSError:
                failed_count += 1
        log_message(cluster.get_output("rebalance", "status"), cluster.get_output("status"))
        return (
            not is_done or failed_count > 0,
            f"the rebalance finished: {is_done}; {failed_count} of {len(notes)} small appends failed",
        )


run_reproduction(reproduce)
