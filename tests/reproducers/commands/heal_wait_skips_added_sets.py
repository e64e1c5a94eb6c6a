"""`heal wait` ignores the added sets if no server answers in its first seconds, as after a power cut.

It has the file from before `set add`, which the manual allows. Two members of the added set stay down.
--control starts the command after the servers.
"""
import subprocess
import time

from operator_cluster import IS_CONTROL, Cluster, log, run_script, wait_until


def reproduce():
    with Cluster() as cluster:
        original_config = cluster.copy_config("original")
        cluster.run(
            "set", "add", *(f"{cluster.host}:{7003 + index}=rack{index}" for index in range(3)), check=True
        )
        for index in (3, 4, 5):
            cluster.run_offline("format", "server", index=index, check=True)
        cluster.start(3, 4, 5)
        wait_until(
            lambda: [each["state"] for each in cluster.get_status()["sets"]] == ["active"] * 2,
            60,
            "set 1 is not active",
        )
        cluster.wait_for_heal()
        cluster.stop(*range(6))
        if IS_CONTROL:
            cluster.start(0, 1, 2, 3)
            time.sleep(3)
        command = subprocess.Popen(
            [cluster.executable, "heal", "wait", "--timeout", "20", "--config", original_config],
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
            text=True,
        )
        try:
            if not IS_CONTROL:
                time.sleep(3)
                cluster.start(0, 1, 2, 3)
            output = command.communicate(timeout=60)[0].strip()
        finally:
            command.kill()
        log(cluster.get_members())
        if command.returncode == 0:
            return f"heal wait exits with 0 while set 1 has no quorum: {output}"


run_script(reproduce)
