"""On a set with five small publishes a second, the space of deleted files returns to neither statfs, status
nor fallocate.

Usage: deleted_space_stays_used_on_busy_set.py MENDFS [--control]. The control leaves out the publishes.
"""
import errno
import os
import time

from storage_cluster import IS_CONTROL, MIB, Cluster, Publisher, log, run_main, wait_until, write_files

CAPACITY_MIB = 1024
FILE_COUNT = 880  # Of 1 MiB each. Every second one is deleted.
ALLOCATION_MIB = 300
SETTLE_SECONDS = 60


def get_available_mib(path):
    status = os.statvfs(path)
    return status.f_bavail * status.f_frsize // MIB


def main():
    with Cluster(capacity_bytes=CAPACITY_MIB * MIB) as cluster:
        mount = cluster.mounts[0]
        write_files(f"{mount}/frames", FILE_COUNT, MIB, thread_count=1)
        publisher = Publisher(f"{mount}/previews", interval=0.2)
        if not IS_CONTROL:
            publisher.start()
        log(f"before the deletion: {get_available_mib(mount)} MiB available")
        for index in range(FILE_COUNT):
            if index % 2:
                os.unlink(f"{mount}/frames/{index}")
        wait_until(lambda: get_available_mib(mount) > ALLOCATION_MIB + 100, SETTLE_SECONDS, 1)
        status = cluster.get_status()
        available_mib = get_available_mib(mount)
        log(
            f"afterwards: {status['servers'][0]['data_bytes'] // MIB} MiB of data, {available_mib} MiB"
            f" available, {status['health']}"
        )
        with open(f"{mount}/cache", "wb", buffering=0) as file:
            try:
                os.posix_fallocate(file.fileno(), 0, ALLOCATION_MIB * MIB)
                outcome = "succeeds"
            except OSError as error:
                outcome = f"gives {errno.errorcode[error.errno]}"
            for _ in range(ALLOCATION_MIB):
                file.write(bytes(MIB))
                time.sleep(0.05)
        if not IS_CONTROL:
            publisher.stop()
    verdict = (
        f"statfs has {available_mib} MiB available and fallocate of {ALLOCATION_MIB} MiB {outcome}; writing"
        " that much succeeds"
    )
    return outcome != "succeeds" or available_mib < ALLOCATION_MIB, verdict


run_main(main)
