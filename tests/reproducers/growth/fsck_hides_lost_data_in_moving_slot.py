"""`fsck` reports 0 problems for a file with lost data while that file blocks the move of its slot.

The same bytes of one file are destroyed on all three disks of its set. --control leaves out the drain.
--append replaces the drain with one append to the file every 2 s, which hides the loss too.
"""
import glob
import os
import sys
import threading

from local_cluster import IS_CONTROL, MIB, log_message, run_reproduction, start_cluster

MARKER = b"MARKER!!"
FSCK_COUNT = 3


def destroy_marked_blob(cluster, server_index):
    for path in filter(
        os.path.isfile, glob.glob(f"{cluster.directory}/servers/{server_index}/**", recursive=True)
    ):
        with open(path, "r+b") as file:
            offset = file.read().find(MARKER * 8)
            if offset >= 0:
                file.seek(offset + 200000)
                file.write(os.urandom(400000))


def append_periodically(path, stop_event):
    while not stop_event.is_set():
        with open(path, "ab") as file:
            file.write(b"x")
        stop_event.wait(2)


def reproduce():
    with start_cluster(set_count=2, mount_count=1) as cluster:
        path = cluster.create_file_on_set(0, "/damaged")
        with open(cluster.mounts[0] + path, "wb") as file:
            file.write(os.urandom(2 * MIB) + MARKER * (MIB // len(MARKER)) + os.urandom(4 * MIB))
        cluster.run_mendfs("heal", "wait")
        cluster.run_mendfs("cluster", "down", cluster.directory)
        for server_index in range(3):
            destroy_marked_blob(cluster, server_index)
        cluster.run_mendfs("cluster", "up", cluster.directory)
        if cluster.run_mendfs("get", path, f"{cluster.directory}/copy", check=False).returncode == 0:
            raise RuntimeError(f"{path} is still readable")
        stop_event = threading.Event()
        if "--append" in sys.argv:
            threading.Thread(
                target=append_periodically, args=(cluster.mounts[0] + path, stop_event), daemon=True
            ).start()
        elif not IS_CONTROL:
            cluster.run_mendfs("set", "drain", 0)
            cluster.wait_for_rebalance(45)
            log_message(cluster.get_output("rebalance", "status"))
        missed_count = 0
        for _ in range(FSCK_COUNT):
            result = cluster.run_mendfs("fsck", check=False)
            log_message(f"fsck exits with {result.returncode}:", result.stdout.splitlines()[-2:])
            missed_count += result.returncode == 0 or path not in result.stdout
        stop_event.set()
        return (
            missed_count > 0,
            f"{missed_count} of {FSCK_COUNT} runs of fsck did not name the lost data of {path}",
        )


run_reproduction(reproduce)
