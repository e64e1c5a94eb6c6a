"""`server replace --index N` and `server adopt` give up acknowledged writes without --accept-data-loss.

Only servers 0 and 1 have a write. Server 1 is down, and the disk of server 0 has returned to an earlier
state. The set rightly refuses calls until the operator runs the command. `replace` runs twice, as a retrying
script would, and the second run hands the holder's membership to a spare. The control runs no command.
"""
import subprocess
import time

from process_cluster import IS_CONTROL, Cluster, log, run_script, wait_until


def copy_in_place(source, destination):
    """Existing files keep their inodes, as in a rollback at block level."""
    subprocess.run(
        ["rsync", "-a", "--inplace", "--ignore-times", "--delete", f"{source}/", destination], check=True
    )


def run_variant(command):
    with Cluster(spare_count=1) as cluster:
        store, image = f"{cluster.get_directory(0)}/mendfs-store", f"{cluster.directory}/image"
        cluster.put("/frame", b"old")
        cluster.wait_for_heal()
        cluster.kill(2, 0)
        copy_in_place(store, image)
        cluster.start(0)
        wait_until(lambda: cluster.put("/frame", b"new", check=False).returncode == 0, 60, "put fails")
        cluster.kill(0, 1)
        copy_in_place(image, store)
        cluster.delete_volatile_watermarks(cluster.get_directory(0))
        if command == "adopt" and not IS_CONTROL:
            result = cluster.run_offline("server", "adopt", "--set-count", 1, index=0)
            log(f"adopt: exit status {result.returncode}:", result.text)
        cluster.start(0, 2)
        time.sleep(8)
        for _ in range(2 if command == "replace" and not IS_CONTROL else 0):
            result = cluster.run("server", "replace", "--index", 1)
            log(f"replace: exit status {result.returncode}:", result.text)
            time.sleep(8)
        early_content = cluster.get("/frame")
        cluster.start(1)
        wait_until(lambda: cluster.get("/frame") == b"new", 30)
        late_content, status = cluster.get("/frame"), cluster.run("status")
        log(f"{command}: before server 1 returns: {early_content}; afterwards: {late_content}")
        log(f"status exits with {status.returncode}:", status.text.split("Sets:")[0], cluster.get_states())
        log(cluster.read_log("server-1", 5))
        if b"old" in (early_content, late_content):
            return (
                f"after {command}, get returns {early_content}, and once the holder is back"
                f" {str(late_content)[:60]}"
            )


run_script(lambda: "; ".join(filter(None, map(run_variant, ("replace", "adopt")))))
