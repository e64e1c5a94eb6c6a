"""Holes that were punched before `project set` count as usage for ever, and give EDQUOT.

Needs root. --control creates the project first.
"""
import json
import os
import subprocess
import time

from operator_cluster import IS_CONTROL, Cluster, log, run_script

MIB = 1 << 20
EXTENT_COUNT = 100


def reproduce():
    with Cluster() as cluster:
        mount = cluster.mount()
        os.mkdir(f"{mount}/show")
        if IS_CONTROL:
            cluster.run("project", "set", "/show", check=True)
        with open(f"{mount}/show/cache", "wb", buffering=0) as file:
            for index in range(EXTENT_COUNT):
                os.pwrite(file.fileno(), b"x" * (MIB // 4), index * MIB)
        time.sleep(1)
        command = ["fallocate", "--punch-hole", "--length", f"{EXTENT_COUNT - 10}MiB", f"{mount}/show/cache"]
        subprocess.run(command, check=True, timeout=60)
        cluster.run("project", "set", "/show", "--max-bytes", "8MiB", check=True)
        time.sleep(10)
        used_bytes = json.loads(cluster.run("project", "usage", "/show", "--json").stdout)["used_bytes"]
        result = cluster.put("/show/frame", b"frame", check=False)
        log(f"used_bytes: {used_bytes}; put: {result.returncode} {result.text}")
        if used_bytes > 10 * MIB // 4:
            return f"used_bytes is {used_bytes} instead of {10 * MIB // 4}; put gives {result.returncode}"
        return None


run_script(reproduce)
