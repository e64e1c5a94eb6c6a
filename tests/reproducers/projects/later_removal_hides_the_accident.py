"""`rm -r` removes a shot. A running job recreates it, writes a frame, and removes a scratch file with `rm`.

The restore of the shot must return the tree. --control leaves out the removal of the scratch file.
"""

import glob
import os

from local_cluster import IS_CONTROL, run_script, run_shell, start_cluster, write_file


def main():
    with start_cluster() as cluster:
        shot = f"{cluster.mounts[0]}/show/shot"
        os.makedirs(f"{shot}/frames")
        cluster.run_mendfs("project", "set", "/show", "--trash-seconds", 604800)
        for index in range(10):
            write_file(f"{shot}/frames/{index}.exr", b"pixels")
        run_shell(f"rm -r {shot}", 0).check_returncode()
        run_shell(f"mkdir {shot} && cd {shot} && echo 1 > scratch && cp scratch log", 0).check_returncode()
        if not IS_CONTROL:
            run_shell(f"rm {shot}/scratch", 0).check_returncode()
        result = cluster.run_mendfs("trash", "restore", "/show/shot", check=False)
        print(f"trash restore exits with {result.returncode}: {result.stdout[-300:]}", os.listdir(shot))
        frame_count = len(glob.glob(f"{shot}/frames/*.exr"))
        return frame_count != 10, f"{frame_count} of 10 frames are back"


run_script(main)
