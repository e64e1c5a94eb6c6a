"""A sequential reader receives each byte dozens of times, if another mount takes and releases a shared lock
on its file, as each reader of an HDF5 file does. No byte of the file changes. --control takes the locks on
another file.
"""
import fcntl
import multiprocessing
import os
import re
import subprocess
import time

from local_cluster import IS_CONTROL, MIB, run_reproduction, start_cluster

FILE_BYTES = 128 * MIB
READ_BYTES = 8192
DURATION_SECONDS = 8
LOCK_INTERVAL_SECONDS = 0.01
MAX_AMPLIFICATION = 4


def count_received_bytes(pid):
    lines = subprocess.run(["ss", "-tinp"], check=True, text=True, capture_output=True).stdout.splitlines()
    return sum(
        int(match[1])
        for socket_line, counter_line in zip(lines, lines[1:])
        if f"pid={pid}," in socket_line and (match := re.search(r"bytes_received:(\d+)", counter_line))
    )


def take_shared_locks(path):
    with open(path, "rb") as file:
        while True:
            for operation in (fcntl.LOCK_SH, fcntl.LOCK_UN):
                fcntl.flock(file, operation)
                time.sleep(LOCK_INTERVAL_SECONDS)


def find_bug():
    with start_cluster(mount_count=2) as cluster:
        for name, size in (("cache", FILE_BYTES), ("other", MIB)):
            with open(f"{cluster.mounts[1]}/{name}", "wb") as file:
                file.write(os.urandom(size))
        locker = multiprocessing.Process(
            target=take_shared_locks, args=(f"{cluster.mounts[1]}/{'other' if IS_CONTROL else 'cache'}",)
        )
        locker.start()
        try:
            first_count = count_received_bytes(cluster.get_pid("mount-0"))
            start_time = time.monotonic()
            with open(f"{cluster.mounts[0]}/cache", "rb", buffering=0) as file:
                while time.monotonic() < start_time + DURATION_SECONDS and file.read(READ_BYTES):
                    pass
                read_bytes = file.tell()
            duration = time.monotonic() - start_time
            received_bytes = count_received_bytes(cluster.get_pid("mount-0")) - first_count
        finally:
            locker.kill()
            locker.join()
    assert received_bytes >= read_bytes, "ss does not show the mount's connections"
    summary = (
        f"the mount received {received_bytes // MIB} MiB for reads of {read_bytes // MIB} MiB in"
        f" {duration:.1f} s"
    )
    print(summary)
    return summary if received_bytes > MAX_AMPLIFICATION * read_bytes else None


run_reproduction(find_bug)
