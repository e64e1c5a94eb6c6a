"""Overwrites of existing files give ENOSPC on a set that is 60% full, because they outrun the compaction.

Usage: overwrites_give_enospc_on_half_full_set.py MENDFS [--control]. The control has one paced writer instead
of 16.
"""
import errno
import multiprocessing
import os
import random
import time

from storage_cluster import IS_CONTROL, MIB, Cluster, log, run_main, write_files

CAPACITY_MIB = 1536
FILE_COUNT = CAPACITY_MIB * 60 // 100  # Of 1 MiB each.
WRITER_COUNT = 1 if IS_CONTROL else 16
PAUSE_SECONDS = 0.05 if IS_CONTROL else 0
OVERWRITTEN_MIB = 1536 if IS_CONTROL else 3072
MAX_SECONDS = 180


def overwrite_files(directory, seed, deadline):
    """Returns the counts of successful and refused writes."""
    generator, data = random.Random(seed), os.urandom(MIB)
    success_count = refusal_count = 0
    while success_count + refusal_count < OVERWRITTEN_MIB // WRITER_COUNT and time.monotonic() < deadline:
        with open(f"{directory}/{generator.randrange(FILE_COUNT)}", "r+b", buffering=0) as file:
            try:
                file.write(data)
                success_count += 1
            except OSError as error:
                if error.errno != errno.ENOSPC:
                    raise
                refusal_count += 1
                time.sleep(0.2)
        time.sleep(PAUSE_SECONDS)
    return success_count, refusal_count


def main():
    with Cluster(mount_count=2, capacity_bytes=CAPACITY_MIB * MIB) as cluster:
        write_files(f"{cluster.mounts[0]}/frames", FILE_COUNT, MIB)
        deadline = time.monotonic() + MAX_SECONDS
        arguments = [
            (f"{cluster.mounts[index % 2]}/frames", index, deadline) for index in range(WRITER_COUNT)
        ]
        with multiprocessing.Pool(WRITER_COUNT) as pool:
            results = pool.starmap_async(overwrite_files, arguments)
            while not results.ready():
                status = cluster.get_status()
                server = status["servers"][0]
                log(
                    f"{status['health']}: data {server['data_bytes'] // MIB} MiB, available"
                    f" {server['available_bytes'] // MIB} MiB of {CAPACITY_MIB}"
                )
                results.wait(5)
            success_count, refusal_count = map(sum, zip(*results.get()))
    return (
        refusal_count > 0,
        (
            f"{refusal_count} of {success_count + refusal_count} overwrites gave ENOSPC with {FILE_COUNT} of"
            f" {CAPACITY_MIB} MiB in files"
        ),
    )


run_main(main)
