"""Empties a trash with --trash-seconds 1, sets 604800 again, and then removes files. They must stay in the
trash.

--control waits until the trash is empty before it sets 604800.
"""

import os
import shutil
import time

from local_cluster import IS_CONTROL, run_script, start_cluster, wait_until, write_file

OLD_FILE_COUNT = 60000
NEW_FILE_COUNT = 50


def main():
    with start_cluster() as cluster:
        show = f"{cluster.mounts[0]}/show"
        os.makedirs(f"{show}/final")
        cluster.run_mendfs("project", "set", "/show", "--trash-seconds", 604800)
        for index in range(NEW_FILE_COUNT):
            write_file(f"{show}/final/{index:04}.exr", b"frame")
        cluster.run_mendfs(
            "bench",
            "publish",
            "--root",
            "/show/old",
            "--count",
            OLD_FILE_COUNT,
            "--size",
            16,
            "--directories",
            10,
            "--raced-share",
            0,
            "--publish-file",
        )
        cluster.run_mendfs("rm", "-r", "/show/old")

        def get_trash_count():
            return cluster.get_usage("/show")["trash_file_count"]

        print("files in the trash:", get_trash_count())
        cluster.run_mendfs("project", "set", "/show", "--trash-seconds", 1)
        if IS_CONTROL:
            wait_until(lambda: not cluster.list_trash("/show"), 120)
        cluster.run_mendfs("project", "set", "/show", "--trash-seconds", 604800)
        print("files in the trash when --trash-seconds 604800 has returned:", get_trash_count())
        shutil.rmtree(f"{show}/final")
        print("removed /show/final")
        previous_count = None
        while previous_count != (previous_count := get_trash_count()):
            time.sleep(5)
        print("files in the trash at the end:", previous_count)
        result = cluster.run_mendfs("trash", "restore", "/show/final", check=False)
        print("trash restore:", result.stdout.strip(), result.stderr.strip())
        restored_count = len(os.listdir(f"{show}/final")) if os.path.isdir(f"{show}/final") else 0
        return (
            restored_count != NEW_FILE_COUNT,
            (
                f"{restored_count} of {NEW_FILE_COUNT} files that were removed under --trash-seconds 604800"
                " are restored"
            ),
        )


run_script(main)
