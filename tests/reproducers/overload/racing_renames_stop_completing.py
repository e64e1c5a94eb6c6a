"""4,000 clients each write one temporary file and rename it onto the same name. All must succeed within 180
s.

That allows 45 ms for each rename. 250 racers take about 5 ms each. With --control, the same clients rename
onto names of their own.
"""
from local_cluster import IS_CONTROL, run_reproduction, start_cluster

SESSION_COUNT = 4000


def reproduce():
    with start_cluster() as cluster:
        load = cluster.run_load(
            "frames" if IS_CONTROL else "race",
            sessions=SESSION_COUNT,
            rounds=1,
            threads=6,
            seconds=180,
            drain_seconds=0,
            interval=15,
        )
    return (
        bool(load.error_counts or load.unfinished_count),
        (
            f"{SESSION_COUNT - load.unfinished_count} of {SESSION_COUNT} renames returned within"
            f" {load.seconds} s; errors: {load.error_counts}"
        ),
    )


run_reproduction(reproduce)
