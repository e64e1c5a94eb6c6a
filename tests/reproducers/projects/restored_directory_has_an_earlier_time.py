"""Restores a tree from which a temporary file had been removed earlier. Its directory must get its last
mtime.

--control leaves out the earlier removal.
"""

import os
import shutil
import time

from local_cluster import IS_CONTROL, run_script, start_cluster, write_file


def main():
    with start_cluster() as cluster:
        shot = f"{cluster.mounts[0]}/show/shot"
        os.makedirs(shot)
        cluster.run_mendfs("project", "set", "/show", "--trash-seconds", 604800)
        write_file(f"{shot}/temporary", b"x")
        if not IS_CONTROL:
            os.unlink(f"{shot}/temporary")
        time.sleep(5)
        write_file(f"{shot}/0001.exr", b"frame")
        expected_time = os.stat(shot).st_mtime
        shutil.rmtree(shot)
        cluster.run_mendfs("trash", "restore", "/show/shot")
        difference = expected_time - os.stat(shot).st_mtime
        return (
            difference > 1,
            f"the restored mtime is {difference:.1f} s before the one at the removal of the tree",
        )


run_script(main)
