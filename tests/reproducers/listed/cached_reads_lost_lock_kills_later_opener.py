"""With cached_reads, one reader's lost lock fails the processes that open the locked file afterwards.

A reader on mount A holds a shared flock through a read-only descriptor. A stalls, and mount B takes the lock
and writes. A new process on A then opens and maps the file. Another reads it 11 s later, when descriptors are
cached again. --control mounts A without cached_reads.
"""
import fcntl
import mmap
import os
import signal
import time

from process_cluster import IS_CONTROL, Child, Cluster, get_errno_name, log, read_file, run_script, write_file


def hold_lock(path):
    fcntl.flock(os.open(path, os.O_RDONLY), fcntl.LOCK_SH)
    yield "ok"


def map_file(path):
    yield chr(mmap.mmap(os.open(path, os.O_RDONLY), 0, prot=mmap.PROT_READ)[0])


def reproduce():
    with Cluster() as cluster:
        path = cluster.mount("a", None if IS_CONTROL else "cached_reads") + "/asset"
        other_path = cluster.mount("b") + "/asset"
        write_file(other_path, b"a" * 4096)
        with Child(hold_lock(path)) as holder:
            holder.run_step()
            cluster.mounts["a"].send_signal(signal.SIGSTOP)
            with open(other_path, "r+b") as file:
                fcntl.flock(file, fcntl.LOCK_EX)
                file.write(b"b")
            cluster.mounts["a"].send_signal(signal.SIGCONT)
            time.sleep(4)
            with Child(map_file(path)) as reader:
                results = {"mapping": reader.run_step()}
            time.sleep(11)
            results["read"] = get_errno_name(lambda: read_file(path))
        log(results, cluster.read_log("a", 2))
        return results != {"mapping": "b", "read": None} and f"processes without a lock got {results}"


run_script(reproduce)
