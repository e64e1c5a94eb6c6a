"""One process holds `flock` on 6,000 files while 1,000 other clients overload the set. Another mount must not
get any of those locks.

The overload ends after 130 s, or once 5 requests have succeeded. With --control, the same overload runs, and
the process holds 10 locks.
"""
import errno
import fcntl
import os
import random
import time
from concurrent.futures import ThreadPoolExecutor

from local_cluster import IS_CONTROL, run_reproduction, start_cluster

LOCK_COUNT = 10 if IS_CONTROL else 6000


def try_lock(path):
    """Returns whether the lock was granted."""
    descriptor = os.open(path, os.O_RDWR)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        return True
    except BlockingIOError:
        return False
    finally:
        os.close(descriptor)


def reproduce():
    with start_cluster(mount_count=2) as cluster:
        descriptors = [
            os.open(f"{cluster.directory}/mounts/0/lock{index}", os.O_RDWR | os.O_CREAT)
            for index in range(LOCK_COUNT)
        ]
        for descriptor in descriptors:
            fcntl.flock(descriptor, fcntl.LOCK_EX)
        load = cluster.start_load(
            "frames", sessions=1000, depth=16, unlink=1, threads=6, seconds=140, interval=200
        )
        load.wait_for_line("STARTED")
        deadline, results = time.monotonic() + (45 if IS_CONTROL else 130), []

        def request_locks(_):
            while time.monotonic() < deadline and sum(results) < 5:
                results.append(try_lock(f"{cluster.directory}/mounts/1/lock{random.randrange(LOCK_COUNT)}"))

        with ThreadPoolExecutor(8) as pool:
            list(pool.map(request_locks, range(8)))
        load.process.kill()
        failure_count = 0
        for descriptor in descriptors:
            try:
                os.write(descriptor, b"x")
            except OSError as error:
                if error.errno != errno.EIO:
                    raise
                failure_count += 1
            os.close(descriptor)
    return (
        any(results) or failure_count > 0,
        (
            f"{sum(results)} of {len(results)} non-blocking requests got a lock of the running holder of"
            f" {LOCK_COUNT} locks; {failure_count} of its writes gave EIO"
        ),
    )


run_reproduction(reproduce)
