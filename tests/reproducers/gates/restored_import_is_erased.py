"""A set that is restored from backups gives slots to a source that has already erased them, and then erases
its own, only copy.

A render node dies with open files, so its slots keep `needs_release` for 5.5 minutes after their erasure. The
added set is stopped and copied during the rebalance, which then ends. The set loses its disks, and is
restored by the manual. --control closes the files instead of killing the mount.
"""
import concurrent.futures
import os
import re
import resource
import shutil
import signal
import subprocess
import time

from local_cluster import IS_CONTROL, log_message, run_reproduction, start_cluster, wait_until

FILE_COUNT = 4000
ADDED_INDEXES = (3, 4, 5)
MARKER_PATTERN = rb"<frame (\d+) begins>"


def get_content(index):
    return f"<frame {index} begins>".encode() + bytes(range(256)) * 8


def write_frame(mount, index):
    os.mkdir(f"{mount}/job{index}")
    descriptor = os.open(f"{mount}/job{index}/frame", os.O_CREAT | os.O_RDWR, 0o644)
    os.write(descriptor, get_content(index))
    return descriptor


def copy_directory(source, destination):
    shutil.rmtree(destination, ignore_errors=True)
    subprocess.run(["cp", "-a", "--sparse=always", source, destination], check=True, timeout=120)


def find_frame_indexes(directory):
    """Returns the indexes of the frames whose first bytes are in a readable file below `directory`."""

    def read_indexes(path):
        try:
            with open(path, "rb") as file:
                return re.findall(MARKER_PATTERN, file.read())
        except OSError:
            return []

    paths = [f"{parent}/{name}" for parent, _, names in os.walk(directory) for name in names]
    with concurrent.futures.ThreadPoolExecutor(4) as pool:
        return {int(index) for indexes in pool.map(read_indexes, paths) for index in indexes}


def reproduce():
    resource.setrlimit(resource.RLIMIT_NOFILE, (2 * FILE_COUNT, 2 * FILE_COUNT))
    with start_cluster(1, 1) as cluster:

        def get_directory(index):
            return f"{cluster.directory}/servers/{index}"

        with concurrent.futures.ThreadPoolExecutor(16) as pool:
            descriptors = list(
                pool.map(lambda index: write_frame(cluster.mounts[0], index), range(FILE_COUNT))
            )
        time.sleep(5)
        if not IS_CONTROL:
            os.kill(cluster.get_pid("mount-0"), signal.SIGKILL)
        for descriptor in descriptors:
            try:
                os.close(descriptor)
            except OSError:
                pass
        cluster.add_set()
        assert wait_until(
            lambda: cluster.get_set_progress(1)["slot_count"] > 1000, 60, 0.02
        ), "no slot has moved"
        for pid in [cluster.get_pid(f"server-{index}") for index in ADDED_INDEXES]:
            os.kill(pid, signal.SIGTERM)
        time.sleep(4)
        cluster.control_server("kill", *ADDED_INDEXES)
        for index in ADDED_INDEXES:
            copy_directory(get_directory(index), f"{cluster.directory}/backup{index}")
        saved_indexes = set.intersection(
            *(find_frame_indexes(f"{cluster.directory}/backup{index}") for index in ADDED_INDEXES)
        )
        log_message(len(saved_indexes), "frames are in all three backups")
        cluster.control_server("start", *ADDED_INDEXES)
        assert wait_until(
            lambda: cluster.get_set_progress(1)["slot_count"] >= 8192, 90
        ), "the moves did not end"
        cluster.wait_for_rebalance(15)
        log_message(cluster.get_set_progress(0)["slots_to_release"], "slots of set 0 await their release")
        cluster.control_server("kill", *ADDED_INDEXES)
        for index in ADDED_INDEXES:
            copy_directory(f"{cluster.directory}/backup{index}", get_directory(index))
            cluster.run_mendfs("server", "adopt", "--index", index)
        cluster.control_server("start", *ADDED_INDEXES)

        def read_logs():
            return [open(f"{cluster.directory}/logs/server-{index}.log").read() for index in ADDED_INDEXES]

        assert wait_until(
            lambda: all("agree with the other sets" in log for log in read_logs()), 90
        ), "the set did not resume"
        log_message(
            len(set(re.findall(r"arrival of slot (\d+); set 0 serves it", "".join(read_logs())))),
            "slots have returned to set 0",
        )
        time.sleep(5)
        log_message("repair:", *cluster.get_output("repair").splitlines()[-2:])
        subprocess.run(["umount", "-l", cluster.mounts[0]])
        cluster.run_mendfs("cluster", "down", cluster.directory)
        cluster.run_mendfs("cluster", "up", cluster.directory, "--mounts", 1)
        lost_indexes = saved_indexes - find_frame_indexes(cluster.mounts[0])
        return (
            len(lost_indexes) > 0,
            (
                f"{len(lost_indexes)} of the {len(saved_indexes)} frames in all three backups are lost, also"
                " from /lost+found"
            ),
        )


run_reproduction(reproduce)
