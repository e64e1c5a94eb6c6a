"""After `server recover` and `repair`, a project reports a trash, but later removals fail or cannot be
restored.

The projects are created while the later survivor is down, so its set loses the name of the registry. The
roots on the other set keep their settings. --control creates the projects before the survivor stops.
"""
import json
import time

from operator_cluster import IS_CONTROL, Cluster, log, run_script, wait_until

PATHS = [f"/show{index}" for index in range(6)]


def create_projects(cluster):
    for path in PATHS:
        cluster.run("project", "set", path, "--trash-seconds", 604800, check=True)


def reproduce():
    with Cluster(set_count=2) as cluster:
        cluster.run("mkdir", *PATHS, check=True)
        if IS_CONTROL:
            create_projects(cluster)
        time.sleep(6)
        cluster.wait_for_heal()
        cluster.stop(3)
        if not IS_CONTROL:
            create_projects(cluster)
        cluster.kill(4, 5)
        for index in (4, 5):
            cluster.wipe(index)
        cluster.start(4, 5)
        wait_until(
            lambda: cluster.run_offline("server", "recover", "--accept-data-loss", index=3).returncode == 0,
            30,
            "server recover refuses",
        )
        cluster.start(3)
        cluster.wait_for_heal()
        log(cluster.run("repair", check=True).text)
        fsck = cluster.run("fsck")
        log(fsck.text)
        failed_paths = []
        for path in PATHS:
            usage = cluster.run("project", "usage", path, "--json")
            if usage.returncode or not json.loads(usage.stdout)["trash_seconds"]:
                continue
            cluster.put(f"{path}/frame", b"written after the repair")
            result = cluster.run("rm", f"{path}/frame")
            if result.returncode == 0:
                result = cluster.run("trash", "restore", f"{path}/frame")
            log(result.text)
            if result.returncode:
                failed_paths.append(path)
        if failed_paths and fsck.returncode == 0:
            return f"fsck finds nothing, and in {failed_paths} a new removal fails or cannot be restored"


run_script(reproduce)
