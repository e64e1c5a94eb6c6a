"""A set with 8% free space purges its whole trash, and frees nothing, between `server adopt` and `repair`.

The cluster is moved as in docs/operations.md#move-a-whole-cluster. The operator then takes 100 s until
`repair`. --control runs `repair` at once.
"""
import json
import os
import time

from operator_cluster import IS_CONTROL, Cluster, SetupError, log, run_script

FILE_BYTES = 4 << 20
TRASH_FILE_COUNT = 60


def count_trash_items(cluster):
    return len(json.loads(cluster.run("trash", "list", "/show", "--json", check=True).stdout)["items"])


def get_free_share(mount):
    status = os.statvfs(mount)
    return status.f_bavail / status.f_blocks


def write_file(path):
    with open(path, "wb") as file:
        file.write(os.urandom(FILE_BYTES))


def reproduce():
    with Cluster(capacity_bytes=1 << 30) as cluster:
        mount = cluster.mount()
        os.mkdir(f"{mount}/show")
        cluster.run("project", "set", "/show", "--trash-seconds", 604800, check=True)
        for index in range(TRASH_FILE_COUNT):
            write_file(f"{mount}/show/removed{index}")
            os.unlink(f"{mount}/show/removed{index}")
        index = 0
        while get_free_share(mount) > 0.12:
            write_file(f"{mount}/show/kept{(index := index + 1)}")
        cluster.wait_for_heal()
        cluster.unmount()
        cluster.stop(0, 1, 2)
        for server_index in range(3):
            cluster.run_offline("server", "adopt", "--set-count", 1, index=server_index, check=True)
        cluster.start(0, 1, 2)
        cluster.wait_for_heal()
        if IS_CONTROL:
            cluster.run("repair", check=True)
        if count_trash_items(cluster) != TRASH_FILE_COUNT:
            raise SetupError("the trash was purged before the set had less than 10% free")
        mount = cluster.mount()
        while get_free_share(mount) > 0.08:
            write_file(f"{mount}/show/kept{(index := index + 1)}")
        for _ in range(10):
            time.sleep(10)
            log(f"trash items: {count_trash_items(cluster)}, free: {get_free_share(mount):.1%}")
        log(cluster.run("repair", check=True).text)
        time.sleep(30)
        item_count, free_share = count_trash_items(cluster), get_free_share(mount)
        log(f"after repair: trash items: {item_count}, free: {free_share:.1%}")
        if free_share > 0.22:
            return (
                f"{TRASH_FILE_COUNT - item_count} of {TRASH_FILE_COUNT} trash items were deleted; the set has"
                f" {free_share:.0%} free instead of 15%"
            )


run_script(reproduce)
