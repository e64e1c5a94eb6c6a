"""A frame is lost for good although each of its bytes is intact on one of two disks.

Servers 0 and 1 each have one zeroed block of 4 KiB in the frame, 512 KiB apart, when the disk of server 2 is
replaced. The frame is one write of 1 MiB. The control damages only server 0. With --pieces the frame is
written in pieces of 16 KiB, and survives.
"""
import glob
import os
import random
import sys
import time

from process_cluster import (IS_CONTROL, Cluster, SetupError, log, read_file, run_script, wait_until,
                             write_file)

FRAME_BYTES = 1 << 20
PIECE_BYTES = 16 << 10 if "--pieces" in sys.argv else FRAME_BYTES


def zero_block(cluster, index, pattern):
    for path in glob.glob(f"{cluster.get_directory(index)}/mendfs-store/segments/*"):
        if (offset := read_file(path).find(pattern)) >= 0:
            with open(path, "r+b") as file:
                return os.pwrite(file.fileno(), bytes(4096), offset // 4096 * 4096)
    raise SetupError(f"server {index} does not have the frame")


def reproduce():
    with Cluster() as cluster:
        cluster.stop(0, 1, 2)
        cluster.edit_config(r"memory_bytes = \d+", f"memory_bytes = {1 << 20}")
        cluster.start(0, 1, 2)
        cluster.wait_until_healthy()
        mount, content = cluster.mount(), random.Random(0).randbytes(FRAME_BYTES)
        with open(f"{mount}/frame", "wb", buffering=0) as file:
            for offset in range(0, FRAME_BYTES, PIECE_BYTES):
                file.write(content[offset:offset + PIECE_BYTES])
        # Checkpoints follow, after which the log's parity no longer covers the frame.
        for index in range(1000):
            write_file(f"{mount}/later{index}", bytes(4096))
        cluster.wait_for_heal()
        cluster.unmount("mount")
        cluster.kill(2)
        cluster.wipe(2)
        cluster.stop(0, 1)
        for index, offset in ((0, 200 << 10), (1, 712 << 10))[: 1 if IS_CONTROL else 2]:
            zero_block(cluster, index, content[offset:offset + 64])
        cluster.start(0, 1, 2)
        wait_until(lambda: cluster.get_states() == ["voting"] * 3, 90, "not all servers vote")
        start_time, first_result = time.monotonic(), cluster.get("/frame")
        log("first read:", first_result == content or first_result)
        is_readable = wait_until(lambda: cluster.get("/frame") == content, 60)
        log(
            f"readable: {is_readable} after {time.monotonic() - start_time:.1f} s; fsck:",
            cluster.run("fsck").text[-400:],
        )
        return not is_readable and f"60 s later: {cluster.get('/frame')}"


run_script(reproduce)
