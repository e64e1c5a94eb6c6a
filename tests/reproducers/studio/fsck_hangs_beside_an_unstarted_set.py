"""In a cluster with a project, fsck waits silently for 30 minutes between `set add` and the start of the new
servers.

--control creates no project.
"""
import os
import re
import subprocess
import time

from local_cluster import IS_CONTROL, read_file, run_script, start_cluster, write_file

TIMEOUT_SECONDS = 150


def main():
    with start_cluster() as cluster:
        os.mkdir(f"{cluster.mounts[0]}/show")
        write_file(f"{cluster.mounts[0]}/show/0001.exr", b"frame")
        if not IS_CONTROL:
            cluster.run_mendfs("project", "set", "/show", "--max-bytes", "1GB")
        host = re.search(rb'"(127[0-9.]+):', read_file(cluster.config)).group(1).decode()
        cluster.run_mendfs("set", "add", *(f"{host}:{7900 + index}=rack{index}" for index in range(3)))
        time.sleep(3)
        start_time = time.monotonic()
        try:
            result = cluster.run_mendfs("fsck", check=False, timeout=TIMEOUT_SECONDS)
        except subprocess.TimeoutExpired as error:
            return (
                True,
                (
                    f"fsck has not ended after {TIMEOUT_SECONDS} s; its output is"
                    f" {(error.stdout or b'') + (error.stderr or b'')}"
                ),
            )
        return False, f"fsck exited with {result.returncode} after {time.monotonic() - start_time:.1f} s"


run_script(main)
