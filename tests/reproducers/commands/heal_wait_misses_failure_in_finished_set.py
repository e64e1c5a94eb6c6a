"""`heal wait` reports that all servers vote although one has lost its disk while it waited for another set.

--control loses that disk before the command starts.
"""
import subprocess
import time

from operator_cluster import IS_CONTROL, Cluster, SetupError, log, run_script, wait_until


def lose_disk(cluster, index):
    cluster.kill(index)
    cluster.wipe(index)


def reproduce():
    with Cluster(set_count=2) as cluster:
        cluster.put_files("frame", 8)
        cluster.wait_for_heal()
        lose_disk(cluster, 4)
        if IS_CONTROL:
            lose_disk(cluster, 0)
        command = subprocess.Popen(
            [cluster.executable, "heal", "wait", "--timeout", "25", "--config", cluster.config],
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
            text=True,
        )
        try:
            time.sleep(5)
            if not IS_CONTROL:
                lose_disk(cluster, 0)
            wait_until(lambda: (0, "unreachable") in cluster.get_members(), 20, "server 0 still answers")
            if command.poll() is not None:
                raise SetupError("heal wait has ended before the rebuild")
            cluster.start(4)
            output = command.communicate(timeout=60)[0].strip()
        finally:
            command.kill()
        log(cluster.get_members())
        if command.returncode == 0:
            return f"heal wait exits with 0 while server 0 is dead: {output}"


run_script(reproduce)
