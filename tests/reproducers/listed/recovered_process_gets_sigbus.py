"""A process that has lost a lock, closed it and locked again dies of SIGBUS in another, unchanged file.

Mount A stalls until mount B has taken the job's lock. Another process on A then reads the asset that the job
maps. The job recovers as docs/locks.md says. Afterwards a process on A opens the asset for writing, and
writes nothing. --control leaves out the other process's read.
"""
import fcntl
import mmap
import os
import signal
import time

from process_cluster import IS_CONTROL, Child, Cluster, log, read_file, run_script, write_file


def run_job(mount):
    lock = os.open(f"{mount}/lock", os.O_RDONLY)
    fcntl.lockf(lock, fcntl.LOCK_SH)
    mapping = mmap.mmap(os.open(f"{mount}/asset", os.O_RDONLY), 0, prot=mmap.PROT_READ)
    yield chr(mapping[0])
    os.close(lock)
    fcntl.lockf(os.open(f"{mount}/lock", os.O_RDONLY), fcntl.LOCK_SH)
    while True:
        yield chr(mapping[0])


def reproduce():
    with Cluster() as cluster:
        mount, other_mount = cluster.mount("a"), cluster.mount("b")
        for name in ("lock", "asset"):
            write_file(f"{other_mount}/{name}", b"a" * 4096)
        with Child(run_job(mount)) as job:
            assert job.run_step() == "a"
            cluster.mounts["a"].send_signal(signal.SIGSTOP)
            with open(f"{other_mount}/lock", "r+b") as file:
                fcntl.lockf(file, fcntl.LOCK_EX)
            cluster.mounts["a"].send_signal(signal.SIGCONT)
            time.sleep(4)
            if not IS_CONTROL:
                read_file(f"{mount}/asset")
            assert job.run_step() == "a"
            time.sleep(3)
            with open(f"{mount}/asset", "r+b"):
                result = job.run_step()
        log(cluster.read_log("a", 2))
        return result != "a" and f"{result} in an unchanged file, 3 s after the job has locked again"


run_script(reproduce)
