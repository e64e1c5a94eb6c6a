"""The running servers of other sets never find a set whose three members have new addresses.

Set 0 is restored from copies on new machines, with `server adopt`. With --replace, its machines are instead
replaced one at a time with `server replace --address`. `status` is healthy, but the trash never expires, and
a drain never moves a slot. --control keeps the addresses.
"""
import json
import sys

from operator_cluster import IS_CONTROL, Cluster, draw_host, log, run_script, wait_until


def choose_address(cluster, index):
    return f"{cluster.host if IS_CONTROL else draw_host()}:{7000 + index}"


def restore_set(cluster):
    cluster.stop(0, 1, 2)
    for index in range(3):
        cluster.edit_config(f"{cluster.host}:{7000 + index}", choose_address(cluster, index))
    for index in range(3):
        cluster.copy_directory(index, ".backup")
        cluster.restore_directory(index, ".backup")
        cluster.run_offline("server", "adopt", index=index, check=True)
    cluster.start(0, 1, 2)
    cluster.wait_for_heal()
    cluster.run("repair", check=True)


def replace_machines(cluster):
    for index in range(3):
        cluster.kill(index)
        cluster.wipe(index)
        cluster.run(
            "server", "replace", "--index", index, "--address", choose_address(cluster, index), check=True
        )
        cluster.start(index)
        cluster.wait_for_heal()


def get_trash_count(cluster):
    listing = json.loads(cluster.run("trash", "list", "/show", "--json", check=True).stdout)
    return len(listing["items"] if isinstance(listing, dict) else listing)


def reproduce():
    with Cluster(set_count=2) as cluster:
        (replace_machines if "--replace" in sys.argv else restore_set)(cluster)
        cluster.wait_until_healthy()
        cluster.run("mkdir", "/show", check=True)
        cluster.run("project", "set", "/show", "--trash-seconds", 2, check=True)
        cluster.run("rm", *cluster.put_files("show/frame", 8), check=True)
        symptoms = []
        if not wait_until(lambda: get_trash_count(cluster) == 0, 20):
            symptoms.append(f"{get_trash_count(cluster)} items outlast a trash of 2 s by 20 s")
        cluster.run("set", "drain", 1, check=True)
        if not wait_until(lambda: "8192 slots to move" not in cluster.run("rebalance", "status").text, 20):
            symptoms.append("the drain has moved no slot in 20 s")
        log(cluster.run("rebalance", "status").text)
        if symptoms:
            return f"{'; '.join(symptoms)}; `status` exits with {cluster.run('status').returncode}"


run_script(reproduce)
