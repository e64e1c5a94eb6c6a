"""An idle store compacts a small blob with a gap again and again, hundreds of times a second.

Usage: blob_with_gap_is_compacted_forever.py MENDFS [--control]. The control damages only one replica, so heal
fills the gap.
"""
import os
import signal
import time

from storage_cluster import IS_CONTROL, MIB, Cluster, run_main, wait_until

FILE_BYTES, PIECE_BYTES = 24000, 100
MAX_SEGMENT_COUNT = 20


def list_segment_paths(cluster, server):
    directory = cluster.get_store_path(server, "segments")
    return [f"{directory}/{name}" for name in os.listdir(directory)]


def count_created_cold_segments(cluster, server):
    numbers = [int(os.path.basename(path).split(".")[0]) for path in list_segment_paths(cluster, server)]
    return max((number // 2 for number in numbers if number % 2), default=0)


def damage_bytes(cluster, server, marker):
    for path in list_segment_paths(cluster, server):
        with open(path, "r+b") as file:
            offset = file.read().find(marker)
            if offset >= 0:
                file.seek(offset)
                file.write(os.urandom(3000))


def main():
    with Cluster(capacity_bytes=256 * MIB) as cluster:
        path, data = f"{cluster.mounts[0]}/log", os.urandom(FILE_BYTES)
        with open(path, "wb", buffering=0) as file:
            for offset in range(0, FILE_BYTES, PIECE_BYTES):
                file.write(data[offset:offset + PIECE_BYTES])
        assert wait_until(
            lambda: all(count_created_cold_segments(cluster, server) for server in range(3)), 60
        ), "no compaction in 60 s"
        time.sleep(3)
        for server in range(3):
            cluster.stop_server(server, signal.SIGTERM)
        for server in range(1 if IS_CONTROL else 3):
            damage_bytes(cluster, server, data[1000:1032])
        for server in range(3):
            cluster.start_server(server)
        cluster.wait_until_voting(0, 1, 2)
        time.sleep(20)  # The scrub starts after 10 s.
        start_counts = [count_created_cold_segments(cluster, server) for server in range(3)]
        time.sleep(15)
        counts = [count_created_cold_segments(cluster, server) - start_counts[server] for server in range(3)]
    return max(counts) > MAX_SEGMENT_COUNT, f"the idle servers created {counts} cold segments in 15 s"


run_main(main)
