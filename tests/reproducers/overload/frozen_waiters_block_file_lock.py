"""200 clients take turns on one exclusive lock, and are then stopped with SIGSTOP. Another client must get
the lock within 30 s.

A silent holder is evicted after 10 s. With --control, 2 clients are stopped.
"""
import signal
import time

from local_cluster import IS_CONTROL, run_reproduction, start_cluster

MAX_WAIT_SECONDS = 30


def reproduce():
    session_count = 2 if IS_CONTROL else 200
    with start_cluster() as cluster:
        job = cluster.start_load(
            "lock", root="/job", sessions=session_count, threads=2, hold=0.2, seconds=300, interval=300
        )
        job.wait_for_line("STARTED")
        time.sleep(5)
        job.process.send_signal(signal.SIGSTOP)
        waiter = cluster.run_load(
            "lock", root="/job", sessions=1, threads=1, rounds=1, seconds=150, drain_seconds=0, interval=30
        )
    return (
        bool(waiter.seconds > MAX_WAIT_SECONDS or waiter.error_counts),
        (
            f"beside {session_count} stopped clients, the request"
            f" {'had not returned' if waiter.unfinished_count else 'returned'} after {waiter.seconds} s;"
            f" errors: {waiter.error_counts}"
        ),
    )


run_reproduction(reproduce)
