"""Through NFS-Ganesha, one workstation's lost lock fails the renames and unlinks of all others with EIO.

Control: the gateway's mount is paused for as long, but nobody takes the lock.
"""
import ctypes
import fcntl
import os
import signal
import time

from gateway_cluster import IS_CONTROL, NfsClient, publish_file, run_script, start_cluster

NFS4_F_TLOCK = 1


def main():
    with start_cluster() as cluster:
        os.umask(0)
        farm_directory = cluster.mounts[0]
        os.chmod(farm_directory, 0o777)
        for name in ("scene", "frame.tmp", "old", "log"):
            publish_file(f"{farm_directory}/{name}", b"content")
        cluster.start_gateway_mount()
        cluster.start_ganesha()
        holder = NfsClient(601, 601)
        holder.call("lockf", holder.open_file("/scene", os.O_RDWR), NFS4_F_TLOCK, ctypes.c_uint64(1))
        cluster.gateway_mount_process.send_signal(signal.SIGSTOP)
        try:
            if IS_CONTROL:
                time.sleep(12)
            else:
                with open(f"{farm_directory}/scene", "r+b") as file:
                    fcntl.lockf(file, fcntl.LOCK_EX, 1)
        finally:
            cluster.gateway_mount_process.send_signal(signal.SIGCONT)
        time.sleep(5)
        errors = []
        for arguments in (
            ("rename", "/frame.tmp", "/frame"),
            ("unlink", "/old"),
            ("truncate", "/log", ctypes.c_uint64(0)),
        ):
            try:
                NfsClient(602, 602).call(*arguments)
            except OSError as error:
                errors.append(f"{arguments[0]}: {os.strerror(error.errno)}")
        return bool(errors), f"calls of other NFS clients, on other files: {errors or 'all succeeded'}"


run_script(main)
