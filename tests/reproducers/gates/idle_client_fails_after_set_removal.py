"""A running client that was idle during the replacement of its sets fails after `set remove`, although its
configuration file has been updated.

`put -` waits for its input while set 1 is added, and set 0 is drained, removed and stopped. An idle mount is
tested too. --control does not remove set 0.
"""
import subprocess
import time

from local_cluster import IS_CONTROL, log_message, run_reproduction, start_cluster


def reproduce():
    with start_cluster(1, 1) as cluster:
        upload = subprocess.Popen(
            [cluster.executable, "put", "--config", cluster.config, "-", "/frame"],
            stdin=subprocess.PIPE,
            stderr=subprocess.PIPE,
        )
        try:
            time.sleep(2)
            cluster.add_set()
            cluster.run_mendfs("set", "drain", 0)
            assert cluster.wait_for_rebalance(150), "the rebalance did not end"
            if not IS_CONTROL:
                cluster.run_mendfs("set", "remove", 0)
                time.sleep(20)
                for index in range(3):
                    cluster.run_mendfs("cluster", "kill", cluster.directory, index, check=False)
            errors = upload.communicate(b"frame", timeout=60)[1].decode().strip()
        finally:
            upload.kill()
        mount_status = subprocess.run(
            ["timeout", "-k", "5", "40", "mkdir", f"{cluster.mounts[0]}/directory"]
        ).returncode
        log_message(
            "log of server 0:", *open(f"{cluster.directory}/logs/server-0.log").read().splitlines()[-1:]
        )
        return (
            upload.returncode != 0 or mount_status != 0,
            f"`put` exited with {upload.returncode} ({errors!r}), and mkdir on the mount with {mount_status}",
        )


run_reproduction(reproduce)
