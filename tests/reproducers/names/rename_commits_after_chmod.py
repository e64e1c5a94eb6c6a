"""A frozen mount replaces frames seconds after another mount has made their directories read-only.

Usage: rename_commits_after_chmod.py MENDFS [--control]
Needs root. With --control, the publishers are between two calls when their mount freezes.
"""
import multiprocessing
import os
import signal
import time

from local_cluster import IS_CONTROL, run_reproduction, start_cluster

DIRECTORY_COUNT = 48
USER_ID = 61001
FREEZE_SECONDS = 5


def publish_frames(directory, index, publish_counts, is_paused, is_idle):
    os.setgroups([])
    os.setgid(USER_ID)
    os.setuid(USER_ID)
    try:
        while True:
            while is_paused.value:
                is_idle[index] = 1
                time.sleep(0.01)
            with open(f"{directory}/scratch", "w") as frame:
                frame.write(f"version {publish_counts[index]}")
            os.rename(f"{directory}/scratch", f"{directory}/frame")
            publish_counts[index] += 1
    except PermissionError:
        pass


def read_directory(directory):
    with open(f"{directory}/frame") as frame:
        return sorted(os.listdir(directory)), frame.read()


def reproduce():
    with start_cluster() as cluster:
        publish_counts, is_idle = (multiprocessing.RawArray("i", DIRECTORY_COUNT) for _ in range(2))
        is_paused = multiprocessing.RawValue("i")
        directories = [f"{cluster.mounts[1]}/shot{index}" for index in range(DIRECTORY_COUNT)]
        publishers = []
        for index, directory in enumerate(directories):
            os.mkdir(directory)
            os.chown(directory, USER_ID, USER_ID)
            arguments = (f"{cluster.mounts[0]}/shot{index}", index, publish_counts, is_paused, is_idle)
            publishers.append(multiprocessing.Process(target=publish_frames, args=arguments, daemon=True))
            publishers[-1].start()
        while min(publish_counts) < 10:
            time.sleep(0.01)
        is_paused.value = IS_CONTROL
        while IS_CONTROL and not all(is_idle):
            time.sleep(0.01)
        os.kill(cluster.get_pid("mount-0"), signal.SIGSTOP)
        try:
            is_paused.value = False
            for directory in directories:
                os.chmod(directory, 0o555)
            time.sleep(FREEZE_SECONDS)
            earlier_states = [read_directory(directory) for directory in directories]
        finally:
            os.kill(cluster.get_pid("mount-0"), signal.SIGCONT)
        for publisher in publishers:
            publisher.join()
        if any(publisher.exitcode for publisher in publishers):
            raise RuntimeError("a publisher ended with an error other than EACCES")
        states = zip(earlier_states, map(read_directory, directories))
        changes = [(earlier, later) for earlier, later in states if earlier[0] != later[0]]
        replaced_count = sum(earlier[1] != later[1] for earlier, later in changes)
        return (
            bool(changes),
            (
                f"{len(changes)} of {DIRECTORY_COUNT} directories changed {FREEZE_SECONDS} s "
                f"after chmod 555, and {replaced_count} frames were replaced: {changes[:2]}"
            ),
        )


if __name__ == "__main__":
    run_reproduction(reproduce)
