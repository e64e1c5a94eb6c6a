"""A cluster returns to backups from before `set remove`. `status` says healthy, while half of its files are
unusable.

The steps are those of docs/disaster-recovery.md#restore-servers-from-backups: all servers were stopped
together for the backups, and all are adopted and started with the current cluster.toml. --control leaves out
the drain and the removal of set 0.
"""
import subprocess
import time

from operator_cluster import IS_CONTROL, Cluster, log, run_script

INDEXES = range(6)


def copy_directory(source, destination):
    subprocess.run(["rsync", "-aS", "--delete", f"{source}/", destination], check=True, timeout=120)


def read_through_mount(path):
    """Returns the content, or a description of the failure."""
    try:
        result = subprocess.run(["cat", path], capture_output=True, timeout=30)
    except subprocess.TimeoutExpired:
        return "no answer within 30 s"
    return result.stdout if result.returncode == 0 else result.stderr.decode().strip()


def reproduce():
    with Cluster(set_count=2) as cluster:
        files = cluster.put_files("frame", 16)
        cluster.wait_for_heal()
        cluster.stop(*INDEXES)
        for index in INDEXES:
            copy_directory(cluster.get_directory(index), f"{cluster.directory}/backup{index}")
        cluster.start(*INDEXES)
        cluster.wait_for_heal()
        if not IS_CONTROL:
            cluster.run("set", "drain", 0, check=True)
            cluster.run("rebalance", "wait", "--timeout", 100, check=True)
            cluster.run("set", "remove", 0, check=True)
        cluster.kill(*INDEXES)
        for index in INDEXES:
            cluster.wipe(index)
            copy_directory(f"{cluster.directory}/backup{index}", cluster.get_directory(index))
            if cluster.run_offline("server", "adopt", "--set-count", 2, index=index).returncode:
                return None  # A refusal is a valid fix.
        cluster.start(*INDEXES)
        time.sleep(5)
        for arguments in (("heal", "wait", "--timeout", 30), ("repair",), ("rebalance", "status")):
            log(*arguments, "->", cluster.run(*arguments).text.splitlines()[0])
        mount = cluster.mount()
        for path, content in files.items():
            actual = read_through_mount(mount + path)
            if actual == content:
                continue
            status = cluster.run("status")
            log(status.text)
            if status.returncode == 0:
                return f"status exits with 0 and `repair` finds nothing, but {path} gives: {actual!s:.200}"
            return None  # A reported cause is a valid fix.


run_script(reproduce)
