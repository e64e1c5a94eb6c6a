"""Four mounts each write their own part of one file with pwrite, and read parts that nobody writes through a
mapping. Without any fault, each write takes seconds, and page faults wait for tens of seconds.

--control runs the same readers on four further mounts. --msync replaces all programs by stores and msync,
each in its own part; its control uses one mount.
"""
import ctypes
import mmap
import multiprocessing
import os
import sys
import time

from local_cluster import IS_CONTROL, LIBC, MIB, load_bytes, map_file, run_reproduction, start_cluster

MOUNT_COUNT = 4
PART_BYTES = 2 * MIB
BLOCK_BYTES = 16384
DURATION_SECONDS = 30
CALL_INTERVAL_SECONDS = 0.01
MAX_CALL_SECONDS = 8


def run_program(path, part_index, role, results):
    descriptor = os.open(
        path, os.O_RDWR if role == "msync" else os.O_WRONLY if role == "write" else os.O_RDONLY
    )
    if role != "write":
        address = map_file(
            descriptor,
            (part_index + 1) * PART_BYTES,
            mmap.PROT_READ | (mmap.PROT_WRITE if role == "msync" else 0),
            mmap.MAP_SHARED,
        )
    durations = []
    deadline = time.monotonic() + DURATION_SECONDS
    while (start_time := time.monotonic()) < deadline:
        offset = part_index * PART_BYTES + len(durations) * BLOCK_BYTES % PART_BYTES
        if role == "write":
            os.pwrite(descriptor, os.urandom(BLOCK_BYTES), offset)
        elif role == "read":
            load_bytes(address + offset, 8)
        else:
            ctypes.memmove(address + offset, os.urandom(BLOCK_BYTES), BLOCK_BYTES)
            assert LIBC.msync(ctypes.c_void_p(address + offset), ctypes.c_size_t(BLOCK_BYTES), 4) == 0
        durations.append(time.monotonic() - start_time)
        time.sleep(CALL_INTERVAL_SECONDS)
    results.put((role, len(durations), max(durations)))


def list_programs(mounts):
    if "--msync" in sys.argv:
        return [(mounts[0] if IS_CONTROL else mount, "msync") for mount in mounts[:MOUNT_COUNT]] * 4
    reader_mounts = mounts[MOUNT_COUNT:] if IS_CONTROL else mounts[:MOUNT_COUNT]
    return [(mount, "write") for mount in mounts[:MOUNT_COUNT]] * 2 + [
        (mount, "read") for mount in reader_mounts
    ] * 2


def find_bug():
    with start_cluster(mount_count=2 * MOUNT_COUNT) as cluster:
        programs = list_programs(cluster.mounts)
        with open(f"{cluster.mounts[0]}/image", "wb") as file:
            file.truncate(len(programs) * PART_BYTES)
        queue = multiprocessing.Queue()
        processes = [
            multiprocessing.Process(
                target=run_program, args=(f"{mount}/image", index, role, queue), daemon=True
            )
            for index, (mount, role) in enumerate(programs)
        ]
        for process in processes:
            process.start()
        results = [queue.get(timeout=DURATION_SECONDS + 120) for _ in processes]
        for process in processes:
            process.join()
    summaries = []
    for role in sorted({role for role, _, _ in results}):
        call_counts, max_durations = zip(*(result[1:] for result in results if result[0] == role))
        summaries.append(
            f"{role}: {min(call_counts)} to {max(call_counts)} calls a program in {DURATION_SECONDS} s, "
            f"the longest {max(max_durations):.1f} s"
        )
    print("; ".join(summaries))
    return "; ".join(summaries) if max(duration for _, _, duration in results) > MAX_CALL_SECONDS else None


run_reproduction(find_bug)
