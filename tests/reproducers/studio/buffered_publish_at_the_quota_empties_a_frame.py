"""With buffered_writes, in a project that has been at its limit for 5 s, every write of a new frame succeeds,
and so does its rename over the good frame. The result is empty. Only close reports EDQUOT, which oiiotool
ignores.

The default writer makes oiiotool's calls; --oiiotool runs the program. --control mounts without
buffered_writes.
"""
import os
import subprocess
import sys
import time

from local_cluster import IS_CONTROL, get_errno_name, read_file, run_script, start_cluster, write_file

OLD_FRAME = b"good frame" * 1000


def publish_frame(path):
    descriptor = os.open(f"{path}.temp", os.O_CREAT | os.O_WRONLY | os.O_TRUNC)
    try:
        for _ in range(8):
            os.write(descriptor, bytes(4096))
    finally:
        print("close:", get_errno_name(os.close, descriptor))
    os.rename(f"{path}.temp", path)


def main():
    with start_cluster(mount_options=None if IS_CONTROL else "buffered_writes") as cluster:
        show = f"{cluster.mounts[0]}/show"
        os.mkdir(show)
        cluster.run_mendfs("project", "set", "/show", "--max-bytes", "3MB")
        write_file(path := f"{show}/0001.exr", OLD_FRAME)
        if get_errno_name(write_file, f"{show}/filler", bytes(8 << 20)) != "EDQUOT":
            raise RuntimeError("the filler did not reach the quota")
        time.sleep(5)
        if "--oiiotool" in sys.argv:
            error = subprocess.run(
                ["oiiotool", "--pattern", "noise", "64x64", "3", "-o", path], capture_output=True, timeout=60
            ).returncode
        else:
            error = get_errno_name(publish_frame, path)
        content = read_file(path)
        return (
            content != OLD_FRAME and len(content) < 8 * 4096,
            (
                f"the publish ended with {error or 'success'}, and the frame has {len(content)} bytes; it had"
                f" {len(OLD_FRAME)}"
            ),
        )


run_script(main)
