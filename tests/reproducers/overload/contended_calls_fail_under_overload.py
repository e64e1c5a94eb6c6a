"""20 clients move directories of their own, and 50 append to one log, while 4,000 others overload the set. No
call may fail.

With --control, there is no overload.
"""
import os

from local_cluster import IS_CONTROL, run_reproduction, start_cluster


def reproduce():
    with start_cluster() as cluster:
        loads = []
        if not IS_CONTROL:
            loads.append(
                cluster.start_load(
                    "frames",
                    sessions=4000,
                    depth=8,
                    unlink=1,
                    threads=6,
                    seconds=110,
                    drain_seconds=110,
                    interval=20,
                )
            )
            loads[0].wait_for_line("STARTED")
        options = {
            "threads": 1,
            "seconds": 30 if IS_CONTROL else 100,
            "drain_seconds": 120,
            "interval": 300,
            "slow_call_ms": os.environ.get("SLOW_CALL_MS", 0),
        }
        loads += [
            cluster.start_load("movedir", sessions=20, **options),
            cluster.start_load("append", sessions=50, **options),
        ]
        error_counts = {
            name: count for load in loads for name, count in load.wait_for_exit().error_counts.items()
        }
    unfinished_count = sum(load.unfinished_count for load in loads)
    return bool(error_counts or unfinished_count), f"errors: {error_counts}; unfinished: {unfinished_count}"


run_reproduction(reproduce)
