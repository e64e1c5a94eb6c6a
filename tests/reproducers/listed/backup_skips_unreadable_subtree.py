"""`get -a` exits with 0 and omits a subtree whose directory gives ESTALE.

Set 1 is recovered from a survivor that was down while the shots were created, and the backup runs before
`repair`. Some shots then have a name and frames on set 0, but no inode. In the control the survivor is up to
date.
"""
import os

from process_cluster import IS_CONTROL, Cluster, log, run_script, wait_until, write_file

SHOT_COUNT = 24


def reproduce():
    with Cluster(set_count=2) as cluster:
        mount = cluster.mount()
        os.mkdir(f"{mount}/show")
        os.mkdir(f"{mount}/work")
        cluster.wait_for_heal()
        if not IS_CONTROL:
            cluster.kill(3)
        for index in range(SHOT_COUNT):
            os.mkdir(f"{mount}/work/draft{index}")
            write_file(f"{mount}/work/draft{index}/frame", b"frame")
            os.rename(f"{mount}/work/draft{index}", f"{mount}/show/shot{index}")
        cluster.unmount("mount")
        if IS_CONTROL:
            cluster.wait_for_heal()
            cluster.kill(3)
        cluster.kill(4, 5)
        cluster.wipe(4)
        cluster.wipe(5)
        cluster.start(4, 5)
        wait_until(
            lambda: cluster.run_offline("server", "recover", "--accept-data-loss", index=3).returncode == 0,
            30,
            "server recover fails",
        )
        cluster.start(3)
        wait_until(lambda: cluster.get_states() == ["voting"] * 6, 90, "not all servers vote")
        names = sorted(os.listdir(cluster.mount() + "/show"))
        result = cluster.run("get", "-a", "/show", f"{cluster.directory}/backup")
        log(f"get -a: exit status {result.returncode}:", result.text[-900:])
        log("get -r:", cluster.run("get", "-r", "/show", f"{cluster.directory}/copy").text[-300:])
        omitted_names = [
            name
            for name in names
            if not os.path.exists(f"{cluster.directory}/backup/{name}") and f"/{name}" not in result.text
        ]
        log(f"/show lists {len(names)} shots; omitted without a message:", omitted_names)
        return omitted_names and (
            f"{len(omitted_names)} of {len(names)} listed directories are neither copied nor "
            f"reported; exit status {result.returncode}"
        )


run_script(reproduce)
