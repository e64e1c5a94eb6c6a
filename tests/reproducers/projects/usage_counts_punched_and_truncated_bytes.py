"""Frees 40 of a file's 48 MiB by punching a hole or by truncation. The usage must fall, and the quota admit
20 MiB.

--control truncates to 8 MiB and does not extend the file again.
"""

import ctypes
import os
import time

from local_cluster import IS_CONTROL, LIBC, get_outcome, run_script, start_cluster, write_file

MEBIBYTE = 1 << 20
PUNCH_HOLE_AND_KEEP_SIZE = 3


def punch_hole(descriptor):
    if (
        LIBC.fallocate(descriptor, PUNCH_HOLE_AND_KEEP_SIZE, ctypes.c_long(0), ctypes.c_long(40 * MEBIBYTE))
        != 0
    ):
        raise OSError(ctypes.get_errno(), "fallocate failed")


def truncate_and_extend(descriptor):
    os.ftruncate(descriptor, 8 * MEBIBYTE)
    if not IS_CONTROL:
        os.ftruncate(descriptor, 48 * MEBIBYTE)


def main():
    functions = [truncate_and_extend] + ([] if IS_CONTROL else [punch_hole])
    failures = []
    with start_cluster() as cluster:
        for function in functions:
            project = f"/{function.__name__}"
            os.mkdir(cluster.mounts[0] + project)
            cluster.run_mendfs("project", "set", project, "--max-bytes", "50MiB")
            descriptor = os.open(f"{cluster.mounts[0]}{project}/cache", os.O_CREAT | os.O_RDWR)
            for _ in range(48):
                os.write(descriptor, b"x" * MEBIBYTE)
            time.sleep(2)
            function(descriptor)
            os.close(descriptor)
        time.sleep(30)
        for function in functions:
            project = f"/{function.__name__}"
            used_bytes = cluster.get_usage(project)["used_bytes"]
            allocated_bytes = os.stat(f"{cluster.mounts[0]}{project}/cache").st_blocks * 512
            outcome = get_outcome(write_file, f"{cluster.mounts[0]}{project}/new", bytes(20 * MEBIBYTE))
            print(
                f"{project}: used_bytes={used_bytes}, st_blocks*512={allocated_bytes}, write of 20 MiB:"
                f" {outcome}"
            )
            if used_bytes > 16 * MEBIBYTE or outcome is not None:
                failures.append(function.__name__)
    return bool(failures), f"freed bytes still count after 30 s for: {failures}"


run_script(main)
