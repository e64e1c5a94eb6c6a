"""Runs `rm -r /shows`, where /shows/fjord is a project with a trash. Root must be able to restore its files.

Any path of the restored files is accepted. --control removes only /shows/fjord.
"""

import os
import shutil

from local_cluster import IS_CONTROL, run_script, start_cluster, write_file

FILE_COUNT = 20


def main():
    with start_cluster() as cluster:
        mount = cluster.mounts[0]
        os.makedirs(f"{mount}/shows/fjord/sq010")
        cluster.run_mendfs("project", "set", "/shows/fjord", "--trash-seconds", 604800)
        for index in range(FILE_COUNT):
            write_file(f"{mount}/shows/fjord/sq010/{index:04}.exr", b"frame")
        shutil.rmtree(f"{mount}/shows/fjord" if IS_CONTROL else f"{mount}/shows")
        for path in ("/shows/fjord", "/shows", "/"):
            print(f"trash list {path}: {len(cluster.list_trash(path))} items")
        result = cluster.run_mendfs("trash", "restore", "/", check=False)
        print("trash restore /:", result.stdout.strip(), result.stderr.strip())
        restored_count = sum(name.endswith(".exr") for _, _, names in os.walk(mount) for name in names)
        return restored_count != FILE_COUNT, f"{restored_count} of {FILE_COUNT} files are restored"


run_script(main)
