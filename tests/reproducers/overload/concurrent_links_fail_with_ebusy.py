"""500 clients each create one hard link to the same file, under names of their own. No call may fail.

With --control, one client makes the 500 calls at once.
"""
from local_cluster import IS_CONTROL, run_reproduction, start_cluster


def reproduce():
    session_count, depth = (1, 500) if IS_CONTROL else (500, 1)
    with start_cluster() as cluster:
        load = cluster.run_load(
            "link",
            sessions=session_count,
            depth=depth,
            rounds=1,
            threads=4,
            seconds=200,
            drain_seconds=0,
            interval=5,
        )
    return (
        bool(load.error_counts or load.unfinished_count),
        (
            f"500 links by {session_count} clients in {load.seconds} s; errors: {load.error_counts};"
            f" unfinished: {load.unfinished_count}"
        ),
    )


run_reproduction(reproduce)
