"""Writebacks of mapped pages beside the locks of another mount."""

import fcntl
import mmap
import os
import signal
import time

from known_issues import check_promise, expect_failure
from local_cluster import get_error_code, wait_until
from posix_support import requires_shared_mappings


@requires_shared_mappings
@expect_failure("a writeback discards its pages until the abandoned lock expires", is_race=True)
def test_unexpired_abandoned_lock_of_another_mount_fails_no_writeback(cluster):
    path, other_path = (mount / "file" for mount in cluster.mounts)
    path.write_bytes(b"old".ljust(mmap.PAGESIZE))
    server_process_ids = [cluster.get_process_id("server", index) for index in (0, 1)]
    holder = os.open(other_path, os.O_RDWR)
    fcntl.lockf(holder, fcntl.LOCK_SH, 1, 124)
    try:
        for process_id in server_process_ids:
            os.kill(process_id, signal.SIGSTOP)
        time.sleep(6)  # The mount confirms the outage, so close cannot release the lock.
        get_error_code(lambda: os.close(holder))
        time.sleep(1)
    finally:
        for process_id in server_process_ids:
            os.kill(process_id, signal.SIGCONT)
    wait_until(lambda: get_error_code((cluster.mounts[0] / "probe").touch) == 0, "a quorum")
    descriptor = os.open(path, os.O_RDWR)
    try:
        fcntl.lockf(descriptor, fcntl.LOCK_SH, 1, 128)
        with mmap.mmap(descriptor, 3) as mapping:
            mapping[:] = b"new"
            error_code = get_error_code(mapping.flush)
    finally:
        get_error_code(lambda: os.close(descriptor))  # It reports a failed writeback again.
    content = other_path.read_bytes()[:3]
    check_promise((error_code, content) == (0, b"new"),
                  f"msync gave errno {error_code}, and the file has {content!r}")
