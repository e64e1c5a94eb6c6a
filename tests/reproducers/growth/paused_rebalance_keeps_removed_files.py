"""`rebalance pause` also stops the deletion of removed files in the slots that have just moved.

No client has a file open. --control resumes the rebalance before the files are removed.
"""
import os
import time

from local_cluster import IS_CONTROL, log_message, run_reproduction, start_cluster, wait_until

DIRECTORY_COUNT = 200
FILE_BYTES = 256 << 10


def reproduce():
    with start_cluster(set_count=1, mount_count=1) as cluster:
        paths = [f"{cluster.mounts[0]}/shot{index}/frame" for index in range(DIRECTORY_COUNT)]
        for path in paths:
            os.mkdir(os.path.dirname(path))
            with open(path, "wb") as file:
                file.write(os.urandom(FILE_BYTES))
        time.sleep(3)
        cluster.add_set()
        if not wait_until(lambda: cluster.get_set_progress(1)["slot_count"] > 3000, 60, interval=0.02):
            raise RuntimeError("set 1 has received no slots")
        cluster.run_mendfs("rebalance", "pause")
        if IS_CONTROL:
            cluster.run_mendfs("rebalance", "resume")
            cluster.wait_for_rebalance(90)
        time.sleep(2)
        log_message(cluster.get_output("rebalance", "status"))
        for path in paths:
            os.unlink(path)
        time.sleep(45)
        result = cluster.run_mendfs("fsck", check=False)
        orphan_count = result.stdout.count("an inode without links")
        log_message(result.stdout[-300:], cluster.get_output("rebalance", "status"))
        return (
            result.returncode != 0,
            (
                f"45 s after the removal of all files, fsck exits with {result.returncode} and lists"
                f" {orphan_count} undeleted files"
            ),
        )


run_reproduction(reproduce)
