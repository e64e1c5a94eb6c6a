"""Through NFS-Ganesha the group reads a file with group::---, and F_GETLK misses a lock of the farm.

Control: the mode denies the group, and an NFS client holds the lock. With --local, Ganesha exports a local
directory instead of mendfs.
"""
import ctypes
import fcntl
import os
import sys

from gateway_cluster import (EXAMPLE_DIRECTORY, GATEWAY_MOUNT, IS_CONTROL, NfsClient, publish_file,
                             run_command, run_script, start_cluster)

NFS4_F_TLOCK, NFS4_F_TEST = 1, 3


def has_succeeded(function):
    try:
        function()
    except OSError:
        return False
    return True


def main():
    if not (EXAMPLE_DIRECTORY / "ganesha.conf").exists():
        return False, "no configuration for Ganesha is shipped"
    with start_cluster(set_count=1) as cluster:
        os.umask(0)
        if "--local" in sys.argv:
            farm_directory = f"{cluster.directory}/local"
            os.mkdir(farm_directory)
            run_command("mount", "--bind", farm_directory, GATEWAY_MOUNT)
        else:
            farm_directory = cluster.mounts[0]
            cluster.start_gateway_mount()
        for name in ("secret", "scene"):
            publish_file(f"{farm_directory}/{name}", b"content")
        os.chown(f"{farm_directory}/secret", 600, 700)
        os.chmod(f"{farm_directory}/secret", 0o600)
        if not IS_CONTROL:
            run_command("setfacl", "-m", "user:601:rw", f"{farm_directory}/secret")
        cluster.start_ganesha(EXAMPLE_DIRECTORY / "ganesha.conf")
        is_readable = has_succeeded(lambda: NfsClient(602, 700).read_file("/secret"))
        with open(f"{farm_directory}/scene", "r+b") as file:
            if IS_CONTROL:
                holder = NfsClient()
                holder.call("lockf", holder.open_file("/scene", os.O_RDWR), NFS4_F_TLOCK, ctypes.c_uint64(1))
            else:
                fcntl.lockf(file, fcntl.LOCK_EX, 1)
            client = NfsClient()
            handle = client.open_file("/scene", os.O_RDWR)
            is_unlocked = has_succeeded(lambda: client.call("lockf", handle, NFS4_F_TEST, ctypes.c_uint64(1)))
        return (
            is_readable or is_unlocked,
            (
                f"a denied group member read the file: {is_readable}; "
                f"a locked byte tested as unlocked: {is_unlocked}"
            ),
        )


run_script(main)
