"""Interrupts `mendfs rm -r`, moves the remaining directories, removes them there, and restores the first
path.

--control lets the first removal finish.
"""

import os
import shutil
import signal
import time

from local_cluster import IS_CONTROL, run_script, start_cluster, wait_until

DIRECTORY_COUNT = 1000
ATTEMPT_COUNT = 5


def main():
    with start_cluster() as cluster:
        show = f"{cluster.mounts[0]}/show"
        os.mkdir(show)
        cluster.run_mendfs("project", "set", "/show", "--trash-seconds", 604800)
        for attempt in range(ATTEMPT_COUNT):
            source, destination = f"{show}/shots{attempt}", f"{show}/saved{attempt}"
            os.mkdir(destination)
            for index in range(DIRECTORY_COUNT):
                os.makedirs(f"{source}/{index}")
            process = cluster.start_mendfs("rm", "-r", f"/show/shots{attempt}")
            if not IS_CONTROL:
                wait_until(
                    lambda: not os.path.exists(source) or len(os.listdir(source)) < DIRECTORY_COUNT, 30, 0.01
                )
                process.send_signal(signal.SIGINT)
            process.communicate(timeout=100)
            time.sleep(2)
            for name in os.listdir(source) if os.path.exists(source) else []:
                os.rename(f"{source}/{name}", f"{destination}/{name}")
            shutil.rmtree(destination)
            result = cluster.run_mendfs("trash", "restore", f"/show/shots{attempt}", check=False)
            print(
                f"trash restore exits with {result.returncode}:",
                result.stdout.strip(),
                result.stderr.strip()[:300],
            )
            if result.returncode != 0:
                return True, f"trash restore has ended with status {result.returncode}"
        return False, f"{ATTEMPT_COUNT} restores have succeeded"


run_script(main)
