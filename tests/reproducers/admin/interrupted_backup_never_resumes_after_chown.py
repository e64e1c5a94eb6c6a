"""A `get -a` that stops after a directory has got a new owner leaves a list that every later run refuses.

Needs root. --control omits the change of the owner.
"""
import os
import subprocess
import time

from operator_cluster import EXECUTABLE, IS_CONTROL, Cluster, SetupError, log, run_script


def reproduce():
    with Cluster() as cluster:
        mount = cluster.mount()
        backup = f"{cluster.directory}/backup"
        os.makedirs(f"{mount}/show/shot")
        os.chown(f"{mount}/show/shot", 1001, 1001)
        for name in ("frame", "scratch"):
            cluster.put(f"/show/shot/{name}", name.encode())
        cluster.run("get", "-a", "/show", backup, check=True)
        os.unlink(f"{mount}/show/shot/scratch")
        cluster.run("get", "-a", "/show", backup, check=True)

        if not IS_CONTROL:
            os.chown(f"{mount}/show/shot", 1002, 1002)
        cluster.put("/show/shot/large", os.urandom(100 << 20))
        cluster.put("/show/shot/small", b"small")
        process = subprocess.Popen([EXECUTABLE, "get", "-a", "/show", backup, "--config", cluster.config])
        while not os.path.exists(f"{backup}/shot/small") and process.poll() is None:
            time.sleep(0.001)
        process.terminate()
        if process.wait(30) == 0:
            raise SetupError("get -a has finished before SIGTERM")

        results = [cluster.run("get", "-a", "/show", backup) for _ in range(2)]
        results.append(cluster.run("put", "-a", backup, "/restored"))
        for result in results:
            log(result.args[1], result.returncode, result.text)
        names = sorted(os.listdir(f"{mount}/restored/shot"))
        if any(result.returncode for result in results) or not {"frame", "large", "small"} <= set(names):
            return f"get, get and put exit with {[each.returncode for each in results]}; restored: {names}"
        return None


run_script(reproduce)
