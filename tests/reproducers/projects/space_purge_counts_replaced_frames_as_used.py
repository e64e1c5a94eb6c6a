"""A set has 20% of its space free, and a job republishes one frame of 1% 40 times, at an interval of 50 ms.

The replaced frames are about to be deleted, so they count as free, and the trash must keep all of its items.
--control uses an interval of 0.5 s.
"""

import os
import time

from local_cluster import IS_CONTROL, run_script, start_cluster, write_file

ITEM_COUNT = 30


def main():
    with start_cluster(disk_bytes=512 << 20) as cluster:
        show = f"{cluster.mounts[0]}/show"
        os.mkdir(show)
        cluster.run_mendfs("project", "set", "/show", "--trash-seconds", 604800)
        status = os.statvfs(show)
        content = os.urandom(status.f_bavail * status.f_frsize // 106)  # 1% of the usable space.
        for index in range(ITEM_COUNT):
            write_file(f"{show}/{index}.exr", content)
            os.unlink(f"{show}/{index}.exr")
        write_file(f"{show}/live", content * 50)
        time.sleep(5)
        if len(cluster.list_trash("/show")) != ITEM_COUNT:
            raise RuntimeError("the purge began before the first publish")
        for index in range(40):
            write_file(f"{show}/frame.tmp", content)
            os.rename(f"{show}/frame.tmp", f"{show}/frame.exr")
            time.sleep(0.5 if IS_CONTROL else 0.05)
        time.sleep(15)
        item_count = len(cluster.list_trash("/show"))
        free_percent = os.statvfs(show).f_bavail * status.f_frsize // len(content)
        return item_count < ITEM_COUNT, f"{item_count} of {ITEM_COUNT} items stay; {free_percent}% are free"


run_script(main)
