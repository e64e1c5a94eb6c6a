"""`server replace` waits, without a timeout or a message, until the slow member that it should remove has
caught up.

The disk of server 0 writes at most 2.5 MB/s, and the clients 3.9 MB/s. `status` also calls both healthy peers
"catching up". In the control, the disk is healthy.
"""
import subprocess
import time

from faulty_disk import FaultyDiskCluster
from reboot_cluster import IS_CONTROL, log, run_script

COMMAND_SECONDS = 120


def reproduce():
    with FaultyDiskCluster(faulty_index=0, spare_count=1) as cluster:
        cluster.start_command(
            "bench", "publish", "--rate", 60, "--size", "64K", "--duration", 185, "--threads", 1
        )
        time.sleep(3)
        cluster.set_faults(write_microseconds_per_kib=0 if IS_CONTROL else 400)
        time.sleep(50)
        cluster.wait_until_voting(0)  # The command skips its check while a write is pending for over 2 s.
        log(*cluster.get_status()["problems"], sep="\n")
        log("check-stop:", cluster.run("server", "check-stop", "--index", 0).text)
        messages, deadline = [], time.monotonic() + COMMAND_SECONDS
        while time.monotonic() < deadline:
            try:
                messages.append(
                    cluster.run("server", "replace", "--index", 0, timeout=deadline - time.monotonic()).text
                )
            except subprocess.TimeoutExpired:
                messages.append("no output yet")
            log("server replace:", messages[-1])
            if cluster.get_status()["servers"][0]["index"] != 0:
                return None
            time.sleep(2)
        return f"server 0 is still a member after {COMMAND_SECONDS} s of `server replace`: {messages}"


run_script(reproduce)
