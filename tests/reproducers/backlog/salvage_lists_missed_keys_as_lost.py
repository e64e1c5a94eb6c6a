"""A server that returns with a backlog and a damaged index takes every record that it has missed for a lost
one.

Usage: salvage_lists_missed_keys_as_lost.py MENDFS [--control]
"""

import time

from load_cluster import Cluster, run_main

VICTIM_INDEX = 2
INITIAL_FILE_COUNT = 20_000
MISSED_FILE_COUNT = 200_000
# Above this many lost records, docs/disk-format.md promises a rebuild instead of a restoration key by key.
MAX_LOST_RECORD_COUNT = 65_536
PUBLISH_OPTIONS = ["--clients", 512, "--threads", 2, "--size", 64, "--publish-file", "--raced-share", 0]


def write_zeros_to_records(index_directory):
    """Destroys most of the records of the largest table file. The metadata rows precede that range."""
    path = max(index_directory.glob("*.sst"), key=lambda each: each.stat().st_size)
    size = path.stat().st_size
    with path.open("r+b") as file:
        file.seek(size // 20)
        file.write(bytes(size * 6 // 10))


def main(executable, is_control):
    with Cluster(executable) as cluster:
        cluster.publish(*PUBLISH_OPTIONS, "--count", INITIAL_FILE_COUNT)
        index_directory = cluster.get_store_directory(VICTIM_INDEX) / "index"
        cluster.wait_until(
            lambda: any(path.stat().st_size > 2 << 20 for path in index_directory.glob("*.sst")),
            "the idle server has written a checkpoint",
            40,
        )
        time.sleep(2)
        own_record_count = cluster.get_status()["servers"][VICTIM_INDEX]["record_count"]
        cluster.control_server("kill", VICTIM_INDEX)
        cluster.publish(*PUBLISH_OPTIONS, "--count", MISSED_FILE_COUNT)
        if not is_control:
            write_zeros_to_records(index_directory)
        cluster.control_server("start", VICTIM_INDEX)
        start_time = time.monotonic()
        max_lost_count = max_memory_mib = 0
        while time.monotonic() - start_time < 120 and not cluster.wait_for_heal(1):
            status = cluster.get_status()["servers"][VICTIM_INDEX]
            max_lost_count = max(max_lost_count, status.get("lost_record_count") or 0)
            max_memory_mib = max(max_memory_mib, cluster.read_memory_mib(VICTIM_INDEX) or 0)
        cluster.log(
            (
                f"the repair ran for {time.monotonic() - start_time:.0f} s, with up to {max_lost_count} lost "
                f"records and {max_memory_mib} MiB:"
            ),
            cluster.describe(),
        )
        if max_lost_count > MAX_LOST_RECORD_COUNT:
            return (
                f"a server that held {own_record_count} records refused {max_lost_count} as lost; expected at"
                f" most {MAX_LOST_RECORD_COUNT}"
            )
        return None


run_main(main)
