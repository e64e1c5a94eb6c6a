"""A removed file that a killed mount had open keeps its space for minutes. The control closes it first."""
import json
import os
import time

from process_cluster import IS_CONTROL, Cluster, run_script, wait_until

FILE_BYTES = 16 << 20


def get_data_bytes(cluster):
    servers = json.loads(cluster.run("status", "--json").stdout)["servers"]
    return max(server["data_bytes"] for server in servers)


def reproduce():
    with Cluster() as cluster:
        cluster.put("/frame", os.urandom(FILE_BYTES))
        wait_until(lambda: get_data_bytes(cluster) >= FILE_BYTES, 60, "status does not count the frame")
        descriptor = os.open(f"{cluster.mount()}/frame", os.O_RDONLY)
        cluster.run("rm", "/frame", check=True)
        time.sleep(5)
        if IS_CONTROL:
            os.close(descriptor)
            time.sleep(5)
        cluster.mounts["mount"].kill()
        if not wait_until(lambda: get_data_bytes(cluster) < FILE_BYTES, 60):
            return "the removed file has its space 60 s after the death of its mount"


run_script(reproduce)
