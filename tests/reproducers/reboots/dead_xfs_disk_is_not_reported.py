"""A server whose XFS file system has shut down exits instead of reporting a dead disk. The control uses ext4.
"""
import fcntl
import os
import struct
import subprocess

from reboot_cluster import (FS_IOC_SHUTDOWN, IS_CONTROL, MIB, SHUTDOWN_WITHOUT_LOG_FLUSH, Cluster, run_script,
                            wait_until)


class XfsCluster(Cluster):
    def prepare_disk(self, index):
        with open(self.get_image_path(index), "wb") as file:
            file.truncate(self.disk_mib * MIB)
        subprocess.run(
            ["mkfs.ext4" if IS_CONTROL else "mkfs.xfs", "-q", self.get_image_path(index)], check=True
        )
        self.mount_disk(index)


def reproduce():
    with XfsCluster(spare_count=1, disk_mib=512) as cluster:
        descriptor = os.open(cluster.get_directory(0), os.O_RDONLY)
        fcntl.ioctl(descriptor, FS_IOC_SHUTDOWN, struct.pack("I", SHUTDOWN_WITHOUT_LOG_FLUSH))
        os.close(descriptor)

        def is_replaced():
            if cluster.processes[0].poll() is not None:  # Like Restart=on-failure.
                cluster.start(0)
            return cluster.get_states()[3] == "voting"

        if not wait_until(is_replaced, 60, interval=5):
            return f"no spare has taken over after 60 s; server 0 says {cluster.read_log('server-0', 1)!r}"


run_script(reproduce)
