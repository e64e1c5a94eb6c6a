"""A file with names in two projects stays in the one whose name was renamed and then removed.

Needs root. --control omits the rename.
"""
import json
import os
import time

from operator_cluster import IS_CONTROL, Cluster, log, run_script

FILE_BYTES = 1 << 20


def reproduce():
    with Cluster() as cluster:
        mount = cluster.mount()
        cluster.run("mkdir", "/first", "/second", check=True)
        cluster.put("/first/plate", b"x" * FILE_BYTES)
        os.link(f"{mount}/first/plate", f"{mount}/second/plate")
        for path in ("/first", "/second"):
            cluster.run("project", "set", path, "--max-bytes", FILE_BYTES, check=True)
        removed_path = f"{mount}/first/plate" if IS_CONTROL else f"{mount}/first/old"
        if not IS_CONTROL:
            os.rename(f"{mount}/first/plate", removed_path)
        time.sleep(2)
        os.unlink(removed_path)
        time.sleep(6)
        used_bytes = [
            json.loads(cluster.run("project", "usage", path, "--json").stdout)["used_bytes"]
            for path in ("/first", "/second")
        ]
        log("put:", cluster.put("/first/frame", b"frame", check=False).text)
        log("fsck:", cluster.run("fsck").text)
        if used_bytes != [0, FILE_BYTES]:
            return f"the empty project uses {used_bytes[0]} bytes, and that of the file {used_bytes[1]}"
        return None


run_script(reproduce)
