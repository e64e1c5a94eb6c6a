"""An SMB client that connected before mendfs was unmounted lists and writes the gateway's own disk.

`root preexec` runs only when a client connects. Control: the client connects after the unmount.
"""
import os
import subprocess
import time

from gateway_cluster import (GATEWAY_MOUNT, IS_CONTROL, SAMBA_MOUNT_OPTIONS, SAMBA_PASSWORD, SAMBA_USER,
                             publish_file, run_script, start_cluster)

COVERED_DIRECTORY_MODE = 0o777  # With 0o755 only the listing is wrong.


def start_client():
    return subprocess.Popen(
        ["smbclient", "//127.0.0.1/frames", f"-U{SAMBA_USER}%{SAMBA_PASSWORD}"],
        text=True,
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
    )


def main():
    with start_cluster(set_count=1) as cluster:
        os.chmod(GATEWAY_MOUNT, COVERED_DIRECTORY_MODE)
        publish_file(f"{GATEWAY_MOUNT}/local-marker", b"local")
        os.chmod(cluster.mounts[0], 0o777)
        cluster.start_gateway_mount(SAMBA_MOUNT_OPTIONS)
        cluster.start_samba()
        if not IS_CONTROL:
            client = start_client()
            time.sleep(4)
        if subprocess.run(["umount", GATEWAY_MOUNT]).returncode != 0:
            client.kill()
            return False, "the connected client keeps the mount busy"
        cluster.gateway_mount_process.wait(60)
        if IS_CONTROL:
            client = start_client()
        output = client.communicate(f"ls\nput {os.path.abspath(__file__)} scene\n", timeout=60)[0]
        print(output)
        if not IS_CONTROL and "tree connect failed" in output:
            raise RuntimeError("the share has refused the client before the unmount")
        is_listed, is_written = "local-marker" in output, os.path.exists(f"{GATEWAY_MOUNT}/scene")
        return (
            is_listed or is_written,
            f"the gateway's own disk was listed: {is_listed}, and written: {is_written}",
        )


run_script(main)
