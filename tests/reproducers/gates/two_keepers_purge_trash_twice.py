"""While the slot of the project registry has moved and is not released, its source and its destination both
purge the trash for space.

A set drains, and the rebalance is paused just after that slot has moved. The other set then passes 90%.
--control pauses after the end of the drain.
"""
import os
import re
import time

from local_cluster import IS_CONTROL, MIB, log_message, run_reproduction, start_cluster, wait_until

FRAME = os.urandom(2 * MIB)
REMOVED_COUNT = 100
CAPACITY_BYTES = 512 * MIB
REGISTRY_PATH = "/.mendfs-projects"


def reproduce():
    with start_cluster(1, 1, store_settings={"capacity_bytes": CAPACITY_BYTES}) as cluster:
        cluster.run_mendfs("mkdir", "--shards", 32, "/show")
        cluster.run_mendfs("project", "set", "/show", "--trash-seconds", 604800)
        cluster.add_set()
        assert cluster.wait_for_rebalance(100), "the first rebalance did not end"

        def get_registry_set():
            return cluster.get_json("locate", REGISTRY_PATH)["entry"]["set"]

        source_index = get_registry_set()
        cluster.run_mendfs("set", "drain", source_index)
        assert wait_until(
            lambda: get_registry_set() != source_index, 100, 0.001
        ), "the slot of the registry did not move"
        if IS_CONTROL:
            assert cluster.wait_for_rebalance(100), "the drain did not end"
        cluster.run_mendfs("rebalance", "pause")
        time.sleep(3)
        full_index = 1 - source_index

        def get_trash_count():
            return cluster.get_json("project", "usage", "/show")["trash_file_count"]

        def get_data_bytes():
            return cluster.get_set_progress(full_index)["data_bytes"]

        paths = (
            path
            for path in (f"/show/{index}" for index in range(10000))
            if cluster.get_json("locate", path)["entry"]["set"] == full_index
        )

        def write_frame():
            path = cluster.mounts[0] + next(paths)
            with open(path, "wb") as file:
                file.write(FRAME)
            return path

        for _ in range(REMOVED_COUNT):
            os.unlink(write_frame())
        assert wait_until(lambda: get_trash_count() == REMOVED_COUNT, 10), "the trash is incomplete"
        while get_trash_count() == REMOVED_COUNT:
            write_frame()
            data_bytes = get_data_bytes()
            time.sleep(2 if data_bytes > 0.8 * CAPACITY_BYTES else 0)
        time.sleep(12)
        for index in range(6):
            for line in re.findall(
                r".*oldest files in the trash.*", open(f"{cluster.directory}/logs/server-{index}.log").read()
            ):
                log_message(f"server {index}:", line)
        purged_count = REMOVED_COUNT - get_trash_count()
        purged_share = purged_count * len(FRAME) / (data_bytes / 0.9)
        return (
            purged_share > 0.085,
            (
                f"{purged_count} of {REMOVED_COUNT} items were purged, which is {purged_share:.1%} of the"
                " set; expected 5 to 7%"
            ),
        )


run_reproduction(reproduce)
