"""A file fills its project's quota, and then all but 4 KiB of it becomes a hole. The usage must fall, and a
new file must be writable within 4 s.

--control truncates the file to 4 KiB instead.
"""
import ctypes
import json
import os
import time

from local_cluster import IS_CONTROL, run_reproduction, start_cluster

FILE_BYTES = 64 << 20
FALLOC_FL_KEEP_SIZE, FALLOC_FL_PUNCH_HOLE = 1, 2


def reproduce():
    with start_cluster(1, 1) as cluster:
        descriptors = {}
        for method in ("punch", "truncate_and_extend"):
            os.mkdir(f"{cluster.mounts[0]}/{method}")
            cluster.run_mendfs(
                "project", "set", f"/{method}", "--max-bytes", FILE_BYTES, "--config", cluster.config
            )
            descriptor = descriptors[method] = os.open(
                f"{cluster.mounts[0]}/{method}/cache", os.O_CREAT | os.O_RDWR
            )
            for _ in range(FILE_BYTES >> 20):
                os.write(descriptor, b"x" * (1 << 20))
            if IS_CONTROL or method == "truncate_and_extend":
                os.ftruncate(descriptor, 4096)
                os.ftruncate(descriptor, 4096 if IS_CONTROL else FILE_BYTES)
            elif ctypes.CDLL(None).fallocate(
                descriptor,
                FALLOC_FL_KEEP_SIZE | FALLOC_FL_PUNCH_HOLE,
                ctypes.c_long(4096),
                ctypes.c_long(FILE_BYTES - 4096),
            ):
                raise RuntimeError("fallocate failed")
            os.close(descriptor)
        time.sleep(30)
        has_shown, summaries = False, []
        for method in descriptors:
            used_bytes = json.loads(
                cluster.run_mendfs(
                    "project", "usage", f"/{method}", "--json", "--config", cluster.config
                ).stdout
            )["used_bytes"]
            block_bytes, outcome = os.stat(f"{cluster.mounts[0]}/{method}/cache").st_blocks * 512, "succeeds"
            try:
                with open(f"{cluster.mounts[0]}/{method}/frame", "wb", buffering=0) as file:
                    file.write(b"x")
            except OSError as error:
                outcome = error.strerror
            has_shown |= used_bytes > 2 << 20 or outcome != "succeeds"
            summaries.append(
                f"{method}: after 30 s st_blocks shows {block_bytes} bytes, used_bytes is {used_bytes}, a"
                f" write of 1 byte: {outcome}"
            )
        return has_shown, "; ".join(summaries)


run_reproduction(reproduce)
