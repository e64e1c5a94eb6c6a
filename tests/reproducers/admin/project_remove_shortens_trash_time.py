"""`project remove` deletes the trash at once if its time was extended after the removals.

The time is raised from 15 s to a week, which applies to the items in the trash. --control keeps the project.
"""
import json
import time

from operator_cluster import IS_CONTROL, Cluster, SetupError, log, run_script

FIRST_TRASH_SECONDS = 15


def count_trash_items(cluster):
    return len(json.loads(cluster.run("trash", "list", "/show", "--json", check=True).stdout)["items"])


def reproduce():
    with Cluster() as cluster:
        cluster.run("mkdir", "/show", check=True)
        cluster.run("project", "set", "/show", "--trash-seconds", FIRST_TRASH_SECONDS, check=True)
        cluster.run("rm", *cluster.put_files("show/frame", 5), check=True)
        cluster.run("project", "set", "/show", "--trash-seconds", 604800, check=True)
        time.sleep(FIRST_TRASH_SECONDS + 5)
        if count_trash_items(cluster) != 5:
            raise SetupError("the items expired before the new time applied")
        if not IS_CONTROL:
            cluster.run("project", "remove", "/show", check=True)
        time.sleep(10)
        result = cluster.run("trash", "restore", "/show")
        log(result.text)
        if result.returncode:
            return "items with a week left in the trash were deleted by `project remove`"


run_script(reproduce)
