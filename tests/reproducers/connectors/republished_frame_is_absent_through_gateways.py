"""Beside a publisher, Samba gives ENOENT for a frame that always exists, and Ganesha for its directory (J9).

Control: no publisher. With --local, the gateways export a local directory instead of mendfs.
"""
import collections
import multiprocessing
import os
import random
import sys
import time

from gateway_cluster import (EXAMPLE_DIRECTORY, GATEWAY_MOUNT, IS_CONTROL, NfsClient, connect_smb,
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
        if "--local" in sys.argv:
            farm_directory = f"{cluster.directory}/local"
            os.mkdir(farm_directory)
            run_command("mount", "--bind", farm_directory, GATEWAY_MOUNT)
        else:
            farm_directory = cluster.mounts[0]
            cluster.start_gateway_mount()
        os.mkdir(f"{farm_directory}/shot")
        paths = [f"{farm_directory}/shot/{index}.exr" for index in range(FRAME_COUNT)]
        for path in paths:
            publish_file(path, b"pixels")
        cluster.start_samba()
        smb_client = connect_smb()
        results = {
            "Samba reads": count_outcomes(
                paths[:1],
                lambda: smb_client.open("smb://127.0.0.1/frames/shot/0.exr").read() == b"pixels",
                30,
            )
        }
        if (EXAMPLE_DIRECTORY / "ganesha.conf").exists():
            cluster.start_ganesha()
            nfs_client = NfsClient()
            results["Ganesha listings"] = count_outcomes(
                paths,
                lambda: sum(name.endswith(".exr") for name in nfs_client.list_names("/shot")) == FRAME_COUNT,
                15,
            )
        return any(set(outcomes) != {"correct"} for outcomes in results.values()), str(results)


run_script(main)
