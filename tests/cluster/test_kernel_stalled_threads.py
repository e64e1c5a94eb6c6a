"""The kernel starts the timeout of a reply only when the calling thread runs again."""

import multiprocessing
import os
import signal
import time

import pytest

from known_issues import check_promise, expect_failure
from local_cluster import get_error_code

STALL_SECONDS = 0.7


@pytest.mark.exclusive
@pytest.mark.parametrize("cluster", ["rw", pytest.param("cached_paths", marks=expect_failure(
    "the timeout of a cached name is relative, and starts in the caller", is_race=True))], indirect=True)
def test_old_name_is_gone_after_a_thread_has_stalled_in_its_lookup(cluster):
    def occupy_processor():
        os.sched_setaffinity(0, [processor])
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
        spinning_event.set()
        deadline = time.monotonic() + STALL_SECONDS
        while time.monotonic() < deadline:
            pass

    def look_up_repeatedly():
        os.sched_setaffinity(0, [processor])
        # The result of the call that has stalled may be old, but not that of a call after the rename.
        while True:
            is_renamed = renamed_flag.value
            code = get_error_code(lambda: os.close(os.open(mount / "old", os.O_PATH)))
            if is_renamed:
                os._exit(code)

    mount, other = cluster.mounts
    mount_id = cluster.get_process_id("mount", 0)
    *other_processors, processor = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(mount_id, other_processors or [processor])
    spinning_event, renamed_flag = multiprocessing.Event(), multiprocessing.RawValue("b")
    caller = multiprocessing.Process(target=look_up_repeatedly)
    spinner = multiprocessing.Process(target=occupy_processor)
    (other / "old").mkdir()
    caller.start()
    time.sleep(2)  # The name and the root get leases.
    os.kill(mount_id, signal.SIGSTOP)
    time.sleep(0.06)  # The cached name times out, and the caller sends a lookup.
    spinner.start()
    spinning_event.wait(60)
    os.kill(mount_id, signal.SIGCONT)
    time.sleep(0.02)
    (other / "old").rename(other / "new")
    renamed_flag.value = 1
    for process in (spinner, caller):
        process.join(60)
    check_promise(caller.exitcode != 0, "a call after the rename has found the old name")
