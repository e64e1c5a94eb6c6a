"""A spare that only just holds a set's data takes over. Writes then give ENOSPC, and the set deletes its
whole trash.

The set is 25% full, and works on its two remaining members. In the control the spare has their size.
"""
import errno
import os
import time

from reboot_cluster import IS_CONTROL, MIB, Cluster, log, run_script, write_file

MEMBER_MIB, SPARE_MIB, FILE_COUNT, TRASH_FILE_COUNT = 1024, 290, 235, 20


class UnequalCluster(Cluster):
    def prepare_disk(self, index):
        self.disk_mib = SPARE_MIB if index == 3 and not IS_CONTROL else MEMBER_MIB
        super().prepare_disk(index)


def reproduce():
    with UnequalCluster(spare_count=1, disk_mib=MEMBER_MIB, replace_after_seconds=5) as cluster:
        project, data = f"{cluster.mount()}/project", os.urandom(MIB)
        os.mkdir(project)
        cluster.run("project", "set", "/project", "--trash-seconds", 7 * 86400, check=True)
        for index in range(FILE_COUNT):
            write_file(f"{project}/frame{index}", data)
        for index in range(TRASH_FILE_COUNT):
            os.unlink(f"{project}/frame{index}")
        cluster.wait_for_heal()
        cluster.cut_power(0)
        error_names = []
        for index in range(30):
            time.sleep(1)
            try:
                write_file(f"{project}/new{index}", b"x" * 4096)
            except OSError as error:
                error_names.append(errno.errorcode[error.errno])
        item_count = cluster.run("trash", "list", "/project", check=True).text.count("/frame")
        log(cluster.run("status").text)
        if error_names or item_count < TRASH_FILE_COUNT:
            return (
                f"{len(error_names)} of 30 writes failed {sorted(set(error_names))}, and the trash has"
                f" {item_count} of its {TRASH_FILE_COUNT} files"
            )


run_script(reproduce)
