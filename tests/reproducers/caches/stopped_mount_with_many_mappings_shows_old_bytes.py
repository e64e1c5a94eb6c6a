"""A mapping shows old bytes after another mount's acknowledged write, if its mount has thousands of mapped
files and is stopped for over a second. Each file has one clean page, and mendfs-notify runs. --control maps
192 files.
"""
import os
import signal
import threading
import time

from local_cluster import IS_CONTROL, run_reproduction, start_cluster
from mapped_files import MappedFiles, describe_stale_reads, set_notifier_priority

FILE_COUNT = 192 if IS_CONTROL else int(os.environ.get("FILE_COUNT", 16000))
WRITER_COUNT = 32
MAX_ROUND_COUNT = 6
TIMEOUT_SECONDS = 150
PAUSE_SECONDS = 2.5


def find_bug():
    deadline = time.monotonic() + TIMEOUT_SECONDS
    with start_cluster(mount_count=2) as cluster, MappedFiles(*cluster.mounts, FILE_COUNT) as files:
        mount_pid = cluster.get_pid("mount-0")
        set_notifier_priority(mount_pid, is_raised=True)
        for round_index in range(MAX_ROUND_COUNT):
            files.fill_cache()
            stale_durations = []
            os.kill(mount_pid, signal.SIGSTOP)
            try:
                cached_indexes = files.list_cached_files()
                writers = [
                    threading.Thread(target=files.write_and_check, args=(index, stale_durations))
                    for index in cached_indexes[-WRITER_COUNT:]
                ]
                for writer in writers:
                    writer.start()
                time.sleep(PAUSE_SECONDS)
            finally:
                os.kill(mount_pid, signal.SIGCONT)
            for writer in writers:
                writer.join()
            print(
                f"round {round_index}: {len(cached_indexes)} cached pages, {len(stale_durations)} old reads",
                flush=True,
            )
            if stale_durations:
                return describe_stale_reads(stale_durations, len(writers))
            if time.monotonic() > deadline:
                break
    return None


run_reproduction(find_bug)
