"""A loop writes and removes one file of 28% of the set's size in a project with a trash. Writes get ENOSPC
although no live file remains.

--control turns the trash off.
"""
import os
import time

from local_cluster import IS_CONTROL, get_errno_name, run_script, start_cluster


def write_paced(path, byte_count):
    with open(path, "wb", buffering=0) as file:
        for _ in range(byte_count >> 20):
            file.write(bytes(1 << 20))
            time.sleep(0.05)


def main():
    with start_cluster(capacity_bytes=256 << 20) as cluster:
        path = f"{cluster.mounts[0]}/show/cache"
        os.mkdir(os.path.dirname(path))
        cluster.run_mendfs("project", "set", "/show", "--trash-seconds", 0 if IS_CONTROL else 86400)
        status = os.statvfs(cluster.mounts[0])
        error_names = []
        for _ in range(6):
            error_names.append(
                get_errno_name(write_paced, path, status.f_blocks * status.f_frsize * 28 // 100)
            )
            get_errno_name(os.unlink, path)
            time.sleep(25)
        return any(error_names), f"errors of 6 files, written 25 s apart: {error_names}"


run_script(main)
