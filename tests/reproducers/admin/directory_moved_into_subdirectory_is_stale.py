"""A mount with `subdirectory` gives ESTALE by absolute path in a directory that has just been moved into it.

Needs root. With --control, the source is inside too.
"""
import collections
import concurrent.futures
import errno
import os
import time

from operator_cluster import IS_CONTROL, Cluster, log, run_script

MOVE_COUNT = 100


def count_errors_until_present(path):
    error_counts = collections.Counter()
    deadline = time.monotonic() + 20
    while time.monotonic() < deadline:
        try:
            os.close(os.open(path, os.O_RDONLY))
            break
        except OSError as error:
            error_counts[errno.errorcode[error.errno]] += 1
    return error_counts


def reproduce():
    with Cluster(set_count=2) as cluster, concurrent.futures.ThreadPoolExecutor(1) as executor:
        mount = cluster.mount()
        staging = f"{mount}/show/staging" if IS_CONTROL else f"{mount}/staging"
        os.mkdir(f"{mount}/show")
        os.mkdir(staging)
        show_mount = cluster.mount("show", "subdirectory=/show")
        stale_count = 0
        for index in range(MOVE_COUNT):
            os.mkdir(f"{staging}/{index}")
            open(f"{staging}/{index}/frame", "w").close()
            reader = executor.submit(count_errors_until_present, f"{show_mount}/{index}/frame")
            os.rename(f"{staging}/{index}", f"{mount}/show/{index}")
            stale_count += "ESTALE" in reader.result()
        log(f"{stale_count} of {MOVE_COUNT} moves gave ESTALE")
        return f"open by absolute path gave ESTALE beside {stale_count} moves" if stale_count else None


run_script(reproduce)
