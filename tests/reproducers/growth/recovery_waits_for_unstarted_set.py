"""`server recover` of the set with slot 0, after `set add` of a set whose servers do not exist yet.

The recovered set serves no slot until the joining set answers, and `set drain` and `set remove --force`
cannot take that set out, because the layout register is on the recovered set. --control removes the joining
set before the loss.
"""
import os
import time

from local_cluster import IS_CONTROL, log_message, run_reproduction, start_cluster, wait_until


def remove_joining_set(cluster):
    drain_output = cluster.get_output("set", "drain", 2, timeout=40)
    cluster.wait_for_rebalance(15)
    log_message(
        "set drain 2:",
        drain_output,
        "\nset remove 2 --force:",
        cluster.get_output("set", "remove", 2, "--force", timeout=40),
    )


def reproduce():
    with start_cluster(set_count=2, mount_count=0) as cluster:
        cluster.run_mendfs("put", __file__, "/frame")
        host = cluster.get_json("status")["servers"][0]["address"].split(":")[0]
        cluster.run_mendfs("set", "add", *[f"{host}:{port}" for port in (21000, 21001, 21002)])
        if IS_CONTROL:
            remove_joining_set(cluster)
        time.sleep(2)
        cluster.control_server("kill", 0, 1, 2)
        cluster.control_server("wipe", 1, 2)
        cluster.control_server("start", 1, 2)
        arguments = ["server", "recover", "--index", 0, "--accept-data-loss"]
        result = cluster.run_mendfs(*arguments, check=False)
        if result.returncode != 0:
            log_message("server recover:", result.stderr)
            cluster.run_mendfs(
                *arguments, *[word for index in (6, 7, 8) for word in ("--destroyed-server", index)]
            )
        cluster.control_server("start", 0)

        def is_readable():
            return (
                cluster.run_mendfs("get", "/frame", f"{cluster.directory}/frame", check=False).returncode == 0
            )

        if wait_until(is_readable, 30):
            return False, "the recovered set serves its files"
        remove_joining_set(cluster)
        has_resumed = wait_until(is_readable, 30)
        log_message(cluster.get_output("ls", "/"), "\n" + cluster.get_output("status"))
        os.system(f"grep 'serves no slot' {cluster.directory}/logs/server-0.log | tail -n 2")
        return (
            not has_resumed,
            (
                "the files are readable after the recovery and the removal of the joining set:"
                f" {bool(has_resumed)}"
            ),
        )


run_reproduction(reproduce)
