"""A file of a project has an earlier hard link in a directory that belongs to no project.

`rm -r` and `trash restore` must return it. --control makes a copy instead of the link.
"""

import os

from local_cluster import IS_CONTROL, run_script, run_shell, start_cluster


def main():
    with start_cluster() as cluster:
        mount = cluster.mounts[0]
        run_shell(
            (
                f"cd {mount} && mkdir -p show/shot && echo pixels > show/shot/0001.exr"
                f" && cp {'-a' if IS_CONTROL else '-al'} show snapshot"
            ),
            0,
        ).check_returncode()
        cluster.run_mendfs("project", "set", "/show", "--trash-seconds", 604800)
        run_shell(f"rm -r {mount}/show/shot", 0).check_returncode()
        result = cluster.run_mendfs("trash", "restore", "/show/shot", check=False)
        print(f"trash restore exits with {result.returncode}: {result.stdout}{result.stderr}")
        names = os.listdir(f"{mount}/show/shot")
        return names != ["0001.exr"], f"the directory has {names}"


run_script(main)
