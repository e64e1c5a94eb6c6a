"""Eight `put` commands in turn send 40 MiB each into a project with a limit of 50 MiB, and finish together.

At most one writes within any 4 s, so the limit may be exceeded by one call of 4 MiB for each client.
--control runs the commands one after the other.
"""

import os
import subprocess
import time

from local_cluster import EXECUTABLE, IS_CONTROL, get_outcome, run_script, start_cluster

MEBIBYTE = 1 << 20
CLIENT_COUNT = 8
MAX_BYTES = 50 * MEBIBYTE


def main():
    with start_cluster() as cluster:
        os.mkdir(f"{cluster.mounts[0]}/show")
        cluster.run_mendfs("project", "set", "/show", "--max-bytes", MAX_BYTES)
        processes = []
        for index in range(CLIENT_COUNT):
            process = subprocess.Popen(
                [EXECUTABLE, "put", "-", f"/show/{index}.mov"],
                stdin=subprocess.PIPE,
                bufsize=0,
                stderr=subprocess.DEVNULL,
                **cluster.get_process_options(),
            )
            processes.append(process)
            for _ in range(40):
                get_outcome(process.stdin.write, bytes(MEBIBYTE))
            if IS_CONTROL:
                process.stdin.close()
                process.wait(60)
            time.sleep(5)  # More than the 4 s within which other clients must see these bytes.
        time.sleep(5)
        for process in processes:
            process.stdin.close()
        print("exit statuses:", [process.wait(60) for process in processes])
        time.sleep(5)
        used_bytes = cluster.get_usage("/show")["used_bytes"]
        allowed_bytes = MAX_BYTES + CLIENT_COUNT * 4 * MEBIBYTE
        return (
            used_bytes > allowed_bytes,
            (
                f"used {used_bytes // MEBIBYTE} MiB, with a limit of {MAX_BYTES // MEBIBYTE} MiB "
                f"and a promised maximum of {allowed_bytes // MEBIBYTE} MiB"
            ),
        )


run_script(main)
