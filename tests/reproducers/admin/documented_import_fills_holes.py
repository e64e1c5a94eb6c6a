"""Step 3 of the documented import writes the holes of a changed file as zeros, and step 4 keeps them.

Needs root. --control omits step 3.
"""
import os
import subprocess

from operator_cluster import IS_CONTROL, Cluster, log, run_script

FILE_BYTES = 64 << 20


def reproduce():
    with Cluster() as cluster:
        mount = cluster.mount()
        filer = f"{cluster.directory}/filer"
        os.mkdir(filer)
        cluster.run("put", "-a", filer, "/show", check=True)
        with open(f"{filer}/cache", "wb") as file:
            file.write(b"header")
            file.truncate(FILE_BYTES)
        if not IS_CONTROL:
            command = ["rsync", "-aH", "--delete", f"{filer}/", f"{mount}/show/"]
            subprocess.run(command, check=True, timeout=120)
        log(cluster.run("put", "-a", filer, "/show", check=True).text)
        allocated_bytes = os.stat(f"{mount}/show/cache").st_blocks * 512
        if allocated_bytes > 1 << 20:
            source_bytes = os.stat(f"{filer}/cache").st_blocks * 512
            return f"the copy has {allocated_bytes} allocated bytes, and the source {source_bytes}"
        return None


run_script(reproduce)
