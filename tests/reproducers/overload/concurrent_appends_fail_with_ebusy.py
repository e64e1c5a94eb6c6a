"""4,000 clients append lines of 64 bytes to one log, one call at a time each. No append may fail, or take
over 100 s.

At the rate of the control, a turn for each of them takes 17 s. The load ends at the first error, or after 200
s, and its last calls then get 55 s.

With --control, 200 clients do so for 60 s.
"""
from local_cluster import IS_CONTROL, run_reproduction, start_cluster


def reproduce():
    session_count = 200 if IS_CONTROL else 4000
    with start_cluster() as cluster:
        load = cluster.run_load(
            "append",
            sessions=session_count,
            threads=6,
            seconds=60 if IS_CONTROL else 200,
            drain_seconds=55,
            stops_at_error=1,
            interval=10,
        )
    return (
        bool(load.error_counts or load.unfinished_count or load.max_latencies["append"] > 100),
        (
            f"{load.call_counts.get('append')} appends by {session_count} clients, the slowest in"
            f" {load.max_latencies.get('append')} s; errors: {load.error_counts}; unfinished:"
            f" {load.unfinished_count}"
        ),
    )


run_reproduction(reproduce)
