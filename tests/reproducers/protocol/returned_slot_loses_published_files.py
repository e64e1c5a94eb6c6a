"""After `server recover` has returned slots to their previous set, servers delete files that still have a
name, before `repair` has run.

A member of an added set dies during the rebalance. Frames are renamed to their final names on the old set.
The added set loses its other two disks, and is recovered from that member, which revives the temporary names.
A job removes those. --control kills the member after the rebalance, so that no slot returns.
"""
import concurrent.futures
import os
import re
import time

from local_cluster import IS_CONTROL, log_message, run_reproduction, start_cluster, wait_until

FILE_COUNT = 4000
SURVIVOR_INDEX = 3
LOST_INDEXES = (4, 5)
ORPHAN_SECONDS = 25


def get_content(index):
    return f"frame {index}".encode()


def write_frame(mount, index):
    os.mkdir(f"{mount}/job{index}")
    with open(f"{mount}/job{index}/draft", "wb") as file:
        file.write(get_content(index))


def remove_draft(mount, index):
    try:
        os.unlink(f"{mount}/job{index}/draft")
        return True
    except FileNotFoundError:
        return False


def read_file(path):
    try:
        with open(path, "rb") as file:
            return file.read()
    except OSError:
        return None


def make_directory_on_old_set(cluster):
    """Returns a directory whose inode, name and entries are on set 0."""
    for index in range(100):
        path = f"/final{index}"
        cluster.run_mendfs("mkdir", "--shards", 1, path)
        open(f"{cluster.mounts[0]}{path}/probe", "w").close()
        locations = [cluster.get_json("locate", each) for each in (path, path + "/probe")]
        if all(location[part]["set"] == 0 for location in locations for part in ("entry", "data")):
            return path
    raise RuntimeError("no directory is on set 0")


def reproduce():
    with start_cluster(1, 1) as cluster, concurrent.futures.ThreadPoolExecutor(16) as pool:
        mount = cluster.mounts[0]

        def map_files(function):
            return list(pool.map(function, range(FILE_COUNT)))

        map_files(lambda index: write_frame(mount, index))
        time.sleep(5)
        cluster.add_set()
        if IS_CONTROL:
            assert cluster.wait_for_rebalance(120), "the rebalance did not end"
        else:
            assert wait_until(
                lambda: cluster.get_set_progress(1)["slot_count"] > 1000, 60, 0.02
            ), "no slot has moved"
        cluster.control_server("kill", SURVIVOR_INDEX)
        time.sleep(4)
        final = mount + make_directory_on_old_set(cluster)
        map_files(lambda index: os.rename(f"{mount}/job{index}/draft", f"{final}/{index}"))
        time.sleep(3)
        cluster.control_server("kill", *LOST_INDEXES)
        cluster.control_server("wipe", *LOST_INDEXES)
        cluster.control_server("start", *LOST_INDEXES)
        cluster.run_mendfs("server", "recover", "--index", SURVIVOR_INDEX, "--accept-data-loss")
        cluster.control_server("start", SURVIVOR_INDEX)
        assert wait_until(
            lambda: all(server["state"] == "voting" for server in cluster.get_json("status")["servers"]), 90
        ), "the set did not resume"
        assert wait_until(
            lambda: all(map_files(lambda index: read_file(f"{final}/{index}") == get_content(index))), 30
        ), "a frame is lost in the recovery itself"
        logs = "".join(
            open(f"{cluster.directory}/logs/server-{index}.log").read()
            for index in (SURVIVOR_INDEX, *LOST_INDEXES)
        )
        returned_count = len(set(re.findall(r"arrival of slot (\d+); set 0 serves it", logs)))
        log_message(returned_count, "slots have returned to set 0; all frames are readable")
        if returned_count > 0:
            revived_paths = [
                f"/job{index}/draft"
                for index in range(FILE_COUNT)
                if os.path.exists(f"{mount}/job{index}/draft")
            ]
            revived_count = sum(
                pool.map(lambda path: cluster.get_json("locate", path)["entry"]["set"] == 0, revived_paths)
            )
            assert revived_count > 0, "none of the returned slots has a file"
            log_message(revived_count, "revived names are on set 0")
        log_message(sum(map_files(lambda index: remove_draft(mount, index))), "revived names were removed")
        time.sleep(ORPHAN_SECONDS)
        log_message("repair:", *cluster.get_output("repair").splitlines()[-2:])
        contents = set(map_files(lambda index: read_file(f"{final}/{index}")))
        if os.path.isdir(f"{mount}/lost+found"):
            contents |= {
                read_file(f"{mount}/lost+found/{name}") for name in os.listdir(f"{mount}/lost+found")
            }
        lost_count = sum(get_content(index) not in contents for index in range(FILE_COUNT))
        return (
            lost_count > 0,
            (
                f"{lost_count} of {FILE_COUNT} published frames, whose names and data were readable after the"
                " recovery, are deleted"
            ),
        )


run_reproduction(reproduce)
