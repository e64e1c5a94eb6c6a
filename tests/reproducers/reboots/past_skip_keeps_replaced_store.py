"""One skip of a peer makes a later replaced member claim for good that it has changes which its set lacks.

After a power cut, the operator ends the wait for server 2. It returns, nothing is lost, and the set heals.
Later server 0, which was never skipped, dies after a write that server 1 has missed. The spare replaces it,
and a client removes that file. When server 0 returns, it must become a spare. The control starts all three
servers after the power cut, and runs no command.
"""
import time

from reboot_cluster import IS_CONTROL, Cluster, log, run_script, wait_until


def reproduce():
    with Cluster(spare_count=1) as cluster:
        cluster.put("/frame", b"content")
        cluster.wait_for_heal()
        cluster.stop(3)
        cluster.kill(0, 1, 2)
        cluster.delete_volatile_watermarks(cluster.directory)
        cluster.start(0, 1, 3)
        if not IS_CONTROL:
            wait_until(lambda: "start server 2" in cluster.run("status").text, 60, "no server waits")
            cluster.run("server", "replace", "--index", 2, "--accept-data-loss", check=True)
        cluster.start(2)
        cluster.wait_until_healthy()
        cluster.wait_for_heal()
        log("healthy again:", cluster.run("fsck", check=True).text)

        cluster.kill(1)
        cluster.put("/temporary", b"content")
        cluster.kill(0)
        cluster.start(1)
        cluster.wait_until_voting(1, 2)
        cluster.run("server", "replace", "--index", 0, "--spare", 3, check=True)
        cluster.wait_for_heal()
        cluster.run("rm", "/temporary", check=True)
        time.sleep(60)  # The set drops the tombstones.
        cluster.start(0)
        if wait_until(lambda: cluster.get_states().get(0) == "spare", 40, interval=1):
            return None
        status = cluster.run("status")
        log(f"status exits with {status.returncode}:", status.text)
        return f"server 0 is {cluster.get_states().get(0)} 40 s after its return to a healed set"


run_script(reproduce)
