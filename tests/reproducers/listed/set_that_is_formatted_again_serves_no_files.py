"""After `format server` on three new disks of a lost set, that set is healthy without its files.

The control starts the servers on empty directories, and the set then refuses all calls.
"""
from process_cluster import IS_CONTROL, Cluster, run_script, wait_until


def reproduce():
    with Cluster(set_count=2) as cluster:
        paths = [f"/frame{index}" for index in range(10)]
        for path in paths:
            cluster.put(path, b"acknowledged")
        cluster.kill(3, 4, 5)
        for index in (3, 4, 5):
            cluster.wipe(index)
            if not IS_CONTROL:
                cluster.run_offline("format", "server", index=index)
        cluster.start(3, 4, 5)
        if wait_until(lambda: cluster.run("status").returncode == 0, 30):
            return f"status is healthy, and the files give {[cluster.get(path) for path in paths]}"


run_script(reproduce)
