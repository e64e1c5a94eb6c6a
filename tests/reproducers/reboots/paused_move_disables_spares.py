"""While a paused rebalance has a half-imported file, a new disk at the destination stops the spares of that
set.

Server 3 gets a new disk, and then counts as behind for the whole pause. Server 4 flaps for five times
replace_after_seconds, and is not replaced. The control keeps the disk of server 3.
"""
import json
import os
import time

from reboot_cluster import IS_CONTROL, MIB, Cluster, SetupError, log, run_script, wait_until

FILE_MIB, REPLACE_AFTER_SECONDS = 700, 15


def reproduce():
    with Cluster(set_count=2, spare_count=1, replace_after_seconds=REPLACE_AFTER_SECONDS) as cluster:
        mount = cluster.mount()
        for index in range(100):
            open(f"{mount}/file{index}", "wb").close()
            if (
                json.loads(cluster.run("locate", "--json", f"/file{index}", check=True).stdout)["data"]["set"]
                == 0
            ):
                break
        data = os.urandom(MIB)
        with open(f"{mount}/file{index}", "wb", buffering=0) as file:
            for _ in range(FILE_MIB):
                file.write(data)
        cluster.wait_for_heal()

        def get_imported_mib():
            return cluster.get_status()["servers"][3]["data_bytes"] // MIB

        cluster.run("set", "drain", 0, check=True)
        wait_until(lambda: get_imported_mib() > 60, 100, "the file's move does not start", interval=0.01)
        cluster.run("rebalance", "pause", check=True)
        time.sleep(5)
        if not 0 < get_imported_mib() < FILE_MIB:
            raise SetupError(f"the pause has left {get_imported_mib()} MiB at the destination")
        if not IS_CONTROL:
            cluster.shut_down_machine(3)
            cluster.replace_disk(3)
            cluster.start(3)
        cluster.wait_for_heal()
        time.sleep(REPLACE_AFTER_SECONDS)
        problems = cluster.get_status()["problems"]
        log(
            f"{get_imported_mib()} MiB are imported, `heal wait` has returned, and `status` has the problems"
            f" {problems}"
        )
        deadline = time.monotonic() + 5 * REPLACE_AFTER_SECONDS
        while time.monotonic() < deadline:
            cluster.kill(4)
            time.sleep(7)
            cluster.start(4)
            time.sleep(2.5)
            if cluster.get_status()["servers"][4]["index"] != 4:
                return f"the spare has taken over, but `status` said {problems}" if problems else None
        log(cluster.run("status").text)
        return f"the flapping server 4 is not replaced, and `status` said {problems}"


run_script(reproduce)
