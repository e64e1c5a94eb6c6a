"""On nearly full disks, a file with 96 unmerged edits cannot be truncated to 0.

Usage: truncation_to_zero_fails_on_full_disks.py MENDFS [--control]. The control punches 10 holes instead of
100.
"""
import ctypes
import errno
import os
import time

from storage_cluster import IS_CONTROL, MIB, Cluster, log, run_main

PUNCH_HOLE_MODE = 3  # FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE
FREE_MIB = 12  # The reserve of a disk of 600 MiB is about 36 MiB.
libc = ctypes.CDLL(None, use_errno=True)
libc.fallocate.argtypes = [ctypes.c_int, ctypes.c_int, ctypes.c_int64, ctypes.c_int64]


def fill_disk(directory):
    status = os.statvfs(directory)
    with open(f"{directory}/filler", "wb") as file:
        os.posix_fallocate(file.fileno(), 0, status.f_bavail * status.f_frsize - FREE_MIB * MIB)


def main():
    with Cluster(file_system="ext4", disk_mib=600) as cluster:
        with open(f"{cluster.mounts[0]}/cache", "wb", buffering=0) as file:
            for _ in range(100):
                file.write(os.urandom(MIB))
            time.sleep(5)
            for server in range(3):
                fill_disk(cluster.get_directory(server))
            time.sleep(2)
            hole_count = 0
            while hole_count < (10 if IS_CONTROL else 100):
                if libc.fallocate(file.fileno(), PUNCH_HOLE_MODE, hole_count * MIB, 4096):
                    log(f"hole {hole_count + 1} gives {errno.errorcode[ctypes.get_errno()]}")
                    break
                hole_count += 1
            for _ in range(3):
                try:
                    file.truncate(0)
                    return False, f"the truncation to 0 succeeded after {hole_count} holes"
                except OSError as error:
                    name = errno.errorcode[error.errno]
                    time.sleep(3)
        return True, f"the truncation to 0 gives {name} after {hole_count} holes"


run_main(main)
