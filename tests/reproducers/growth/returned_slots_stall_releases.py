"""`set drain --cancel` while the source is still erasing the slots that have left stalls all its later
releases.

The releaser waits 2 s for each slot of its batch that has returned, 32 at a time. The next drain then moves
its slots within seconds, but does not end for minutes, on an idle and healthy cluster. --control waits for
each release.
"""
import time

from local_cluster import IS_CONTROL, START_TIME, log_message, run_reproduction, start_cluster, wait_until

ATTEMPT_COUNT = 3
STALL_SECONDS = 60


def wait_for_slot_count(cluster, slot_count):
    if not wait_until(lambda: cluster.get_set_progress(0)["slot_count"] == slot_count, 60, interval=0.05):
        raise RuntimeError(
            f"set 0 has not reached {slot_count} slots: {cluster.get_output('rebalance', 'status')}"
        )


def reproduce():
    with start_cluster(set_count=2, mount_count=1) as cluster:
        # Records make the erasure slower than the moves back.
        cluster.run_mendfs("mkdir", "--shards", 128, *[f"/shot{index}" for index in range(400)])
        for _ in range(ATTEMPT_COUNT):
            cluster.run_mendfs("set", "drain", 0)
            wait_for_slot_count(cluster, 0)
            if IS_CONTROL:
                cluster.wait_for_rebalance(STALL_SECONDS)
            log_message(
                "slots to release at the cancellation:", cluster.get_set_progress(0)["slots_to_release"]
            )
            cluster.run_mendfs("set", "drain", "--cancel", 0)
            wait_until(lambda: cluster.get_set_progress(0)["slot_count"] == 8192, 30)
            if IS_CONTROL:
                cluster.wait_for_rebalance(STALL_SECONDS)
            cluster.run_mendfs("set", "drain", 0)
            wait_until(lambda: cluster.get_json("rebalance", "status")["moving_count"] == 0, 40, interval=3)
            log_message("the moves of the second drain have ended")
            is_done = cluster.wait_for_rebalance(STALL_SECONDS)
            log_message(
                cluster.get_output("rebalance", "status"), "health:", cluster.get_json("status")["health"]
            )
            if not is_done:
                return True, f"the second drain has not ended {STALL_SECONDS} s after its moves"
            if IS_CONTROL or time.monotonic() - START_TIME > 120:
                break
            cluster.run_mendfs("set", "drain", "--cancel", 0)
            cluster.wait_for_rebalance(STALL_SECONDS)
        return False, "each second drain has ended"


run_reproduction(reproduce)
