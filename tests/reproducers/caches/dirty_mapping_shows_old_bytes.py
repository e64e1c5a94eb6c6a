"""Without any fault, a mapping shows old bytes after another mount's acknowledged write, if it has many dirty
pages.

Two nodes fill alternate tiles of one file. The first stores to a mapping, the second uses pwrite, and the
first then reads the second's tiles. --control calls msync before the other mount writes.
"""
import ctypes
import mmap
import os
import time

from local_cluster import IS_CONTROL, LIBC, MIB, load_bytes, map_file, run_reproduction, start_cluster

FILE_BYTES = int(os.environ.get("FILE_MIB", 512)) * MIB
TILE_BYTES = 64 << 10
CHECKED_TILE_COUNT = 8
MAX_ROUND_COUNT = 3
MS_SYNC = 4


def save_mapping(address):
    if LIBC.msync(ctypes.c_void_p(address), ctypes.c_size_t(FILE_BYTES), MS_SYNC) != 0:
        raise OSError(ctypes.get_errno(), "msync failed")


def run_round(mapping_path, writer_path):
    """Returns for how long after its acknowledgment some write was not shown, or None."""
    with open(mapping_path, "w+b") as file, open(writer_path, "r+b", buffering=0) as writer:
        file.truncate(FILE_BYTES)
        address = map_file(file.fileno(), FILE_BYTES, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED)
        try:
            for offset in range(0, FILE_BYTES, 2 * TILE_BYTES):
                load_bytes(address + offset + TILE_BYTES, 8)
                ctypes.memset(address + offset, 1, TILE_BYTES)
            if IS_CONTROL:
                save_mapping(address)
            step = FILE_BYTES // CHECKED_TILE_COUNT
            offsets = [offset - TILE_BYTES for offset in range(FILE_BYTES, 0, -step)]
            expected = os.urandom(8)
            stale_duration = None
            for offset in offsets:
                os.pwrite(writer.fileno(), expected, offset)
                acknowledgment_time = time.monotonic()
                while (
                    load_bytes(address + offset, 8) != expected
                    and time.monotonic() < acknowledgment_time + 60
                ):
                    stale_duration = time.monotonic() - acknowledgment_time
                    time.sleep(0.002)
                if stale_duration is not None:
                    break
            start_time = time.monotonic()
            save_mapping(address)
            print(
                (
                    f"old bytes for {stale_duration or 0:.2f} s; msync took"
                    f" {time.monotonic() - start_time:.1f} s"
                ),
                flush=True,
            )
            return stale_duration
        finally:
            LIBC.munmap(ctypes.c_void_p(address), ctypes.c_size_t(FILE_BYTES))


def find_bug():
    with start_cluster(mount_count=2) as cluster:
        for index in range(MAX_ROUND_COUNT):
            stale_duration = run_round(*(f"{mount}/image{index}" for mount in cluster.mounts))
            if stale_duration is not None:
                return (
                    f"the mapping showed old bytes for {stale_duration:.2f} s after the other mount's write"
                    " had returned"
                )
    return None


run_reproduction(find_bug)
