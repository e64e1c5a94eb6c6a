"""Raises --trash-seconds from 15 to 604800, and later ends the project. The earlier items must stay for the
new time.

One project ends by `project remove`, and one by `rm -r` of its root. --control ends neither.
"""

import os
import shutil
import time

from local_cluster import IS_CONTROL, run_script, start_cluster, write_file

PROJECTS = ("/ended", "/removed")


def main():
    with start_cluster() as cluster:
        mount = cluster.mounts[0]
        for project in PROJECTS:
            os.mkdir(mount + project)
            cluster.run_mendfs("project", "set", project, "--trash-seconds", 15)
            write_file(f"{mount}{project}/0001.exr", b"frame")
            os.unlink(f"{mount}{project}/0001.exr")
            cluster.run_mendfs("project", "set", project, "--trash-seconds", 604800)
        time.sleep(20)

        def count_items():
            return {project: len(cluster.list_trash(f"{project}/0001.exr")) for project in PROJECTS}

        if not all(count_items().values()):
            raise RuntimeError("the new retention did not apply")
        if not IS_CONTROL:
            cluster.run_mendfs("project", "remove", "/ended")
            shutil.rmtree(f"{mount}/removed")
        time.sleep(10)
        item_counts = count_items()
        return not all(item_counts.values()), f"items that remain: {item_counts}"


run_script(main)
