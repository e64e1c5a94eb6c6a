"""One of two hard links is removed. When its item in the trash expires, the live file gets a new change time,
and a running tar fails.

--control keeps the item for an hour.
"""
import os
import subprocess
import time

from local_cluster import IS_CONTROL, run_script, start_cluster, wait_until, write_file


def main():
    with start_cluster() as cluster:
        show = f"{cluster.mounts[0]}/show"
        os.mkdir(show)
        cluster.run_mendfs("project", "set", "/show", "--trash-seconds", 3600 if IS_CONTROL else 15)
        write_file(f"{show}/plate.exr", bytes(4 << 20))
        os.link(f"{show}/plate.exr", f"{show}/copy.exr")
        os.unlink(f"{show}/copy.exr")
        time.sleep(3)
        change_time = os.stat(f"{show}/plate.exr").st_ctime_ns
        # tar blocks on the pipe in the middle of the file, as it would on a slow tape.
        tar = subprocess.Popen(
            ["tar", "-C", show, "-cf", "-", "plate.exr"], stdout=subprocess.PIPE, stderr=subprocess.PIPE
        )
        tar.stdout.read(1 << 20)
        if not cluster.list_trash("/show"):
            raise RuntimeError("the item expired before tar started")
        if not wait_until(lambda: not cluster.list_trash("/show"), 30) and not IS_CONTROL:
            raise RuntimeError("the item did not expire")
        time.sleep(3)
        message = tar.communicate(timeout=60)[1].decode().strip()
        difference = (os.stat(f"{show}/plate.exr").st_ctime_ns - change_time) / 1e9
        return (
            difference != 0 or tar.returncode != 0,
            f"st_ctime advanced by {difference:.1f} s, and tar exited with {tar.returncode} {message}",
        )


run_script(main)
