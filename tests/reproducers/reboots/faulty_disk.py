"""A cluster in which one server's ext4 file system is on a block device with settable faults. Needs gcc and
libfuse3.
"""
import os
import struct
import subprocess

from reboot_cluster import MIB, Cluster, wait_until, write_file


class FaultyDiskCluster(Cluster):
    def __init__(self, faulty_index, **keywords):
        super().__init__(disk_mib=1024, **keywords)
        self.faulty_index, self.disk_process = faulty_index, None
        self.control_path, self.backing_path = f"{self.directory}/control", f"{self.directory}/backing"

    def set_faults(self, flush_milliseconds=0, write_microseconds_per_kib=0):
        with open(self.control_path, "r+b") as file:
            file.write(struct.pack("ii", flush_milliseconds, write_microseconds_per_kib))

    def mount_disk(self, index):
        if index != self.faulty_index:
            return super().mount_disk(index)
        if not self.disk_process:
            source = os.path.join(os.path.dirname(os.path.abspath(__file__)), "faulty_disk.c")
            program = f"{self.directory}/faulty_disk"
            subprocess.run(
                ["gcc", "-O1", "-D_FILE_OFFSET_BITS=64", "-o", program, source, "-lfuse3"], check=True
            )
            write_file(self.control_path, bytes(8))
            write_file(self.backing_path, b"")
            self.disk_process = subprocess.Popen(
                [program, self.get_image_path(index), self.control_path, self.backing_path],
                stderr=subprocess.DEVNULL,
            )
            wait_until(
                lambda: os.path.getsize(self.backing_path) == self.disk_mib * MIB,
                10,
                "the image is not served",
            )
        subprocess.run(
            ["mount", "-o", "loop,noinit_itable", self.backing_path, self.get_directory(index)], check=True
        )

    def release_disks(self):
        if self.disk_process:
            self.set_faults()
            subprocess.run(["umount", self.get_directory(self.faulty_index)], capture_output=True)
        super().release_disks()
        if self.disk_process:
            subprocess.run(["umount", "--lazy", self.backing_path], capture_output=True)
            self.disk_process.kill()
            self.disk_process.wait()
