"""Jobs that hold POSIX locks on disjoint ranges of common files publish distinct frames, and get EBUSY.

Each job also locks files of its own. With --control, each job has private files instead of the common ones.
"""
import collections
import fcntl
import multiprocessing
import os
import time

from local_cluster import IS_CONTROL, get_errno_name, run_reproduction, start_cluster

MOUNT_COUNT = 12
JOB_COUNT = 48
COMMON_FILE_COUNT = 4
PRIVATE_FILE_COUNT = 16
DURATION_SECONDS = 10


def run_job(mount, index, barrier, queue):
    names = [f"pass{number}.{index if IS_CONTROL else 'all'}" for number in range(COMMON_FILE_COUNT)]
    for name in [*(f"job{index}.{number}" for number in range(PRIVATE_FILE_COUNT)), *names]:
        descriptor = os.open(f"{mount}/{name}", os.O_WRONLY | os.O_CREAT)
        fcntl.lockf(descriptor, fcntl.LOCK_EX, 4096, index * 4096)
    barrier.wait(100)
    results = []
    deadline = time.monotonic() + DURATION_SECONDS
    while time.monotonic() < deadline:
        path = f"{mount}/frame{index}.{len(results)}.exr"
        with open(f"{path}.tmp", "wb") as file:
            file.write(b"frame")
        start_time, outcome = time.monotonic(), "success"
        try:
            os.rename(f"{path}.tmp", path)
        except OSError as error:
            outcome = get_errno_name(error)
        results.append((outcome, time.monotonic() - start_time))
    queue.put(results)


def find_bug():
    with start_cluster() as cluster:
        mounts = [cluster.add_mount(f"mount{index}") for index in range(MOUNT_COUNT)]
        barrier, queue = multiprocessing.Barrier(JOB_COUNT), multiprocessing.Queue()
        for index in range(JOB_COUNT):
            directory = f"{mounts[index % MOUNT_COUNT]}"
            multiprocessing.Process(
                target=run_job, args=(directory, index, barrier, queue), daemon=True
            ).start()
        results = [result for _ in range(JOB_COUNT) for result in queue.get(timeout=200)]
        counts = dict(collections.Counter(outcome for outcome, _ in results))
        summary = f"renames: {counts}, the slowest in {max(duration for _, duration in results):.1f} s"
        if set(counts) != {"success"}:
            return summary
        print(summary)
    return None


run_reproduction(find_bug)
