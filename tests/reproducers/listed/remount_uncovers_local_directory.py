"""While `mendfs mount` replaces a failed mount, a waiting job can write its frames to the local disk.

The job retries `mkdir -p`, `cd` until they succeed, and then writes a frame. In the control it starts after
the mount.
"""
import os
import subprocess
import time

from process_cluster import (IS_CONTROL, Child, Cluster, SetupError, get_errno_name, log, run_script,
                             write_file)

ROUND_COUNT = 10
RETRY_SECONDS = float(os.environ.get("RETRY_SECONDS", 0.001))


def render_frame(directory):
    while get_errno_name(lambda: (os.makedirs(directory, exist_ok=True), os.chdir(directory))):
        time.sleep(RETRY_SECONDS)
    time.sleep(0.5)
    yield get_errno_name(lambda: write_file("frame", b"frame"))


def reproduce():
    lost_count = 0
    with Cluster() as cluster:
        for index in range(ROUND_COUNT):
            mount = f"{cluster.directory}/mount{index}"
            os.mkdir(mount)
            try:
                cluster.run("mount", mount, config=f"{cluster.directory}/absent.toml")
                if get_errno_name(lambda: os.listdir(mount)) != "ENOTCONN":
                    raise SetupError("the failed mount does not cover the directory")
                with Child(render_frame(f"{mount}/shot{index}")) as job:
                    if not IS_CONTROL:
                        job.start_step()
                    cluster.run("mount", mount, check=True)
                    error = job.run_step() if IS_CONTROL else job.finish_step()
            finally:
                while (
                    subprocess.run(["umount", "--lazy", mount], capture_output=True, timeout=30).returncode
                    == 0
                ):
                    pass
            if error is None and cluster.get(f"/shot{index}/frame") != b"frame":
                log(
                    f"round {index}: the frame is on the local disk:",
                    os.path.exists(f"{mount}/shot{index}/frame"),
                )
                lost_count += 1
    return (
        lost_count
        and f"{lost_count} of {ROUND_COUNT} frames were written without an error, and are not in the cluster"
    )


run_script(reproduce)
