"""After one process has lost a lock, another gets ESTALE by name for an unchanged file that is bind-mounted.

The evicted process has the asset open for reading, and its lock was on another file. A second process opens
the asset by its path on the mount. Opens through a bind mount of the file, as `docker -v FILE:FILE` makes,
and through /proc/PID/fd then fail. --control has the same stall without the eviction.
"""
import fcntl
import os
import signal
import subprocess
import time

from process_cluster import IS_CONTROL, Child, Cluster, get_errno_name, log, read_file, run_script, write_file


def run_job(mount):
    fcntl.lockf(os.open(f"{mount}/lock", os.O_RDONLY), fcntl.LOCK_SH)
    yield os.open(f"{mount}/asset", os.O_RDONLY)


def reproduce():
    with Cluster() as cluster:
        mount, other_mount = cluster.mount("a"), cluster.mount("b")
        bound_path = f"{cluster.directory}/bound"
        for path in (f"{other_mount}/lock", f"{other_mount}/asset", bound_path):
            write_file(path, b"a" * 4096)
        subprocess.run(["mount", "--bind", f"{mount}/asset", bound_path], check=True, timeout=30)
        try:
            with Child(run_job(mount)) as job:
                paths = {"bind mount": bound_path, "/proc": f"/proc/{job.pid}/fd/{job.run_step()}"}
                cluster.mounts["a"].send_signal(signal.SIGSTOP)
                if IS_CONTROL:
                    time.sleep(11)
                else:
                    with open(f"{other_mount}/lock", "r+b") as file:
                        fcntl.lockf(file, fcntl.LOCK_EX)
                cluster.mounts["a"].send_signal(signal.SIGCONT)
                time.sleep(4)
                with open(f"{mount}/asset", "rb"):
                    errors = {name: get_errno_name(lambda: read_file(path)) for name, path in paths.items()}
                    os.kill(job.pid, signal.SIGKILL)
                    time.sleep(2)
                    errors["bind mount after the job's exit"] = get_errno_name(lambda: read_file(bound_path))
        finally:
            subprocess.run(["umount", "--lazy", bound_path], timeout=30)
        log(errors)
        return any(errors.values()) and f"opens of an unchanged file failed: {errors}"


run_script(reproduce)
