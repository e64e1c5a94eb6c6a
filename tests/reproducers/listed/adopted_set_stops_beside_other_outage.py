"""After `server adopt` of one disk, ordinary restarts stop its set while another set has no quorum.

Server 0 is adopted, and the cluster is healthy again. Later set 1 loses two servers, and two servers of set 0
restart, the second after the first votes again. The control has no adoption.
"""
import time

from process_cluster import IS_CONTROL, Cluster, log, run_script, wait_until


def reproduce():
    with Cluster(set_count=2) as cluster:
        for path in (f"/frame{index}" for index in range(100)):
            cluster.put(path, b"frame")
            if all(part["set"] == 0 for part in cluster.locate(path).values() if isinstance(part, dict)):
                break
        cluster.stop(0)
        if not IS_CONTROL:
            log("adopt:", cluster.run_offline("server", "adopt", index=0, check=True).text)
        cluster.start(0)
        cluster.wait_for_heal()
        status = cluster.run("status")
        log(f"status exits with {status.returncode}:", status.text.split("Sets:")[0])
        cluster.kill(3, 4)
        time.sleep(5)
        for index in range(2):
            cluster.stop(index)
            cluster.start(index)
            wait_until(lambda: cluster.get_states()[index] == "voting", 60, f"server {index} does not vote")
            time.sleep(5)
        log("states of set 0:", cluster.get_states()[:3], cluster.read_log("server-1", 2))
        is_available = wait_until(lambda: cluster.get(path) == b"frame", 30)
        log(cluster.run("status").text.split("Sets:")[0])
        return (
            not is_available
            and f"set 0 has the states {cluster.get_states()[:3]}, and get gives {cluster.get(path)}"
        )


run_script(reproduce)
