"""`upgrade finalize` overlooks an older mount that has the command's host name and process id.

Both run as process 1 of their PID namespace, as in two containers with the host's network. The next release
is `mendfs_next` beside the executable, or $MENDFS_NEXT. --control runs the command as another process id.
"""
import os
import subprocess

from operator_cluster import EXECUTABLE, IS_CONTROL, Cluster, log, run_script, wait_until

NEXT_EXECUTABLE = os.environ.get("MENDFS_NEXT", os.path.join(os.path.dirname(EXECUTABLE), "mendfs_next"))
NEW_NAMESPACE = ["unshare", "--pid", "--fork", "--kill-child"]


def reproduce():
    with Cluster() as cluster:
        cluster.executable = NEXT_EXECUTABLE
        for index in range(3):
            cluster.stop(index)
            cluster.start(index)
            cluster.wait_for_heal()
        mount = f"{cluster.directory}/mount"
        os.mkdir(mount)
        cluster.mounts["mount"] = subprocess.Popen(
            [*NEW_NAMESPACE, EXECUTABLE, "mount", "--foreground", "--config", cluster.config, mount],
            stderr=subprocess.DEVNULL,
        )
        wait_until(lambda: os.path.ismount(mount), 30, "the older mount has not started")
        subprocess.run(["touch", f"{mount}/before"], check=True, timeout=30)
        result = subprocess.run(
            [
                *([] if IS_CONTROL else NEW_NAMESPACE),
                NEXT_EXECUTABLE,
                "upgrade",
                "finalize",
                "--config",
                cluster.config,
            ],
            capture_output=True,
            timeout=60,
        )
        log(result.returncode, (result.stdout + result.stderr).decode())
        touch = subprocess.run(["touch", f"{mount}/after"], capture_output=True, timeout=60)
        if result.returncode == 0:
            return f"finalize exits with 0 beside an older mount, which gets {touch.stderr.decode().strip()}"


run_script(reproduce)
