"""A user removes version 1 of a scene. A program writes version 2, removes it by mistake, and writes its log.

The restore of the directory must return version 2, or report the path as left out. --control writes no log.
"""

import os

from local_cluster import IS_CONTROL, get_outcome, read_file, run_script, run_shell, start_cluster, write_file


def main():
    with start_cluster() as cluster:
        shot = f"{cluster.mounts[0]}/show/shot"
        os.makedirs(shot)
        cluster.run_mendfs("project", "set", "/show", "--trash-seconds", 604800)
        write_file(f"{shot}/scene", b"version 1")
        run_shell(f"rm {shot}/scene", 0).check_returncode()
        write_file(f"{shot}/scene", b"version 2")
        os.unlink(f"{shot}/scene")
        if not IS_CONTROL:
            write_file(f"{shot}/log", b"done")
        result = cluster.run_mendfs("trash", "restore", "/show/shot", check=False)
        print(f"trash restore exits with {result.returncode}: {result.stdout}")
        content = get_outcome(read_file, f"{shot}/scene")
        return content == b"version 1" and "Left out" not in result.stdout, f"the scene has {content!r}"


run_script(main)
