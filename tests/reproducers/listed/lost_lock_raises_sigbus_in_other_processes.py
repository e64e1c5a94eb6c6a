"""After one process has lost a POSIX lock, processes of its mount that have lost nothing die of SIGBUS.

Mount A stalls for 12 s, and mount B takes and releases the lock. The evicted process only sleeps. The victims
on A: - successor: takes the lock afterwards, and stores to a mapping of a file that the evicted process has
open. - reader: holds no lock, and maps the locked file, which nobody has changed. - stranger: holds no lock,
and shares no file with the evicted process. A thread that has exited opened its file, which mount B then
overwrites. The control has the same stall, but no lock request on B.
"""
import fcntl
import mmap
import os
import signal
import threading
import time

from process_cluster import IS_CONTROL, Child, Cluster, log, run_script, write_file


def hold_lock(mount):
    fcntl.lockf(os.open(f"{mount}/locked", os.O_RDONLY), fcntl.LOCK_SH)
    os.open(f"{mount}/data", os.O_RDONLY)
    yield "ok"


def map_locked_file(mount):
    yield chr(mmap.mmap(os.open(f"{mount}/locked", os.O_RDONLY), 0, prot=mmap.PROT_READ)[0])


def map_unrelated_file(mount):
    descriptors = []
    opener = threading.Thread(target=lambda: descriptors.append(os.open(f"{mount}/unrelated", os.O_RDONLY)))
    opener.start()
    opener.join()
    mapping = mmap.mmap(descriptors[0], 0, prot=mmap.PROT_READ)
    while True:
        yield chr(mapping[0])


def store_under_lock(mount):
    # A shared lock, so that the control needs no eviction.
    fcntl.lockf(os.open(f"{mount}/locked", os.O_RDONLY), fcntl.LOCK_SH)
    mapping = mmap.mmap(os.open(f"{mount}/data", os.O_RDWR), 0)
    mapping[0] = ord("b")
    mapping.flush()
    yield chr(mapping[0])


def reproduce():
    with Cluster() as cluster:
        mount, other_mount = cluster.mount("a"), cluster.mount("b")
        for name in ("locked", "data", "unrelated"):
            write_file(f"{other_mount}/{name}", b"a" * 4096)
        with Child(hold_lock(mount)) as holder, Child(map_unrelated_file(mount)) as stranger, Child(
            map_locked_file(mount)
        ) as reader, Child(store_under_lock(mount)) as successor:
            holder.run_step()
            stranger.run_step()
            cluster.mounts["a"].send_signal(signal.SIGSTOP)
            if IS_CONTROL:
                time.sleep(12)
            else:
                with open(f"{other_mount}/locked", "r+b") as file:
                    fcntl.lockf(file, fcntl.LOCK_EX)
            cluster.mounts["a"].send_signal(signal.SIGCONT)
            log("mount A runs again")
            time.sleep(15)
            with open(f"{other_mount}/unrelated", "r+b") as file:
                file.write(b"b")
            results = {
                "stranger": stranger.run_step(),
                "reader": reader.run_step(),
                "successor": successor.run_step(),
            }
        log(results, cluster.read_log("a", 4))
        victims = [name for name, result in results.items() if result == "SIGBUS"]
        return victims and f"SIGBUS 15 s after the eviction of another process: {victims}"


run_script(reproduce)
