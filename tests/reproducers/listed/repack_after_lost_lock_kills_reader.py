"""After one process has lost a lock, another dies of SIGBUS in a file that nobody has written since.

An asset is written, partly overwritten and closed. Two processes on mount A map it at once, and one holds a
lock on another file. A stalls until mount B has taken that lock. Meanwhile B repacks the asset in the
background. --control writes the same bytes without the overwrite.
"""
import fcntl
import mmap
import os
import signal
import time

from process_cluster import IS_CONTROL, Child, Cluster, get_errno_name, log, run_script, write_file


def hold_lock(mount):
    fcntl.lockf(os.open(f"{mount}/lock", os.O_RDONLY), fcntl.LOCK_SH)
    yield "locked"
    descriptor = os.open(f"{mount}/asset", os.O_RDONLY)
    yield "opened"
    yield get_errno_name(lambda: os.read(descriptor, 1))


def map_asset(mount):
    mapping = mmap.mmap(os.open(f"{mount}/asset", os.O_RDONLY), 0, prot=mmap.PROT_READ)
    while True:
        yield chr(mapping[0])


def reproduce():
    with Cluster() as cluster:
        mount, other_mount = cluster.mount("a"), cluster.mount("b")
        write_file(f"{other_mount}/lock", b"a")
        with Child(hold_lock(mount)) as holder, Child(map_asset(mount)) as reader:
            holder.run_step()
            with open(f"{other_mount}/asset", "wb", buffering=0) as file:
                file.write((b"F" if IS_CONTROL else b"T") * (200 << 10) + b"T" * (56 << 10))
                if not IS_CONTROL:
                    os.pwrite(file.fileno(), b"F" * (200 << 10), 0)
            holder.run_step()
            assert reader.run_step() == "F"
            cluster.mounts["a"].send_signal(signal.SIGSTOP)
            with open(f"{other_mount}/lock", "r+b") as file:
                fcntl.lockf(file, fcntl.LOCK_EX)
            cluster.mounts["a"].send_signal(signal.SIGCONT)
            time.sleep(4)
            results = {"holder": holder.run_step(), "reader": reader.run_step()}
        log(results)
        return results != {"holder": None, "reader": "F"} and f"the file is unchanged, but: {results}"


run_script(reproduce)
