"""After step 1 of docs/security.md#replace-a-key, a server that runs as the service's user cannot start.

The keys have the group and mode of docs/install.md#deploy. --control gives the new key the same. Needs root.
"""
import os
import subprocess

from operator_cluster import IS_CONTROL, Cluster, run_script, wait_until

SERVICE_USER_ID = 65534


def reproduce():
    with Cluster(user_id=SERVICE_USER_ID) as cluster:
        directory = os.path.dirname(cluster.config)
        subprocess.run(
            "umask 077; openssl rand -hex 32 > second-client.key", shell=True, cwd=directory, check=True
        )
        if IS_CONTROL:
            os.chown(f"{directory}/second-client.key", 0, SERVICE_USER_ID)
            os.chmod(f"{directory}/second-client.key", 0o640)
        cluster.edit_config("^", 'second_client_key_file = "second-client.key"\n')
        cluster.run("server", "check-stop", "--index", 0, check=True)
        cluster.stop(0)
        cluster.start(0)
        server = cluster.processes[0]
        wait_until(
            lambda: server.poll() is not None or (0, "voting") in cluster.get_members(),
            60,
            "server 0 neither votes nor exits",
        )
        if server.poll() is not None:
            return f"server 0 exits: {cluster.read_log(0, 1).strip()}"


run_script(reproduce)
