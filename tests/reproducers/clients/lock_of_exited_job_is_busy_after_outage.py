"""With outage_timeout, `flock -n` fails after the only holder has exited during an outage.

The second job starts after the first one has been waited for. --control leaves the outage out.
"""
import subprocess
import time

from local_cluster import IS_CONTROL, run_reproduction, start_cluster

ROUND_COUNT = 5


def find_bug():
    with start_cluster() as cluster:
        first, second = (cluster.add_mount(name, "outage_timeout=900") for name in ("first", "second"))
        for index in range(ROUND_COUNT):
            with open(f"{second}/{index}.lock", "w") as lock:
                holder = subprocess.Popen(
                    ["flock", f"{first}/{index}.lock", "sh", "-c", "echo; cat"],
                    stdin=subprocess.PIPE,
                    stdout=subprocess.PIPE,
                )
                holder.stdout.readline()
                if not IS_CONTROL:
                    cluster.control_servers("kill", 0, 1)
                holder.communicate(timeout=60)
                successor = subprocess.Popen(["flock", "--nonblock", "0"], stdin=lock)
                if not IS_CONTROL:
                    time.sleep(2)
                    cluster.control_servers("start", 0, 1)
                if successor.wait(60) == 1:
                    return f"flock --nonblock found the lock busy in round {index}, after its holder's exit"
    return None


run_reproduction(find_bug)
