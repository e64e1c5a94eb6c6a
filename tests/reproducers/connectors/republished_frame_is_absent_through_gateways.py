"""Beside a publisher, Samba gives ENOENT for a frame that always exists.

Control: no publisher. With --local, Samba exports a local directory instead of mendfs.
"""
import collections
import multiprocessing
import os
import random
import sys
import time
from pathlib import Path

from gateway_cluster import (EXAMPLE_DIRECTORY, GATEWAY_MOUNT, IS_CONTROL, SAMBA_MOUNT_OPTIONS, connect_smb,
                             publish_file, run_command, run_script, start_cluster)

FRAME_COUNT = 200


def republish_frames(paths):
    while not IS_CONTROL:
        publish_file(random.choice(paths), b"pixels")


def count_outcomes(paths, is_correct, duration_seconds):
    publisher = multiprocessing.Process(target=republish_frames, args=(paths,))
    publisher.start()
    outcomes = collections.Counter()
    deadline = time.monotonic() + duration_seconds
    while time.monotonic() < deadline:
        try:
            outcomes["correct" if is_correct() else "wrong"] += 1
        except Exception as error:
            outcomes[os.strerror(error.args[0])] += 1
    publisher.kill()
    publisher.join()
    return dict(outcomes)


def main():
    with start_cluster() as cluster:
        os.umask(0)
        config = EXAMPLE_DIRECTORY / "smb.conf"
        if "--local" in sys.argv:
            text = config.read_text().replace("root preexec close = yes", "root preexec =")
            (config := Path(cluster.directory, "smb.conf")).write_text(text)
            farm_directory = f"{cluster.directory}/local"
            os.mkdir(farm_directory)
            run_command("mount", "--bind", farm_directory, GATEWAY_MOUNT)
        else:
            farm_directory = cluster.mounts[0]
            cluster.start_gateway_mount(SAMBA_MOUNT_OPTIONS)
        os.mkdir(f"{farm_directory}/shot")
        paths = [f"{farm_directory}/shot/{index}.exr" for index in range(FRAME_COUNT)]
        for path in paths:
            publish_file(path, b"pixels")
        cluster.start_samba(config)
        smb_client = connect_smb()
        outcomes = count_outcomes(
            paths[:1], lambda: smb_client.open("smb://127.0.0.1/frames/shot/0.exr").read() == b"pixels", 30
        )
        if "correct" not in outcomes:
            raise RuntimeError(f"no read has succeeded: {outcomes}")
        return set(outcomes) != {"correct"}, f"reads: {outcomes}"


run_script(main)
