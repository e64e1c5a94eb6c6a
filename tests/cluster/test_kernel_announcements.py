"""The announcement of an ftruncate is not used up by another call."""

import os
import time

from kernel_support import mount_in_pid_namespaces
from local_cluster import run_until_exit
from posix_support import open_descriptor


def test_ftruncate_succeeds_beside_truncate_in_another_pid_namespace(start_cluster):
    def truncate_by_path(stop_event):
        while not stop_event.is_set():
            os.truncate(path, 5)

    with mount_in_pid_namespaces(start_cluster(mount_count=0)) as mounts:
        path = mounts[0] / "file"
        path.touch()
        with run_until_exit([truncate_by_path] * 2):
            for _ in range(200):
                time.sleep(0.002)
                with open_descriptor(path) as descriptor:
                    os.ftruncate(descriptor, 100)
        assert path.stat().st_size in (5, 100)
