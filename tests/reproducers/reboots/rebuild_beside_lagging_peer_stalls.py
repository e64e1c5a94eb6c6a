"""Under overload, a new disk does not vote for minutes if a peer has just returned from a reboot.

Server 2 is down for 30 s, and the disk of server 1 is replaced when it votes again. The control omits that
reboot.
"""
import time

from reboot_cluster import IS_CONTROL, Cluster, log, run_script, wait_until

WAIT_SECONDS = 200


def reproduce():
    with Cluster(capacity_bytes=3 << 30) as cluster:
        cluster.start_command(
            "bench",
            "publish",
            "--unlink",
            "--clients",
            4000,
            "--size",
            100,
            "--duration",
            280,
            "--threads",
            2,
        )
        time.sleep(5)
        if not IS_CONTROL:
            cluster.shut_down_machine(2)
        time.sleep(30)
        if not IS_CONTROL:
            cluster.start(2)
            cluster.wait_until_voting(2)
        cluster.kill(1)
        cluster.replace_disk(1)
        cluster.start(1)
        start_time = time.monotonic()

        def is_voting():
            servers = cluster.get_status()["servers"]
            log(
                "state, records and pending records:",
                [(each["state"], each.get("record_count"), each.get("pending_records")) for each in servers],
            )
            return servers[1]["state"] == "voting"

        if not wait_until(is_voting, WAIT_SECONDS, interval=10):
            return f"server 1 does not vote {WAIT_SECONDS} s after its start"
        log(f"server 1 votes after {time.monotonic() - start_time:.0f} s")


run_script(reproduce)
