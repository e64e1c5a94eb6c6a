"""Restores a file of 200 MiB into a project that has 1 MiB left. One call may exceed the limit by at most 4
MiB.

--control copies the file in with `put`.
"""

import os
import time

from local_cluster import IS_CONTROL, run_script, start_cluster, write_file

MEBIBYTE = 1 << 20


def main():
    with start_cluster() as cluster:
        show = f"{cluster.mounts[0]}/show"
        os.mkdir(show)
        cluster.run_mendfs("project", "set", "/show", "--trash-seconds", 604800)
        write_file(f"{show}/live", bytes(9 * MEBIBYTE))
        write_file(f"{show}/large", bytes(200 * MEBIBYTE))
        os.unlink(f"{show}/large")
        time.sleep(5)
        cluster.run_mendfs("project", "set", "/show", "--max-bytes", "10MiB")
        if IS_CONTROL:
            write_file(f"{cluster.directory}/large", bytes(200 * MEBIBYTE))
            result = cluster.run_mendfs("put", f"{cluster.directory}/large", "/show/large", check=False)
        else:
            result = cluster.run_mendfs("trash", "restore", "/show/large", check=False)
        time.sleep(5)
        used_bytes = cluster.get_usage("/show")["used_bytes"]
        return (
            used_bytes > 14 * MEBIBYTE,
            f"exit status {result.returncode}, used {used_bytes // MEBIBYTE} of 10 MiB",
        )


run_script(main)
