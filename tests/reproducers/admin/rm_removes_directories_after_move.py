"""`mendfs rm -r` goes on removing empty directories below a directory that has been moved out of the tree.

Needs root. --control moves their parent instead.
"""
import os
import signal
import subprocess
import time

from operator_cluster import EXECUTABLE, IS_CONTROL, Cluster, SetupError, log, run_script

NAME_COUNT = 600


def reproduce():
    with Cluster() as cluster:
        mount = cluster.mount()
        source = f"{cluster.directory}/source"
        os.makedirs(f"{source}/shot/layers")
        for index in range(NAME_COUNT):
            os.mkdir(f"{source}/shot/layers/{index}")
        cluster.run("put", "-a", source, "/old", check=True)
        os.mkdir(f"{mount}/kept")
        names = sorted(os.listdir(f"{source}/shot/layers"))[::30]
        process = subprocess.Popen([EXECUTABLE, "rm", "-r", "/old", "--config", cluster.config])
        try:
            while process.poll() is None and all(
                os.path.exists(f"{mount}/old/shot/layers/{name}") for name in names
            ):
                pass
            suffix = "/layers" if IS_CONTROL else ""
            os.rename(f"{mount}/old/shot{suffix}", f"{mount}/kept{suffix}")
            # The calls in flight end during the pause.
            process.send_signal(signal.SIGSTOP)
            time.sleep(2)
            previous_count = len(os.listdir(f"{mount}/kept/layers"))
            process.send_signal(signal.SIGCONT)
            log(f"rm -r exits with {process.wait(60)}")
        finally:
            process.kill()
        if previous_count == 0:
            raise SetupError("rm -r has finished before the move")
        removed_count = previous_count - len(os.listdir(f"{mount}/kept/layers"))
        if removed_count > 1:
            return f"{removed_count} of {previous_count} names were removed 2 s or more after the move"
        return None


run_script(reproduce)
