"""`mendfs rm -r /scratch` removes frames from a shot after a rename has moved it to /final.

The command is stopped for the rename and a listing, so that no removal is in flight. In the control, the shot
is moved before the command starts.
"""
import os
import signal
import subprocess
import time

from process_cluster import EXECUTABLE, IS_CONTROL, Cluster, SetupError, log, run_script, write_file

FILE_COUNT = 3000


def reproduce():
    with Cluster() as cluster:
        mount = cluster.mount(options="no_leases")
        os.makedirs(f"{cluster.directory}/tree/shot")
        for index in range(FILE_COUNT):
            write_file(f"{cluster.directory}/tree/shot/frame{index}", b"frame")
        cluster.run("put", "-r", f"{cluster.directory}/tree", "/scratch", check=True, timeout=200)
        os.mkdir(f"{mount}/final")
        first_name = os.listdir(f"{mount}/scratch/shot")[0]
        if IS_CONTROL:
            os.rename(f"{mount}/scratch/shot", f"{mount}/final/shot")
        with subprocess.Popen([EXECUTABLE, "rm", "-r", "--config", cluster.config, "/scratch"]) as command:
            while not IS_CONTROL and os.path.exists(f"{mount}/scratch/shot/{first_name}"):
                pass
            command.send_signal(signal.SIGSTOP)
            try:
                time.sleep(3)
                if not IS_CONTROL:
                    os.rename(f"{mount}/scratch/shot", f"{mount}/final/shot")
                saved_count = len(os.listdir(f"{mount}/final/shot"))
            finally:
                command.send_signal(signal.SIGCONT)
        final_count = len(os.listdir(f"{mount}/final/shot"))
        log(
            f"after the move: {saved_count} frames; after rm (exit status {command.returncode}):"
            f" {final_count}"
        )
        if saved_count == 0:
            raise SetupError("rm has ended before the move")
        return final_count < saved_count and f"rm removed {saved_count - final_count} frames from /final/shot"


run_script(reproduce)
