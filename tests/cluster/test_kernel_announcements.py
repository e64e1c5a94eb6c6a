"""The announcement of an ftruncate is not used up by another call."""

import errno
import os
import time

from kernel_support import make_servers_full, mount_in_pid_namespaces
from known_issues import check_promise, expect_failure
from local_cluster import get_error_code, run_until_exit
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


@expect_failure("a failed write discards the announcements of all unknown threads", is_race=True)
def test_ftruncate_succeeds_beside_failed_writes_in_another_pid_namespace(start_cluster):
    def repeat_write(stop_event):
        while not stop_event.is_set():
            get_error_code(lambda: os.pwrite(descriptor, b"x", 0))

    cluster = start_cluster(mount_count=1)
    (cluster.mounts[0] / "file").write_bytes(b"x")
    make_servers_full(cluster)
    with mount_in_pid_namespaces(cluster) as mounts, open_descriptor(mounts[0] / "file") as descriptor:
        with run_until_exit([repeat_write] * 2):
            error_codes = [get_error_code(lambda: os.ftruncate(descriptor, 0)) for _ in range(20)]
    check_promise(errno.ECANCELED not in error_codes, f"ftruncate gave {error_codes}")
