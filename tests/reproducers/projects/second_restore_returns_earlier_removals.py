"""A repetition of a finished `trash restore` returns a file that was removed on purpose before the accident.

--control leaves the repetition out.
"""
import os
import time

from local_cluster import IS_CONTROL, run_script, run_shell, start_cluster, write_file


def main():
    with start_cluster() as cluster:
        shot = f"{cluster.mounts[0]}/show/shot"
        os.makedirs(f"{shot}/frames")
        cluster.run_mendfs("project", "set", "/show", "--trash-seconds", 604800)
        for name in ("draft", "frames/1.exr", "frames/2.exr"):
            write_file(f"{shot}/{name}", b"pixels")
        run_shell(f"rm {shot}/draft", 0).check_returncode()
        time.sleep(3)
        write_file(f"{shot}/scene", b"scene")
        time.sleep(3)
        run_shell(f"rm -r {shot}/frames", 0).check_returncode()
        cluster.run_mendfs("trash", "restore", "/show/shot")
        if sorted(os.listdir(shot)) != ["frames", "scene"]:
            raise RuntimeError(f"the first restore has returned {os.listdir(shot)}")
        if not IS_CONTROL:
            cluster.run_mendfs("trash", "restore", "/show/shot", check=False)
        return "draft" in os.listdir(shot), f"the directory has {os.listdir(shot)}"


run_script(main)
