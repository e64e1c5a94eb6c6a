"""The trash fills 60% of a set. A writer outside all projects gets ENOSPC before the purge has freed space.

--control turns the trash off.
"""
import os
import time

from local_cluster import IS_CONTROL, get_errno_name, run_script, start_cluster


def write_zeros(path, byte_count):
    with open(path, "wb", buffering=0) as file:
        for _ in range(byte_count >> 20):
            file.write(bytes(1 << 20))


def main():
    with start_cluster(capacity_bytes=256 << 20) as cluster:
        mount = cluster.mounts[0]
        os.mkdir(f"{mount}/show")
        cluster.run_mendfs("project", "set", "/show", "--trash-seconds", 0 if IS_CONTROL else 86400)
        status = os.statvfs(mount)
        byte_count = status.f_bavail * status.f_frsize * 60 // 100
        write_zeros(f"{mount}/show/cache", byte_count)
        os.unlink(f"{mount}/show/cache")
        time.sleep(30)
        error_name = get_errno_name(write_zeros, f"{mount}/frame", byte_count)
        return error_name == "ENOSPC", f"the error of the only live file: {error_name}"


run_script(main)
