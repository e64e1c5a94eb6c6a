"""A mkdir at the start of set 1's outage succeeds, and then its parent on set 0 cannot be listed.

Usage: mkdir_breaks_listing_on_healthy_set.py MENDFS [--control]
With --control, the same subdirectories are created 3 s before the outage.
"""
import concurrent.futures
import os
import signal
import time

from local_cluster import IS_CONTROL, run_reproduction, start_cluster

CANDIDATE_COUNT = 32
SUBDIRECTORY_COUNT = 12


def try_call(function, path):
    """Returns None, or the text of the error."""
    try:
        function(path)
    except OSError as error:
        return error.strerror


def signal_set(cluster, number):
    for server_index in (3, 4):
        os.kill(cluster.get_pid(f"server-{server_index}"), number)


def find_healthy_directory(cluster):
    """Returns the name of a directory of one shard whose listing does not need set 1."""
    names = [f"shot{index}" for index in range(CANDIDATE_COUNT)]
    for name in names:
        cluster.run_command("mkdir", "--shards", 1, f"/{name}")
    for server_index in (3, 4):
        cluster.control_server("kill", server_index)
    with concurrent.futures.ThreadPoolExecutor(CANDIDATE_COUNT) as pool:
        errors = list(pool.map(lambda name: try_call(os.listdir, f"{cluster.mounts[1]}/{name}"), names))
    for server_index in (3, 4):
        cluster.control_server("start", server_index)
    cluster.run_command("heal", "wait")
    os.listdir(cluster.mounts[0])
    return names[errors.index(None)]


def reproduce():
    with start_cluster(set_count=2) as cluster:
        name = find_healthy_directory(cluster)
        paths = [f"{cluster.mounts[0]}/{name}/task{index}" for index in range(SUBDIRECTORY_COUNT)]
        if IS_CONTROL:
            errors = [try_call(os.mkdir, path) for path in paths]
            time.sleep(3)
        signal_set(cluster, signal.SIGSTOP)
        try:
            if not IS_CONTROL:
                errors = [try_call(os.mkdir, path) for path in paths]
            time.sleep(6)
            listing_errors = [try_call(os.listdir, f"{mount}/{name}") for mount in cluster.mounts * 2]
            create_error = try_call(lambda path: open(path, "w").close(), f"{cluster.mounts[1]}/{name}/file")
        finally:
            signal_set(cluster, signal.SIGCONT)
        return (
            any(listing_errors),
            (
                f"{errors.count(None)} mkdir calls succeeded; errors of the listings: "
                f"{listing_errors}; error of a create there: {create_error}"
            ),
        )


if __name__ == "__main__":
    run_reproduction(reproduce)
