"""One unreadable row of the tombstone queue makes a server rewrite all of its tombstones on all three
replicas.

Usage: salvage_rewrites_all_tombstones.py MENDFS [--control]
"""

import time

from load_cluster import Cluster, damage_tombstone_queue, run_main

PUBLISH_COUNT = 60_000
VICTIM_INDEX = 2
# A repair of the lost rows alone needs a few hundred.
MAX_ACCEPT_COUNT = 10_000


def main(executable, is_control):
    with Cluster(executable) as cluster:
        cluster.publish_until_checkpoint(VICTIM_INDEX, PUBLISH_COUNT)
        cluster.control_server("kill", VICTIM_INDEX)
        # The peers drop the tombstones that all three replicas hold after 30 s.
        time.sleep(45)
        before = cluster.get_status()
        cluster.log("before the start:", cluster.describe(before))
        if not is_control:
            damage_tombstone_queue(cluster.get_store_directory(VICTIM_INDEX))
        cluster.control_server("start", VICTIM_INDEX)
        if not is_control:
            cluster.wait_for_salvage(VICTIM_INDEX)
        cluster.wait_until_voting(VICTIM_INDEX)
        start_time = time.monotonic()
        cluster.log("after the start:", cluster.describe())
        is_healed = cluster.wait_for_heal(150)
        after = cluster.get_status()
        cluster.log(
            f"heal wait returned {is_healed} after {time.monotonic() - start_time:.1f} s:",
            cluster.describe(after),
        )
        accept_count = after["servers"][0]["accept_count"] - before["servers"][0]["accept_count"]
        cluster.log(f"server 0 got {accept_count} accepts without any client")
        if accept_count > MAX_ACCEPT_COUNT or not is_healed:
            return (
                f"the repair sent {accept_count} accepts to a healthy server; expected at most "
                f"{MAX_ACCEPT_COUNT}"
            )
        return None


run_main(main)
