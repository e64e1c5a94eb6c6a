"""Removes a project's root, lets a job run `mkdir -p` below it, and restores the project. Its settings must
return.

A restore that fails with a message is accepted. --control leaves out the `mkdir -p`.
"""

import os
import shutil

from local_cluster import IS_CONTROL, run_script, start_cluster, write_file


def main():
    with start_cluster() as cluster:
        show = f"{cluster.mounts[0]}/show"
        os.makedirs(f"{show}/sq010")
        cluster.run_mendfs("project", "set", "/show", "--trash-seconds", 604800, "--max-bytes", "1GB")
        write_file(f"{show}/sq010/0001.exr", b"frame")
        shutil.rmtree(show)
        if not IS_CONTROL:
            os.makedirs(f"{show}/sq020")
        result = cluster.run_mendfs("trash", "restore", "/show", check=False)
        print(f"trash restore exits with {result.returncode}:", result.stdout.strip(), result.stderr.strip())
        if result.returncode != 0:
            return False, "the restore has reported a failure"
        usage = cluster.run_mendfs("project", "usage", "/show", "--json", check=False)
        print("project usage:", usage.stdout.strip(), usage.stderr.strip())
        os.unlink(f"{show}/sq010/0001.exr")
        is_kept = bool(cluster.list_trash("/show/sq010/0001.exr"))
        return not is_kept, f"a removal after the restore is {'kept in the trash' if is_kept else 'final'}"


run_script(main)
