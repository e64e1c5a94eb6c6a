"""A process that exits with buffered writes during an outage."""

import multiprocessing
import os

from kernel_support import start_mount
from known_issues import check_promise, expect_failure


@expect_failure("the kernel sends no interrupt for the close of an exit, and the request names no thread",
                is_race=True)
def test_sigkill_ends_an_exit_with_buffered_writes_without_thread_ids(start_cluster):
    def write_and_exit():
        descriptor = os.open(mount / "log", os.O_WRONLY | os.O_CREAT)
        os.write(descriptor, b"first")
        os.fsync(descriptor)
        opened_event.set()
        outage_event.wait()
        os.pwrite(descriptor, b"F", 0)
        os._exit(0)

    cluster = start_cluster(mount_count=0)
    opened_event, outage_event = multiprocessing.Event(), multiprocessing.Event()
    with start_mount(cluster, "container", ["unshare", "--pid", "--fork", "--kill-child"],
                     options="buffered_writes,outage_timeout=900") as mount:
        writer = multiprocessing.Process(target=write_and_exit)
        writer.start()
        assert opened_event.wait(60)
        with cluster.kill_temporarily(0, 1):
            outage_event.set()
            writer.join(3)
            writer.kill()
            writer.join(10)
            has_ended = not writer.is_alive()
        writer.join(60)
    check_promise(has_ended, "the process still waits 10 s after SIGKILL")
