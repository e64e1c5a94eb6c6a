"""A mount is killed with one file open, and a set is drained. Frames that are replaced afterwards must be
deleted, and `fsck` must find no problem.

--control stops the mount with SIGTERM instead.
"""
import json
import os
import signal
import time

from local_cluster import IS_CONTROL, run_reproduction, start_cluster

FRAME_COUNT = 100


def reproduce():
    with start_cluster(1, 2) as cluster:

        def run_command(*arguments, **keywords):
            return json.loads(
                cluster.run_mendfs(*arguments, "--json", "--config", cluster.config, **keywords).stdout
            )

        def publish_frame():
            with open(f"{cluster.mounts[0]}/frame.tmp", "wb") as file:
                file.write(bytes(1 << 20))
            os.rename(f"{cluster.mounts[0]}/frame.tmp", f"{cluster.mounts[0]}/frame")

        publish_frame()
        descriptor = os.open(f"{cluster.mounts[1]}/frame", os.O_RDONLY)
        if IS_CONTROL:
            os.close(descriptor)
        os.kill(cluster.get_pid("mount-1"), signal.SIGTERM if IS_CONTROL else signal.SIGKILL)
        cluster.run_mendfs("cluster", "add-set", cluster.directory)
        cluster.run_mendfs("set", "drain", 0, "--config", cluster.config)
        while run_command("rebalance", "status")["sets"][0]["slot_count"] != 0:
            time.sleep(1)
        for _ in range(FRAME_COUNT):
            publish_frame()
        time.sleep(45)
        status, report = run_command("status", check=False), run_command("fsck", check=False)
        stored_mib = max(server["data_bytes"] for server in status["servers"] if server["set"] == 1) >> 20
        descriptions = {problem["description"] for problem in report["problems"]}
        return (
            report["problem_count"] > 0,
            (
                f"45 s after {FRAME_COUNT} replacements of a frame of 1 MiB the set stores {stored_mib} MiB,"
                f" status is {status['health']}, and fsck reports {report['problem_count']} problems"
                f" {descriptions or ''}"
            ),
        )


run_reproduction(reproduce, 290)
