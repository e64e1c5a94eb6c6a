"""After a documented move of a cluster and `heal wait`, a power cut destroys data on all three new disks.

Neither rsync nor `server adopt` syncs the copied files. The new disks are on an ext4 loop device, and a copy
of its image is their state after a power cut. --control calls syncfs after rsync. Needs root.
"""
import os
import subprocess
import sys

from operator_cluster import IS_CONTROL, Cluster, log, run_script, wait_until


def run_tool(*arguments):
    subprocess.run(arguments, check=True, capture_output=True, timeout=120)


def move_cluster(cluster, disk):
    cluster.stop(0, 1, 2)
    for index in range(3):
        run_tool("rsync", "-aS", cluster.get_directory(index) + "/", f"{disk}/{index}")
    if IS_CONTROL:
        run_tool("sync", "--file-system", disk)
    for index in range(3):
        cluster.run_offline("server", "adopt", "--set-count", 1, index=index, directory=f"{disk}/{index}",
                            check=True)
    start_servers(cluster, disk)
    log(cluster.run("heal", "wait", "--timeout", 60, check=True).text)
    cluster.run("repair", check=True)
    log(cluster.run("fsck", check=True).text)


def start_servers(cluster, disk):
    for index in range(3):
        cluster.start(index, directory=f"{disk}/{index}")


def cut_power(cluster, image, disk):
    cluster.kill(0, 1, 2)
    run_tool("cp", "--sparse=always", image, f"{image}.copy")
    run_tool("umount", disk)
    run_tool("mount", "-o", "loop", f"{image}.copy", disk)
    run_tool("mount", "-t", "tmpfs", "tmpfs", "/dev/shm")


def reproduce():
    os.environ.pop("CLUSTER_PARENT", None)  # The power cut empties /dev/shm.
    run_tool("mount", "-t", "tmpfs", "tmpfs", "/dev/shm")
    with Cluster(capacity_bytes=256 << 20) as cluster:
        image, disk = f"{cluster.directory}/image", f"{cluster.directory}/disk"
        os.mkdir(disk)
        run_tool("truncate", "--size=1G", image)
        run_tool("mkfs.ext4", "-q", image)
        run_tool("mount", "-o", "loop", image, disk)
        try:
            old_files = cluster.put_files("old", 20, 500_000)
            cluster.wait_for_heal()
            move_cluster(cluster, disk)
            new_files = cluster.put_files("new", 3)
            cut_power(cluster, image, disk)
            start_servers(cluster, disk)
            is_serving = wait_until(lambda: cluster.get_status()["health"] in ("healthy", "degraded"), 30)
            log(cluster.get_members(), cluster.read_log(0, 6))
            if not is_serving:
                return "after the power cut, the set does not serve"
            wrong_files = cluster.list_wrong_files({**old_files, **new_files})
            if wrong_files:
                return f"{len(wrong_files)} of 23 acknowledged files are lost: {wrong_files.popitem()}"
        finally:
            cluster.kill(0, 1, 2)
            subprocess.run(["umount", disk], capture_output=True, timeout=60)


if not os.environ.get("HAS_MOUNT_NAMESPACE"):
    os.execvpe(
        "unshare",
        ["unshare", "--mount", sys.executable, *sys.argv],
        {**os.environ, "HAS_MOUNT_NAMESPACE": "1"},
    )
run_script(reproduce)
