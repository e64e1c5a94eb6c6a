"""A frozen mount replaces frames seconds after `project set` has enabled a trash, which does not keep them.

Usage: frozen_rename_skips_new_trash.py MENDFS [--control]
With --control, the publishers are between two calls when their mount freezes.
"""
import json
import multiprocessing
import os
import signal
import time

from local_cluster import IS_CONTROL, run_reproduction, start_cluster

DIRECTORY_COUNT = 48
FREEZE_SECONDS = 4


def publish_frames(directory, index, publish_counts, is_paused, is_idle, is_last_publish):
    while not is_last_publish.value:
        with open(f"{directory}/scratch", "w") as frame:
            frame.write(f"version {publish_counts[index]}")
        while is_paused.value:
            is_idle[index] = 1
            time.sleep(0.01)
        os.rename(f"{directory}/scratch", f"{directory}/frame")
        publish_counts[index] += 1


def reproduce():
    with start_cluster() as cluster:
        publish_counts, is_idle = (multiprocessing.RawArray("i", DIRECTORY_COUNT) for _ in range(2))
        is_paused, is_last_publish = (multiprocessing.RawValue("i") for _ in range(2))
        names = [f"show/shot{index}" for index in range(DIRECTORY_COUNT)]
        publishers = []
        for index, name in enumerate(names):
            os.makedirs(f"{cluster.mounts[0]}/{name}")
            arguments = (
                f"{cluster.mounts[0]}/{name}",
                index,
                publish_counts,
                is_paused,
                is_idle,
                is_last_publish,
            )
            publishers.append(multiprocessing.Process(target=publish_frames, args=arguments, daemon=True))
            publishers[-1].start()
        while min(publish_counts) < 10:
            time.sleep(0.01)
        is_paused.value = IS_CONTROL
        while IS_CONTROL and not all(is_idle):
            time.sleep(0.01)
        os.kill(cluster.get_pid("mount-0"), signal.SIGSTOP)
        try:
            is_last_publish.value, is_paused.value = True, False
            cluster.run_command("project", "set", "/show", "--trash-seconds", 3600, "--trash-replaced")
            time.sleep(FREEZE_SECONDS)
            file_ids = {name: os.stat(f"{cluster.mounts[1]}/{name}/frame").st_ino for name in names}
        finally:
            os.kill(cluster.get_pid("mount-0"), signal.SIGCONT)
        for publisher in publishers:
            publisher.join()
        if any(publisher.exitcode for publisher in publishers):
            raise RuntimeError("a publisher failed")
        replaced = [
            name for name in names if os.stat(f"{cluster.mounts[1]}/{name}/frame").st_ino != file_ids[name]
        ]
        items = json.loads(cluster.run_command("trash", "list", "/show", "--json").stdout)["items"]
        kept_paths = {item["path"] for item in items}
        lost = [name for name in replaced if f"/{name}/frame" not in kept_paths]
        return (
            bool(lost),
            (
                f"{len(replaced)} frames were replaced over {FREEZE_SECONDS} s after "
                f"`project set`, and {len(lost)} of them are not in the trash"
            ),
        )


if __name__ == "__main__":
    run_reproduction(reproduce)
