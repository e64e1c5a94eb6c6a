"""A write that only a skipped server has is destroyed, although no client has changed the file since.

Server 2 misses two overwrites of a file, and the disk of server 0 loses the second. The operator ends the
wait for server 1, and no client uses the file. When server 1 returns, the write must return with it, or,
with --replace, server 1 must keep its store. In the control, server 2 misses only the second overwrite.
"""
import subprocess
import sys
import time

from reboot_cluster import IS_CONTROL, Cluster, log, run_script, wait_until


def copy_in_place(source, destination):
    """Existing files keep their inodes, as in a rollback at block level."""
    subprocess.run(
        ["rsync", "-a", "--inplace", "--ignore-times", "--delete", f"{source}/", destination], check=True
    )


def overwrite_file(path, content):
    with open(path, "r+b", buffering=0) as file:
        file.write(content)


def reproduce():
    with Cluster(spare_count=1) as cluster:
        store, image = f"{cluster.get_directory(0)}/mendfs-store", f"{cluster.directory}/image"
        cluster.put("/frame", b"version 0")
        cluster.wait_for_heal()
        mount = cluster.mount(options="outage_timeout=60")
        if not IS_CONTROL:
            cluster.kill(2)
        overwrite_file(f"{mount}/frame", b"version 1")
        if IS_CONTROL:
            cluster.wait_for_heal()
            cluster.kill(2)
        cluster.kill(0)
        copy_in_place(store, image)
        cluster.start(0)
        overwrite_file(f"{mount}/frame", b"version 2")
        subprocess.run(["umount", mount], check=True, timeout=60)
        cluster.kill(0, 1)
        copy_in_place(image, store)
        cluster.delete_volatile_watermarks(cluster.get_directory(0))
        cluster.start(0, 2)
        wait_until(lambda: "start server 1" in cluster.run("status").text, 60, "no server waits")
        cluster.run("server", "replace", "--index", 1, "--accept-data-loss", check=True)
        time.sleep(5)
        is_replaced = "--replace" in sys.argv
        if is_replaced:
            cluster.run("server", "replace", "--index", 1, "--spare", 3, check=True)
            cluster.wait_for_heal()
        cluster.start(1)
        if is_replaced:
            wait_until(lambda: cluster.get_states().get(1) == "spare", 20, interval=1)
        else:
            cluster.wait_for_heal()
            time.sleep(2)
        state, content = cluster.get_states().get(1), cluster.get("/frame")
        log(cluster.run("status").text.split("Sets:")[0], cluster.read_log("server-1", 4))
        if content != b"version 2" and state != "retired":
            return f"server 1 is back as {state}, and the file has {content}"


run_script(reproduce)
