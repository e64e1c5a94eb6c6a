"""During an upgrade, `fsck` reports the usage of healthy servers as wrong, and advises their restart.

Needs root, and the executable of 0.3.0 in MENDFS_PREVIOUS.
--control punches no hole.
"""
import os
import subprocess

from operator_cluster import EXECUTABLE, IS_CONTROL, Cluster, log, run_script


def reproduce():
    with Cluster(executable=os.environ["MENDFS_PREVIOUS"]) as cluster:
        mount = cluster.mount()
        cluster.run("mkdir", "/show", check=True)
        cluster.run("project", "set", "/show", check=True)
        cluster.put("/show/cache", b"x" * (8 << 20))
        if not IS_CONTROL:
            command = ["fallocate", "--punch-hole", "--length", "6MiB", f"{mount}/show/cache"]
            subprocess.run(command, check=True, timeout=60)
        cluster.run("fsck", check=True)
        cluster.stop(0)
        cluster.executable = EXECUTABLE
        cluster.start(0)
        cluster.wait_until_healthy()
        result = cluster.run("fsck")
        log(result.text)
        return "fsck fails on a healthy cluster" if result.returncode else None


run_script(reproduce)
