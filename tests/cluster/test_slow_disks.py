"""Repair from disks that seek, where a queue of reads takes longer than any timeout of a request."""

import os

from local_cluster import MENDFS_BINARY

SEEK_PREFIX = ["env", f"LD_PRELOAD={MENDFS_BINARY.with_name('libseek_latency.so')}"]


def test_rebuild_from_disks_that_seek_completes(start_cluster):
    file_count, write_count, content = 32, 96, os.urandom(16384)
    cluster = start_cluster(mount_count=1)
    files = [open(cluster.mounts[0] / str(index), "wb", buffering=0) for index in range(file_count)]
    # The blobs of a file are far apart in the log, so that each is a seek.
    for _ in range(write_count):
        for file in files:
            file.write(content)
    for file in files:
        file.close()
    cluster.wait_for_heal()
    cluster.control_server("kill", 0, 1, 2)
    cluster.control_server("start", 0, 1, command_prefix=SEEK_PREFIX)
    cluster.control_server("wipe", 2)
    cluster.control_server("start", 2)

    cluster.wait_for_heal(timeout_seconds=60)
    cluster.control_server("kill", 0, 1)
