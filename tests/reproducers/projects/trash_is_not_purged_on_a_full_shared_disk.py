"""Another program's file takes 20% of one server's disk. Removed files then fill the set, and must be purged.

--control leaves that file out.
"""

import os

from local_cluster import IS_CONTROL, get_outcome, run_script, start_cluster, wait_until, write_file

DISK_BYTES = 512 << 20
FRAME = os.urandom(4 << 20)
WRITE_TIMEOUT = 60  # Three times the 20 s within which the space must return.


def main():
    with start_cluster(disk_bytes=DISK_BYTES) as cluster:
        mount = cluster.mounts[0]
        if not IS_CONTROL:
            write_file(f"{cluster.disks[2]}/other-program.dat", bytes(DISK_BYTES // 5))
        os.mkdir(f"{mount}/show")
        cluster.run_mendfs("project", "set", "/show", "--trash-seconds", 604800)
        for index in range(DISK_BYTES // len(FRAME)):
            path = f"{mount}/show/{index}.exr"
            if not wait_until(
                lambda: get_outcome(write_file, path, FRAME) is None, WRITE_TIMEOUT, interval=5
            ):
                usage, status = cluster.get_usage("/show"), os.statvfs(mount)
                return (
                    True,
                    (
                        f"after {WRITE_TIMEOUT} s a write still gives {get_outcome(write_file, path, FRAME)},"
                        f" with {100 * status.f_bavail / status.f_blocks:.1f}% free,"
                        f" used_bytes={usage['used_bytes']} and trash_bytes={usage['trash_bytes']}"
                    ),
                )
            # Keeps the latest frames, so that the set is not full when a frame is removed.
            if os.statvfs(mount).f_bavail * os.statvfs(mount).f_frsize > 3 * len(FRAME):
                os.unlink(path)
        return (
            False,
            f"{DISK_BYTES} bytes were written, and trash_bytes={cluster.get_usage('/show')['trash_bytes']}",
        )


run_script(main)
