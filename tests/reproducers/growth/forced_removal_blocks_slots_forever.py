"""`set remove --force` of a drained set that fails before it has released its slots.

The destination's gates keep `keeps_orphans`, which only the removed set can clear. Removed files in those
slots are never deleted, and the slots can never move again. --control lets the set release its slots before
it stops.
"""
import os
import signal
import subprocess
import sys
import time

from local_cluster import IS_CONTROL, MIB, log_message, run_reproduction, start_cluster, wait_until

FILE_COUNT = 48
DRAIN_TIMEOUT = int(os.environ.get("DRAIN_TIMEOUT", 75))
HOLDER_PROGRAM = (
    "import sys; files = [open(path) for path in sys.argv[1:]]; print(flush=True); sys.stdin.read()"
)


def get_data_bytes(cluster):
    return sum(row["data_bytes"] for row in cluster.get_json("rebalance", "status")["sets"])


def reproduce():
    with start_cluster(set_count=2, mount_count=1) as cluster:
        paths = [f"{cluster.mounts[0]}/frame{index}" for index in range(FILE_COUNT)]
        for path in paths:
            with open(path, "wb") as file:
                file.write(os.urandom(MIB))
        # A program that has the files open delays the release until its mount reports them to the new set.
        holder = subprocess.Popen(
            [sys.executable, "-c", HOLDER_PROGRAM, *paths], stdin=subprocess.PIPE, stdout=subprocess.PIPE
        )
        holder.stdout.readline()
        mount_pid = cluster.get_pid("mount-0")
        if not IS_CONTROL:
            os.kill(mount_pid, signal.SIGSTOP)
        try:
            cluster.run_mendfs("set", "drain", 0)
            if not wait_until(lambda: cluster.get_set_progress(1)["slot_count"] == 16384, 90, interval=0.1):
                raise RuntimeError("set 1 has not received all slots")
            if IS_CONTROL and not cluster.wait_for_rebalance(60):
                raise RuntimeError("the drain has not finished")
            time.sleep(3)
            log_message("slots to release on set 0:", cluster.get_set_progress(0)["slots_to_release"])
            cluster.control_server("kill", 0, 1, 2)
        finally:
            os.kill(mount_pid, signal.SIGCONT)
        removal = cluster.run_mendfs("set", "remove", 0, "--force", check=False)
        log_message("set remove --force:", removal.stdout.strip(), removal.stderr.strip())
        if removal.returncode != 0:
            return False, "the removal was refused"
        if not cluster.wait_for_rebalance(DRAIN_TIMEOUT):
            return (
                DRAIN_TIMEOUT > 400,
                "rebalance wait has not returned, which is correct for up to 5.5 minutes",
            )
        log_message("rebalance wait has returned; health:", cluster.get_json("status")["health"])
        holder.communicate()
        for path in paths:
            os.unlink(path)
        is_freed = wait_until(lambda: get_data_bytes(cluster) < MIB, 45)
        log_message("data bytes after the removal of all files:", get_data_bytes(cluster))
        log_message("fsck:", cluster.get_output("fsck")[-200:])
        cluster.add_set()
        cluster.run_mendfs("set", "drain", 1)
        is_drained = cluster.wait_for_rebalance(DRAIN_TIMEOUT)
        log_message(cluster.get_output("rebalance", "status"))
        return (
            not (is_freed and is_drained),
            f"removed files were deleted: {bool(is_freed)}; the next drain finished: {is_drained}",
        )


run_reproduction(reproduce, timeout=2 * DRAIN_TIMEOUT + 140)
