"""Stops all servers for longer than --trash-seconds, while a mount keeps running. That time must not count.

--control also unmounts for that time.
"""

import os
import time

from local_cluster import IS_CONTROL, get_outcome, run_script, start_cluster, wait_until, write_file

TRASH_SECONDS = 60


def main():
    with start_cluster() as cluster:
        mount = cluster.mounts[0]
        os.mkdir(f"{mount}/show")
        cluster.run_mendfs("project", "set", "/show", "--trash-seconds", TRASH_SECONDS)
        write_file(f"{mount}/show/0001.exr", b"frame")
        os.unlink(f"{mount}/show/0001.exr")
        if len(cluster.list_trash("/show")) != 1:
            raise RuntimeError("the trash lacks the file before the stop")
        if IS_CONTROL:
            cluster.control_cluster("down")
        else:
            for index in range(3):
                cluster.control_cluster("kill", index)
        time.sleep(TRASH_SECONDS + 5)
        cluster.control_cluster("up")
        wait_until(lambda: get_outcome(write_file, f"{mount}/other", b"x") is None, 10)
        time.sleep(8)
        item_count = len(cluster.list_trash("/show"))
        return (
            item_count != 1,
            f"{item_count} of 1 items remain after about 10 of {TRASH_SECONDS} s with running servers",
        )


run_script(main)
