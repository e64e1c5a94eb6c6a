"""A cluster that returns to complete backups erases files of those backups, if a spare remembers a later
rebalance.

All servers are stopped together for the backups. Set 0 later begins to drain. Then all members are restored,
adopted and started with the current cluster.toml. The spare has kept its directory, and starts last. The
other sets are paused for about 2 s, so that set 0 is the first to get its slot map; --no-pause leaves that to
chance. --control restores the directory of the spare too.
"""
import concurrent.futures
import os
import re
import shutil
import signal
import subprocess
import sys
import time

from local_cluster import IS_CONTROL, log_message, run_reproduction, start_cluster, wait_until

INITIAL_SET_COUNT = 3
SPARE_INDEX = 3 * INITIAL_SET_COUNT
SERVER_INDEXES = range(SPARE_INDEX + 4)
FILE_COUNT = 2000
GOSSIP_SECONDS = 35


def copy_directory(source, destination):
    shutil.rmtree(destination, ignore_errors=True)
    subprocess.run(["cp", "-a", "--sparse=always", source, destination], check=True, timeout=120)


def get_content(index):
    return f"frame {index}".encode()


def write_frame(mount, index):
    os.mkdir(f"{mount}/job{index}")
    with open(f"{mount}/job{index}/frame", "wb") as file:
        file.write(get_content(index))


def list_contents(directory):
    """Returns the contents of all readable files below `directory`."""
    contents = set()
    for parent, _, names in os.walk(directory):
        for name in names:
            try:
                with open(f"{parent}/{name}", "rb") as file:
                    contents.add(file.read())
            except OSError:
                pass
    return contents


def start_spare(cluster):
    paused_pids = (
        []
        if "--no-pause" in sys.argv
        else [cluster.get_pid(f"server-{index}") for index in SERVER_INDEXES[3:] if index != SPARE_INDEX]
    )
    log_path = f"{cluster.directory}/logs/server-2.log"
    offset = len(open(log_path).read())
    try:
        for pid in paused_pids:
            os.kill(pid, signal.SIGSTOP)
        cluster.control_server("start", SPARE_INDEX)
        wait_until(lambda: "may have been rolled back" in open(log_path).read()[offset:], 30, 0.05)
    finally:
        for pid in paused_pids:
            os.kill(pid, signal.SIGCONT)


def reproduce():
    with start_cluster(INITIAL_SET_COUNT, 1, arguments=("--spares", 1)) as cluster:

        def get_directory(index):
            return f"{cluster.directory}/servers/{index}"

        cluster.add_set()
        assert cluster.wait_for_rebalance(100), "the first rebalance did not end"
        with concurrent.futures.ThreadPoolExecutor(8) as pool:
            list(pool.map(lambda index: write_frame(cluster.mounts[0], index), range(FILE_COUNT)))
        cluster.run_mendfs("heal", "wait")
        cluster.run_mendfs("cluster", "down", cluster.directory)
        for index in SERVER_INDEXES:
            copy_directory(get_directory(index), f"{cluster.directory}/backup{index}")
        cluster.run_mendfs("cluster", "up", cluster.directory, "--mounts", 0)
        log_message("the backups are complete")
        slot_count = cluster.get_set_progress(0)["slot_count"]
        cluster.run_mendfs("set", "drain", 0)
        assert wait_until(
            lambda: cluster.get_set_progress(0)["slot_count"] < slot_count - 100, 60, 0.01
        ), "no slot has moved"
        # The moves stop. A set of a large cluster has about as many slots in all.
        cluster.control_server("kill", 2)
        time.sleep(2)
        log_message(slot_count - cluster.get_set_progress(0)["slot_count"], "slots have left set 0")
        time.sleep(12)  # The spare stores the slot map.
        cluster.run_mendfs("cluster", "down", cluster.directory)
        for index in SERVER_INDEXES:
            if index == SPARE_INDEX and not IS_CONTROL:
                continue
            copy_directory(f"{cluster.directory}/backup{index}", get_directory(index))
            cluster.run_mendfs("server", "adopt", "--index", index, "--set-count", INITIAL_SET_COUNT + 1,
                               check=index != SPARE_INDEX)
        cluster.control_server("start", *(index for index in SERVER_INDEXES if index != SPARE_INDEX))
        cluster.run_mendfs("heal", "wait", "--timeout", 60)
        time.sleep(3)
        start_spare(cluster)
        log_message("the restored servers run, and the spare has started")
        time.sleep(GOSSIP_SECONDS)
        logs = "".join(
            open(f"{cluster.directory}/logs/server-{index}.log").read() for index in SERVER_INDEXES
        )
        log_message(
            len(set(re.findall(r"lost the arrival of slot (\d+); set [1-9]", logs))),
            "slots were opened at their destinations, which lack their records",
        )
        log_message("repair:", *cluster.get_output("repair").splitlines()[-2:])
        cluster.run_mendfs("cluster", "up", cluster.directory, "--mounts", 1)
        contents = list_contents(cluster.mounts[0])
        lost_count = sum(get_content(index) not in contents for index in range(FILE_COUNT))
        return (
            lost_count > 0,
            f"{lost_count} of the {FILE_COUNT} files in the backups are lost, also from /lost+found",
        )


run_reproduction(reproduce)
