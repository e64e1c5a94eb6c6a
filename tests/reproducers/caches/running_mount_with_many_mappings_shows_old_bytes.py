"""Without any fault, a mapping shows old bytes after another mount's acknowledged write, if its mount has
thousands of mapped files and little processor time. The mount and mendfs-notify share one processor, as on a
node whose other processors render. --control maps 192 files.
"""
import contextlib
import os
import threading
import time

from local_cluster import IS_CONTROL, run_reproduction, start_cluster
from mapped_files import MappedFiles, describe_stale_reads, get_notifier_pid, set_notifier_priority

FILE_COUNT = 192 if IS_CONTROL else int(os.environ.get("FILE_COUNT", 16000))
WRITER_COUNT = 150
WRITE_INTERVAL_SECONDS = 0.02
MAX_ROUND_COUNT = 6
TIMEOUT_SECONDS = 150


def set_processors(mount_pid, processors):
    for pid in (mount_pid, get_notifier_pid(mount_pid)):
        for thread_id in os.listdir(f"/proc/{pid}/task"):
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread_id), processors)


def find_bug():
    deadline = time.monotonic() + TIMEOUT_SECONDS
    all_processors = os.sched_getaffinity(0)
    with start_cluster(mount_count=2) as cluster, MappedFiles(*cluster.mounts, FILE_COUNT) as files:
        mount_pid = cluster.get_pid("mount-0")
        for round_index in range(MAX_ROUND_COUNT):
            set_processors(mount_pid, all_processors)
            set_notifier_priority(mount_pid, is_raised=True)
            files.fill_cache()
            set_notifier_priority(mount_pid, is_raised=False)
            set_processors(mount_pid, {max(all_processors)})
            stale_durations = []
            cached_indexes = files.list_cached_files()
            writers = [
                threading.Thread(target=files.write_and_check, args=(index, stale_durations))
                for index in cached_indexes[-WRITER_COUNT:]
            ]
            for writer in writers:
                writer.start()
                time.sleep(WRITE_INTERVAL_SECONDS)
            for writer in writers:
                writer.join()
            print(
                (
                    f"round {round_index}: {len(cached_indexes)} cached pages before the writes, "
                    f"{len(files.list_cached_files())} after them, {len(stale_durations)} old reads"
                ),
                flush=True,
            )
            if stale_durations:
                set_processors(mount_pid, all_processors)
                return describe_stale_reads(stale_durations, len(writers))
            if time.monotonic() > deadline:
                break
    return None


run_reproduction(find_bug)
