"""/shows is created on one set, and the cluster grows to four. A directory that is then created below it
still has all names and data on one set.

--control creates /shows after the growth.
"""
import collections
import json
import os

from local_cluster import IS_CONTROL, run_script, start_cluster, write_file

FRAME_COUNT = 60


def main():
    with start_cluster() as cluster:
        if not IS_CONTROL:
            cluster.run_mendfs("mkdir", "/shows")
        for _ in range(3):
            cluster.run_mendfs("cluster", "add-set", cluster.directory)
        cluster.run_mendfs("rebalance", "wait", "--timeout", 180)
        os.makedirs(shot := f"{cluster.mounts[0]}/shows/new/shot")
        name_counts, data_counts = collections.Counter(), collections.Counter()
        for index in range(FRAME_COUNT):
            write_file(f"{shot}/{index}.exr.tmp", bytes(100_000))
            os.rename(f"{shot}/{index}.exr.tmp", f"{shot}/{index}.exr")
            location = json.loads(
                cluster.run_mendfs("locate", "--json", f"/shows/new/shot/{index}.exr").stdout
            )
            name_counts[location["entry"]["set"]] += 1
            data_counts[location["data"]["set"]] += 1
        shard_count = json.loads(cluster.run_mendfs("locate", "--json", "/shows/new/shot").stdout)[
            "shard_count"
        ]
        return (
            shard_count < 4,
            (
                f"the new directory has {shard_count} shards on 4 sets; names by set {dict(name_counts)},"
                f" data by set {dict(data_counts)}"
            ),
        )


run_script(main)
