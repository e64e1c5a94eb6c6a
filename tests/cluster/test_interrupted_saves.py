"""Signals to a process that waits for the save of its mapped pages."""

import errno
import mmap
import multiprocessing
import os
import signal

import pytest

from kernel_support import start_mount
from local_cluster import get_error_code, wait_until
from posix_support import requires_shared_mappings


@requires_shared_mappings
@pytest.mark.parametrize("call_name", ["msync", "close"])
def test_caught_signal_ends_the_save_of_a_mapping_in_an_outage(start_cluster, call_name):
    def save_mapping():
        descriptor = os.open(mount / "file", os.O_RDWR)
        mapping = mmap.mmap(descriptor, 3)
        mapping[:] = b"new"
        signal.signal(signal.SIGALRM, lambda *_: None)
        stored_event.set()
        outage_event.wait()
        signal.setitimer(signal.ITIMER_REAL, 3, 3)
        calls = {"msync": mapping.flush, "close": lambda: os.close(descriptor)}
        error_code.value = get_error_code(calls[call_name])
        returned_event.set()
        os._exit(0)

    cluster = start_cluster()
    with start_mount(cluster, "waiting", [], options="outage_timeout=900") as mount:
        (mount / "file").write_bytes(b"old")
        stored_event, outage_event, returned_event = (multiprocessing.Event() for _ in range(3))
        error_code = multiprocessing.Value("i")
        caller = multiprocessing.Process(target=save_mapping)
        caller.start()
        assert stored_event.wait(60)
        with cluster.kill_temporarily(0, 1):
            outage_event.set()
            has_returned = returned_event.wait(60)
        caller.join(60)
        cluster.wait_for_heal()
        assert has_returned and error_code.value == errno.EIO
        wait_until(lambda: (cluster.mounts[0] / "file").read_bytes() == b"new", "the page is saved")
