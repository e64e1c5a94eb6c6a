"""`format server` on the two replacement disks of a set gives a second, empty set that serves clients.

The survivor is stopped, as step 1 of "A set has lost two disks" demands. The control starts the replacements
on empty directories.
"""
import time

from process_cluster import IS_CONTROL, Cluster, log, run_script, wait_until

FILE_COUNT = 10


def reproduce():
    with Cluster() as cluster:
        paths = [f"/frame{index}" for index in range(FILE_COUNT)]
        for path in paths:
            cluster.put(path, b"acknowledged")
        cluster.wait_for_heal()
        cluster.kill(1, 2)
        cluster.stop(0)
        for index in (1, 2):
            cluster.wipe(index)
            if not IS_CONTROL:
                result = cluster.run_offline("format", "server", index=index)
                log(f"format server {index}: exit status {result.returncode}", result.text)
        cluster.start(1, 2)
        wait_until(lambda: cluster.get_states()[1:] == ["voting"] * 2, 20)
        log("states:", cluster.get_states())
        first_result = cluster.get(paths[0])
        log("get:", first_result)
        is_write_acknowledged = cluster.put("/new", b"new", check=False).returncode == 0
        log("put is acknowledged:", is_write_acknowledged)
        if "No such file" not in str(first_result) and not is_write_acknowledged:
            return None
        result = cluster.run_offline("server", "recover", index=0)
        log(f"server recover: exit status {result.returncode}:", result.text)
        cluster.start(0)
        time.sleep(20)
        log("with the survivor:", cluster.get_states(), cluster.get("/new"))
        return (
            f"an acknowledged file gives {first_result!r}, and put is acknowledged: {is_write_acknowledged}"
        )


run_script(reproduce)
