"""After a mapping's stores were discarded at a quota, a `touch` lets a rename replace a good frame by zeros.

The writer fills a shared mapping and exits with 0, without msync. `touch` opens the file for writing, and
writes nothing. --control leaves the `touch` out. Imports listed/process_cluster.py.
"""
import os
import subprocess
import sys
import time

from process_cluster import IS_CONTROL, Cluster, get_errno_name, log, read_file, run_script, write_file

FRAME_BYTES = 12_000_000
WRITER = f"""
import mmap, os, sys
descriptor = os.open(sys.argv[1], os.O_RDWR | os.O_CREAT)
os.ftruncate(descriptor, {FRAME_BYTES})
mapping = mmap.mmap(descriptor, 0)
mapping[:] = b"x" * len(mapping)
os._exit(0)
"""


def reproduce():
    with Cluster() as cluster:
        directory = cluster.mount() + "/show"
        os.mkdir(directory)
        cluster.run("project", "set", "/show", "--max-bytes", "5MB", check=True)
        write_file(f"{directory}/frame", b"good")
        subprocess.run([sys.executable, "-c", WRITER, f"{directory}/frame.tmp"], check=True, timeout=60)
        time.sleep(5)
        if not IS_CONTROL:
            subprocess.run(["touch", f"{directory}/frame.tmp"], timeout=30)
        error = get_errno_name(lambda: os.rename(f"{directory}/frame.tmp", f"{directory}/frame"))
        zero_count = read_file(f"{directory}/frame").count(0)
        log(f"the rename gave {error}", cluster.read_log("mount", 2))
        return zero_count > 0 and f"the good frame was replaced by one with {zero_count} zeros"


run_script(reproduce)
