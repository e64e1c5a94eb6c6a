"""`repair` takes a name in the trash for a remaining name, so a file whose only live name was lost is not
linked in /lost+found, and expires.

Frames are published by `link` and `unlink` in a project with a trash, while a member of set 1 is down. Set 1
is recovered from that member. Only frames whose data is on set 0 are checked. --control publishes by
`rename`.
"""
import os
import time

from local_cluster import IS_CONTROL, log_message, run_reproduction, start_cluster, wait_until

FILE_COUNT = 200
SURVIVOR_INDEX = 3
LOST_INDEXES = (4, 5)
EXPIRY_SECONDS = 25


def list_contents(directory):
    contents = set()
    for parent, _, names in os.walk(directory):
        for name in names:
            with open(f"{parent}/{name}") as file:
                contents.add(file.read())
    return contents


def reproduce():
    with start_cluster(2, 1) as cluster:
        mount = cluster.mounts[0]
        cluster.run_mendfs("mkdir", "--shards", 16, "/show")
        cluster.run_mendfs("project", "set", "/show", "--trash-seconds", 604800)
        time.sleep(5)
        cluster.run_mendfs("heal", "wait")
        cluster.control_server("kill", SURVIVOR_INDEX)
        expected_contents = set()
        for index in range(FILE_COUNT):
            temporary_path, final_path = f"{mount}/show/{index}.tmp", f"{mount}/show/{index}.exr"
            with open(temporary_path, "w") as file:
                file.write(f"frame {index}")
            if IS_CONTROL:
                os.rename(temporary_path, final_path)
            else:
                os.link(temporary_path, final_path)
                os.unlink(temporary_path)
            if cluster.get_data_set(f"/show/{index}.exr") == 0:
                expected_contents.add(f"frame {index}")
        time.sleep(5)
        cluster.control_server("kill", *LOST_INDEXES)
        cluster.control_server("wipe", *LOST_INDEXES)
        cluster.control_server("start", *LOST_INDEXES)
        cluster.run_mendfs("server", "recover", "--index", SURVIVOR_INDEX, "--accept-data-loss")
        cluster.control_server("start", SURVIVOR_INDEX)
        assert wait_until(
            lambda: all(server["state"] == "voting" for server in cluster.get_json("status")["servers"]), 90
        ), "the set did not resume"
        lines = cluster.run_mendfs("repair").stdout.splitlines()
        log_message("repair:", next((line for line in lines if "counts a name" in line), ""), lines[-1])
        cluster.run_mendfs("project", "set", "/show", "--trash-seconds", 1)  # Stands for the end of the week.
        time.sleep(EXPIRY_SECONDS)
        cluster.run_mendfs("cluster", "down", cluster.directory)
        cluster.run_mendfs("cluster", "up", cluster.directory, "--mounts", 1)
        lost_count = len(expected_contents - list_contents(mount))
        log_message(cluster.get_output("fsck").splitlines()[-2])
        return (
            lost_count > 0,
            (
                f"{lost_count} of {len(expected_contents)} published frames on the healthy set are deleted,"
                " and not in /lost+found"
            ),
        )


run_reproduction(reproduce)
