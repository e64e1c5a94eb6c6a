"""A program maps 1,600 files, as a renderer does with its libraries and textures, and reads them ten times a
second. Nothing writes, and no server fails. The mount drops their pages again and again, once two processors
that it shares with mendfs-notify also run two busy programs. --control maps 192 files.
"""
import os
import resource
import subprocess
import sys
import time

from local_cluster import IS_CONTROL, run_reproduction, start_cluster
from mapped_files import MappedFiles, get_notifier_pid

FILE_COUNT = 192 if IS_CONTROL else 1600
DURATION_SECONDS = 20


def count_major_faults():
    return resource.getrusage(resource.RUSAGE_SELF).ru_majflt


def find_bug():
    processors = sorted(os.sched_getaffinity(0))[-2:]
    with start_cluster(mount_count=2) as cluster, MappedFiles(*cluster.mounts, FILE_COUNT) as files:
        mount_pid = cluster.get_pid("mount-0")
        for pid in (mount_pid, get_notifier_pid(mount_pid)):
            os.sched_setaffinity(pid, processors)
        busy_programs = [subprocess.Popen([sys.executable, "-c", "while True: pass"]) for _ in processors]
        try:
            for program in busy_programs:
                os.sched_setaffinity(program.pid, processors)
            files.read_all_pages()
            first_fault_count = count_major_faults()
            pass_durations = []
            deadline = time.monotonic() + DURATION_SECONDS
            while (start_time := time.monotonic()) < deadline:
                files.read_all_pages()
                pass_durations.append(time.monotonic() - start_time)
                time.sleep(0.1)
            fault_count = count_major_faults() - first_fault_count
        finally:
            for program in busy_programs:
                program.kill()
                program.wait()
    summary = (
        f"{fault_count} pages of {FILE_COUNT} unchanged files were read again in {DURATION_SECONDS} s; "
        f"the slowest of {len(pass_durations)} passes took {max(pass_durations):.2f} s"
    )
    print(summary)
    return summary if fault_count > 2 * FILE_COUNT else None


run_reproduction(find_bug)
