"""Another mount moves the parent of a working directory out of a `subdirectory=` mount. Calls in it must give
ESTALE.

--control moves it within the subdirectory, where they must succeed.
"""

import os
import subprocess
import time

from local_cluster import IS_CONTROL, get_outcome, read_file, run_script, start_cluster, write_file


def main():
    with start_cluster() as cluster:
        mount = cluster.mounts[0]
        os.makedirs(f"{mount}/show/shot/frames")
        os.mkdir(f"{mount}/delivered")
        mount_point = f"{cluster.directory}/show"
        os.mkdir(mount_point)
        cluster.run_mendfs("mount", "-o", "subdirectory=/show", mount_point)
        try:
            os.chdir(f"{mount_point}/shot/frames")
            destination = f"{mount}/show/moved" if IS_CONTROL else f"{mount}/delivered/shot"
            os.rename(f"{mount}/show/shot", destination)
            write_file(f"{destination}/frames/final.exr", b"final")
            time.sleep(5)
            outcomes = {
                "read": get_outcome(read_file, "final.exr"),
                "listdir": get_outcome(os.listdir, "."),
                "create": get_outcome(write_file, "new.exr", b"x"),
                "unlink": get_outcome(os.unlink, "final.exr"),
            }
        finally:
            os.chdir("/")
            subprocess.run(["umount", "--lazy", mount_point])
        return (
            any((outcome == "ESTALE") == IS_CONTROL for outcome in outcomes.values()),
            f"results: {outcomes}",
        )


run_script(main)
