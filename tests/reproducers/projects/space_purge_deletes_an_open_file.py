"""The oldest file in the trash is still open when the set falls below 10% of free space.

Its deletion frees nothing, so it must stay restorable, or else be the only one that is deleted. --control
closes it.
"""

import os
import time

from local_cluster import IS_CONTROL, run_script, start_cluster, wait_until, write_file

MIB = 1 << 20


def main():
    with start_cluster(disk_bytes=512 * MIB) as cluster:
        show = f"{cluster.mounts[0]}/show"
        os.mkdir(show)
        cluster.run_mendfs("project", "set", "/show", "--trash-seconds", 604800)
        status = os.statvfs(show)
        percent_bytes = status.f_bavail * status.f_frsize // 106  # Of the usable space.
        write_file(f"{show}/cache", os.urandom(30 * percent_bytes))
        with open(f"{show}/cache", "rb") as cache:
            if IS_CONTROL:
                cache.close()
            os.unlink(f"{show}/cache")
            for index in range(20):
                write_file(f"{show}/{index}.exr", os.urandom(percent_bytes))
                os.unlink(f"{show}/{index}.exr")
            write_file(f"{show}/live", os.urandom(42 * percent_bytes))
            if not wait_until(lambda: len(cluster.list_trash("/show")) < 21, 60):
                raise RuntimeError("no purge began in 60 s")
            time.sleep(25)
            paths = [item["path"] for item in cluster.list_trash("/show")]
        has_cache = "/show/cache" in paths
        frame_count = len(paths) - has_cache
        return not has_cache and frame_count < 20, f"has_cache is {has_cache}; {frame_count} frames stay"


run_script(main)
