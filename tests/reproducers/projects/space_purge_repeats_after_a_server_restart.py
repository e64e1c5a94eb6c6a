"""A server is killed 1 s after a purge for space, and returns 30 s later. No further items may be deleted.

Nothing is written after the first purge. --control keeps the server running.
"""

import os
import time

from local_cluster import IS_CONTROL, run_script, start_cluster, wait_until, write_file

FRAME = os.urandom(2 << 20)
REMOVED_COUNT = 190


def main():
    with start_cluster(disk_bytes=512 << 20) as cluster:
        show = f"{cluster.mounts[0]}/show"
        os.mkdir(show)
        cluster.run_mendfs("project", "set", "/show", "--trash-seconds", 604800)

        def get_trash_count():
            return cluster.get_usage("/show")["trash_file_count"]

        for index in range(REMOVED_COUNT):
            write_file(f"{show}/{index}.exr", FRAME)
            os.unlink(f"{show}/{index}.exr")
        time.sleep(3)
        # Takes the set from about 86% to 93%.
        write_file(f"{show}/live", FRAME * 16)
        if not wait_until(lambda: get_trash_count() < REMOVED_COUNT, 30, 0.2):
            raise RuntimeError("no item was purged")
        time.sleep(1)
        first_count = get_trash_count()
        if not IS_CONTROL:
            cluster.control_cluster("kill", 0)
        time.sleep(30)
        if not IS_CONTROL:
            cluster.control_cluster("start", 0)
        time.sleep(20)
        last_count = get_trash_count()
        return (
            first_count - last_count > 8,
            (
                f"of {REMOVED_COUNT} items, {first_count} remain after the first purge and {last_count} at"
                " the end"
            ),
        )


run_script(main)
