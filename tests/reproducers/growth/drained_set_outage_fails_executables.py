"""A drained set that serves no slot is switched off before it has released them.

Programs in the unreleased slots can then be neither executed nor opened for writing, although their set is
healthy. A killed mount with an open file delays the release by 5.5 minutes. --control stops that mount
cleanly.
"""
import os
import shutil
import signal
import subprocess
import sys
import time

from local_cluster import IS_CONTROL, log_message, run_reproduction, start_cluster, wait_until

HOLDER_PROGRAM = "import sys; file = open(sys.argv[1]); print(flush=True); sys.stdin.read()"


def reproduce():
    with start_cluster(set_count=2, mount_count=2) as cluster:
        path = cluster.create_file_on_set(0, "/renderer")
        shutil.copy("/bin/true", cluster.mounts[0] + path)
        holder = subprocess.Popen(
            [sys.executable, "-c", HOLDER_PROGRAM, cluster.mounts[1] + path],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        holder.stdout.readline()
        time.sleep(2)
        if not IS_CONTROL:
            os.kill(cluster.get_pid("mount-1"), signal.SIGKILL)
        holder.communicate()
        cluster.run_mendfs("set", "drain", 0)
        if not wait_until(lambda: cluster.get_set_progress(0)["slot_count"] == 0, 90):
            raise RuntimeError("set 0 still has slots")
        cluster.wait_for_rebalance(20)
        log_message(cluster.get_output("rebalance", "status"))
        cluster.control_server("kill", 0, 1)
        results = [
            subprocess.run(
                ["timeout", "-k", "1", "40", "sh", "-c", command, cluster.mounts[0] + path],
                capture_output=True,
                text=True,
            )
            for command in ('cmp "$0" /bin/true', '"$0"', ': >> "$0"')
        ]
        log_message([result.stderr for result in results])
        codes = [result.returncode for result in results]
        return any(codes), f"exit codes of a read, an execution and an open for writing: {codes}"


run_reproduction(reproduce)
