"""Known issues of mapped pages."""

import mmap
import multiprocessing
import os
import signal
import time
from contextlib import ExitStack

from corrupting_proxy import run_proxies
from kernel_support import start_mount
from known_issues import check_promise, expect_failure
from local_cluster import list_child_ids, run_until_exit
from posix_support import open_descriptor

FILE_BYTES = 16 * mmap.PAGESIZE


def map_privately(descriptor):
    return mmap.mmap(descriptor, FILE_BYTES, mmap.MAP_PRIVATE, mmap.PROT_READ)


@expect_failure("no process is left to drop the pages at the end of their lease")
def test_mapping_is_current_while_its_mount_and_notifier_are_stopped(cluster):
    path, other_path = (mount / "file" for mount in cluster.mounts)
    other_path.write_bytes(b"a" * FILE_BYTES)
    mount_id = cluster.get_process_id("mount", 0)
    with open_descriptor(path) as descriptor, map_privately(descriptor) as mapping:
        for _ in range(20):
            with ExitStack() as stack:
                old_byte = mapping[0]
                for process_id in (*list_child_ids(mount_id), mount_id):
                    stack.callback(os.kill, process_id, signal.SIGCONT)
                    os.kill(process_id, signal.SIGSTOP)
                with open_descriptor(other_path) as other:
                    os.pwrite(other, bytes([old_byte + 1]), 0)
                # A right answer would wait for the mount, so a child reads the page.
                (reader := multiprocessing.Process(target=lambda: os._exit(mapping[0]))).start()
                reader.join(2)
            reader.join()
            check_promise(reader.exitcode == old_byte + 1, f"the mapping shows the byte {reader.exitcode}")


@expect_failure("the lease of each read is recalled before its bytes arrive", is_race=True)
def test_page_fault_over_a_slow_link_ends_beside_overwrites(cluster):
    def delay_large_reply(data, is_request):
        time.sleep(1 if not is_request and len(data) > mmap.PAGESIZE else 0)
        return data

    def overwrite_file(stop_event):
        while not stop_event.is_set():
            os.pwrite(writer, os.urandom(FILE_BYTES), 0)

    def read_page():
        with open_descriptor(mount / "file") as descriptor, map_privately(descriptor) as mapping:
            assert len(mapping[:1]) == 1

    (cluster.mounts[0] / "file").write_bytes(bytes(FILE_BYTES))
    with run_proxies(cluster, [0, 1, 2], delay_large_reply) as config:
        with start_mount(cluster, "distant", [], config) as mount:
            with open_descriptor(cluster.mounts[0] / "file") as writer, run_until_exit([overwrite_file]):
                (reader := multiprocessing.Process(target=read_page)).start()
                reader.join(20)
                has_ended = not reader.is_alive()
            reader.join(120)
    assert reader.exitcode == 0
    check_promise(has_ended, "the page fault has not ended within 20 s")
