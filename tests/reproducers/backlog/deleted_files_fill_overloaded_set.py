"""A healthy set under many closed-loop publishers frees unlinked files too slowly, and its disks fill.

Usage: deleted_files_fill_overloaded_set.py MENDFS [--control]

The control offers a fixed rate that does not saturate the servers.
"""

import time

from load_cluster import Cluster, run_main

CAPACITY_BYTES = 4 << 30
FRAME_BYTES = 16 << 10
LOAD_SECONDS = 180
CONTROL_PUBLISHES_PER_SECOND = 800
SAMPLE_SECONDS = 10
# A file is due 10 s after its unlink, and on the last of the three replicas 16 s after it.
NORMAL_DELETION_DELAY_SECONDS = 25
MAX_DELETION_DELAY_SECONDS = 45


def main(executable, is_control):
    with Cluster(executable) as cluster:
        cluster.set_capacity(CAPACITY_BYTES)
        load = cluster.start_load(
            "--unlink",
            "--clients",
            4000,
            "--threads",
            2,
            "--size",
            FRAME_BYTES,
            *(["--rate", CONTROL_PUBLISHES_PER_SECOND] if is_control else []),
        )
        deadline = time.monotonic() + LOAD_SECONDS
        while time.monotonic() < deadline:
            time.sleep(SAMPLE_SECONDS)
            status = cluster.get_status()
            orphan_count = min(cluster.read_metric("mendfs_unsettled_records").values(), default=0)
            cluster.log(
                f"{status['health']}, {status['voting_count']} vote, {orphan_count:.0f} unsettled records, "
                f"{(status['free_bytes'] or 0) >> 20} MiB free"
            )
            if status["health"] == "full" or status["free_bytes"] == 0:
                break
        report = cluster.stop_load(load)
        delay_seconds = orphan_count / report["publishes_per_second"]
        cluster.log(
            f"{report['publishes_per_second']:.0f} publishes/s, errors {report['error_counts_by_name']}, "
            f"the undeleted files equal {delay_seconds:.0f} s of unlinks"
        )
        error_count = report["error_counts_by_name"].get("ENOSPC")
        if error_count and delay_seconds > NORMAL_DELETION_DELAY_SECONDS:
            return f"{error_count} calls gave ENOSPC, although the live files take under 15% of the capacity"
        if delay_seconds > MAX_DELETION_DELAY_SECONDS:
            return (
                f"deletions lag by {delay_seconds:.0f} s of unlinks; expected at most "
                f"{MAX_DELETION_DELAY_SECONDS} s"
            )
        return None


run_main(main)
