"""A store that this release has formatted, and the previous one has run, is still new after the upgrade.

MENDFS_PREVIOUS is the executable of the previous release. Server 0 is upgraded while server 2 is down.
In the control, the previous release formats the stores.
"""
import os

import reboot_cluster
from reboot_cluster import IS_CONTROL, Cluster, log, run_script, wait_until

CURRENT_EXECUTABLE = reboot_cluster.EXECUTABLE
PREVIOUS_EXECUTABLE = os.path.abspath(os.environ["MENDFS_PREVIOUS"])


class MixedCluster(Cluster):
    def run_offline(self, *arguments, **keywords):
        reboot_cluster.EXECUTABLE = PREVIOUS_EXECUTABLE if IS_CONTROL else CURRENT_EXECUTABLE
        result = super().run_offline(*arguments, **keywords)
        reboot_cluster.EXECUTABLE = PREVIOUS_EXECUTABLE
        return result


def reproduce():
    reboot_cluster.EXECUTABLE = PREVIOUS_EXECUTABLE
    with MixedCluster() as cluster:
        cluster.put("/first", b"content")
        cluster.wait_for_heal()
        cluster.kill(2)
        cluster.put("/second", b"content")
        cluster.stop(0)
        reboot_cluster.EXECUTABLE = CURRENT_EXECUTABLE
        cluster.start(0)
        if wait_until(lambda: cluster.get("/second") == b"content", 20):
            return None
        log(cluster.run("status").text.split("Notes:")[0])
        result = cluster.run("server", "replace", "--index", 2, "--accept-data-loss")
        return f"the set is down, and `server replace` exits with {result.returncode}: {result.text}"


run_script(reproduce)
