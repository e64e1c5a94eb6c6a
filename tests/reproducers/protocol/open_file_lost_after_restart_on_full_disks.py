"""A file that was opened while the disks were full is deleted after a restart of its set, although it is
still open.

Another program takes the free space of all three servers. Mount 1 opens a frame. The servers restart, the
space is freed, and mount 0 replaces the frame. --control leaves the disks with free space. --kill stops the
servers with SIGKILL instead of SIGTERM. Needs root, for tmpfs mounts.
"""
import contextlib
import errno
import os
import signal
import subprocess
import sys
import time

from local_cluster import IS_CONTROL, MIB, LocalCluster, log_message, run_reproduction, wait_until

DISK_MIB = 768
REMAINING_MIB = 8
SERVER_INDEXES = range(3)


def publish_frame(path, content):
    with open(path + ".new", "wb") as file:
        file.write(content)
    os.rename(path + ".new", path)


def try_publish_frame(path, content):
    try:
        publish_frame(path, content)
        return True
    except OSError:
        return False


def fill_disk(directory):
    status = os.statvfs(directory)
    with open(f"{directory}/ballast", "wb") as file:
        os.posix_fallocate(file.fileno(), 0, status.f_bavail * status.f_frsize - REMAINING_MIB * MIB)


def stop_servers(cluster):
    pids = [cluster.get_pid(f"server-{index}") for index in SERVER_INDEXES]
    for pid in pids:
        os.kill(pid, signal.SIGKILL if "--kill" in sys.argv else signal.SIGTERM)
    for index in SERVER_INDEXES:
        assert wait_until(
            lambda: not is_running(pids[index]), 30, 0.05
        ), f"server {index} did not exit within 30 s"


def is_running(pid):
    try:
        return open(f"/proc/{pid}/stat").read().rsplit(")", 1)[1].split()[0] != "Z"
    except OSError:
        return False


def reproduce():
    cluster = LocalCluster()
    descriptor = None
    disks = [f"{cluster.directory}/servers/{index}" for index in SERVER_INDEXES]
    try:
        cluster.mounts = [f"{cluster.directory}/mounts/{index}" for index in range(2)]
        cluster.run_mendfs("cluster", "up", cluster.directory, "--mounts", 0)
        cluster.run_mendfs("cluster", "down", cluster.directory)
        for index, disk in enumerate(disks):
            subprocess.run(
                ["mount", "-t", "tmpfs", "-o", f"size={DISK_MIB}m,mode=700", "tmpfs", disk], check=True
            )
            cluster.run_mendfs("format", "server", "--index", index)
        cluster.run_mendfs("cluster", "up", cluster.directory, "--mounts", 2)
        publish_frame(cluster.mounts[0] + "/frame", b"old frame")
        time.sleep(3)
        if not IS_CONTROL:
            for disk in disks:
                fill_disk(disk)
        time.sleep(3)
        try:
            descriptor = os.open(cluster.mounts[1] + "/frame", os.O_RDONLY)
        except OSError as error:
            return False, f"open was refused with {errno.errorcode[error.errno]}"
        open_time = time.monotonic()
        assert os.pread(descriptor, 100, 0) == b"old frame"
        time.sleep(1)
        stop_servers(cluster)
        for disk in [] if IS_CONTROL else disks:
            os.unlink(f"{disk}/ballast")
        cluster.control_server("start", *SERVER_INDEXES)
        assert wait_until(
            lambda: try_publish_frame(cluster.mounts[0] + "/frame", b"new frame"), 60, 0.1
        ), "the set did not resume within 60 s"
        log_message(f"the frame was replaced {time.monotonic() - open_time:.1f} s after the open")
        while time.monotonic() < open_time + 45:
            try:
                assert os.pread(descriptor, 100, 0) == b"old frame"
            except OSError as error:
                return (
                    True,
                    (
                        "the open file gives"
                        f" {errno.errorcode[error.errno]} {time.monotonic() - open_time:.0f} s after the"
                        " open, on a mount that has read it every second"
                    ),
                )
            time.sleep(1)
        return False, "the open file stayed readable"
    finally:
        if descriptor is not None:
            with contextlib.suppress(OSError):
                os.close(descriptor)
        cluster.run_mendfs("cluster", "down", cluster.directory, check=False)
        for disk in disks:
            subprocess.run(["umount", "--lazy", disk], capture_output=True)
        cluster.remove()


run_reproduction(reproduce)
