"""After a buffered write has failed, its mount cannot rename the file that another mount has rewritten.

A write on mount A fails in an outage, and `close` reports that. The job is repeated on mount B, which
truncates and writes the file. --control repeats it on A. Imports listed/process_cluster.py.
"""
import os
import time

from process_cluster import (IS_CONTROL, Child, Cluster, get_errno_name, log, read_file, run_script,
                             write_file)


def write_frame(path):
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)
    yield "opened"
    os.write(descriptor, b"lost")
    yield get_errno_name(lambda: os.close(descriptor))


def reproduce():
    with Cluster() as cluster:
        mount, other_mount = cluster.mount("a", "buffered_writes"), cluster.mount("b")
        with Child(write_frame(f"{mount}/frame.tmp")) as job:
            job.run_step()
            cluster.kill(0, 1)
            assert job.run_step() is not None
        cluster.start(0, 1)
        cluster.wait_until_healthy()
        time.sleep(2)
        write_file(f"{mount if IS_CONTROL else other_mount}/frame.tmp", b"complete")
        time.sleep(3)
        assert read_file(f"{mount}/frame.tmp") == b"complete"
        error = get_errno_name(lambda: os.rename(f"{mount}/frame.tmp", f"{mount}/frame"))
        log(cluster.read_log("a", 1))
        return error and f"the rename of a complete file gave {error} on a healthy cluster"


run_script(reproduce)
