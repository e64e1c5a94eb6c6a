"""A process appends to a large log that has been removed. Writes of other files on its mount get EDQUOT far
below the limit.

--control closes the log after its removal.
"""
import os
import threading
import time

from local_cluster import IS_CONTROL, get_errno_name, run_script, start_cluster, write_file

FRAME_COUNT = 80
FRAME_BYTES = 1_000_000


def append_lines(descriptor, stop_event):
    while not stop_event.wait(0.02):
        get_errno_name(os.write, descriptor, b"progress\n")  # The log's own result is not judged.


def main():
    with start_cluster() as cluster:
        show = f"{cluster.mounts[0]}/show"
        os.mkdir(show)
        cluster.run_mendfs("project", "set", "/show", "--max-bytes", "100MB")
        write_file(f"{show}/render.log", bytes(60_000_000))
        descriptor = os.open(f"{show}/render.log", os.O_WRONLY | os.O_APPEND)
        os.unlink(f"{show}/render.log")
        stop_event = threading.Event()
        logger = threading.Thread(target=append_lines, args=(descriptor, stop_event), daemon=True)
        if IS_CONTROL:
            os.close(descriptor)
        else:
            logger.start()
        time.sleep(6)
        refusal_count = 0
        for index in range(FRAME_COUNT):
            error_name = get_errno_name(write_file, f"{show}/{index}.exr", bytes(FRAME_BYTES))
            if error_name not in (None, "EDQUOT"):
                raise RuntimeError(f"frame {index} failed with {error_name}")
            refusal_count += error_name is not None
            time.sleep(0.2)
        time.sleep(5)
        usage, status = cluster.get_usage("/show"), os.statvfs(show)
        stop_event.set()
        # A release that counts the removed log may refuse the frames, if it shows that the limit is reached.
        has_bug = refusal_count > 0 and usage["used_bytes"] < 0.9 * usage["max_bytes"]
        return (
            has_bug,
            (
                f"{refusal_count} of {FRAME_COUNT} frames got EDQUOT; used_bytes is {usage['used_bytes']} of"
                f" {usage['max_bytes']}, and statvfs shows {status.f_bavail * status.f_frsize} free bytes"
            ),
        )


run_script(main)
