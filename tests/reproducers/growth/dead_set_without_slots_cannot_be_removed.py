"""An added set that has become active, but has received no slot, is switched off for good.

`set drain` needs its capacity and `set remove --force` needs the drain, so it can never leave the cluster.
--control drains the set before it is switched off.
"""
import subprocess

from local_cluster import IS_CONTROL, log_message, run_reproduction, start_cluster


def reproduce():
    with start_cluster(set_count=1, mount_count=1) as cluster:
        cluster.run_mendfs("rebalance", "pause")
        cluster.add_set()
        if IS_CONTROL:
            cluster.run_mendfs("set", "drain", 1)
        cluster.control_server("kill", 3, 4, 5)
        log_message("set 0 serves", cluster.get_set_progress(0)["slot_count"], "slots")
        log_message("set drain 1:", cluster.get_output("set", "drain", 1, timeout=60))
        log_message("rebalance resume:", cluster.get_output("rebalance", "resume", timeout=60))
        cluster.wait_for_rebalance(10)
        removal = cluster.run_mendfs("set", "remove", 1, "--force", check=False, timeout=60)
        log_message("set remove 1 --force:", removal.stdout, removal.stderr)
        df_result = subprocess.run(
            ["timeout", "-k", "1", "40", "df", cluster.mounts[0]], capture_output=True, text=True
        )
        log_message("df:", df_result.stderr, "health:", cluster.get_json("status")["health"])
        return (
            removal.returncode != 0,
            f"set remove --force exits with {removal.returncode}, and df with {df_result.returncode}",
        )


run_reproduction(reproduce)
