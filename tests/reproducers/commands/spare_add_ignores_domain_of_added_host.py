"""`spare add` with a file from before `set add` gives a host a second failure domain.

The spare then joins the set of the other server on its machine. `status` is healthy, and the loss of that one
machine stops the set. --control uses the file that `set add` has written.
"""
from operator_cluster import IS_CONTROL, Cluster, draw_host, log, run_script, wait_until


def reproduce():
    with Cluster() as cluster:
        original_config = cluster.copy_config("original")
        hosts = [draw_host() for _ in range(3)]
        cluster.run(
            "set", "add", *(f"{host}:7000=rack{index}" for index, host in enumerate(hosts)), check=True
        )
        for index in (3, 4, 5):
            cluster.run_offline("format", "server", index=index, check=True)
        cluster.start(3, 4, 5)
        cluster.wait_for_heal()
        config = cluster.config if IS_CONTROL else original_config
        log(cluster.run("spare", "add", f"{hosts[0]}:7001", config=config, check=True).text.splitlines()[1])
        cluster.start(6, config=config)
        wait_until(lambda: cluster.get_status()["free_spare_count"] == 1, 30, "the spare is not free")
        result = cluster.run("server", "replace", "--index", 4)
        log(result.text)
        if result.returncode:
            return None
        cluster.wait_for_heal()
        status = cluster.get_status()
        addresses = [server["address"] for server in status["servers"] if server["set"] == 1]
        if sum(address.startswith(f"{hosts[0]}:") for address in addresses) > 1:
            return f"set 1 is on {addresses}; status is {status['health']}, with the notes {status['notes']}"


run_script(reproduce)
