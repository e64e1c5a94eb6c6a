"""After `server recover`, `put -a` of a complete backup exits with 0 and leaves the files with lost data
unreadable.

A disk is replaced, and the two other disks die while the new one still copies file data. The operator follows
docs/disaster-recovery.md#a-set-has-lost-two-disks and docs/migration-and-backup.md#restore. --control lets
the copy end before the two disks die.
"""
import json
import os
import shutil
import time

from operator_cluster import IS_CONTROL, Cluster, SetupError, log, make_content, run_script, wait_until

FILE_COUNT = 40
FILE_BYTES = 8 << 20


def reproduce():
    with Cluster() as cluster:
        source, backup = f"{cluster.directory}/source", f"{cluster.directory}/backup"
        os.mkdir(source)
        files = {f"/show/frame{index}": make_content(str(index), FILE_BYTES) for index in range(FILE_COUNT)}
        for path, content in files.items():
            with open(f"{source}/{os.path.basename(path)}", "wb") as file:
                file.write(content)
        cluster.run("put", "-r", source, "/show", check=True)
        shutil.rmtree(source)
        cluster.run("get", "-a", "/show", backup, check=True)
        cluster.wait_for_heal()

        cluster.kill(0)
        cluster.wipe(0)
        os.truncate(f"{cluster.directory}/server-0.log", 0)
        cluster.start(0)
        deadline = time.monotonic() + 60
        while "voting in epoch" not in cluster.read_log(0, 100):
            if time.monotonic() > deadline:
                raise SetupError("server 0 does not vote within 60 s")
            time.sleep(0.005)
        if IS_CONTROL:
            cluster.wait_for_heal()
        cluster.kill(1, 2)
        time.sleep(1)
        cluster.stop(0)
        for index in (1, 2):
            cluster.wipe(index)
        cluster.start(1, 2)
        wait_until(
            lambda: cluster.run_offline("server", "recover", "--accept-data-loss", index=0).returncode == 0,
            30,
            "server recover refuses",
        )
        cluster.start(0)
        wait_until(
            lambda: [state for _, state in cluster.get_members()] == ["voting"] * 3,
            60,
            "the set does not vote",
        )
        log(cluster.run("repair", check=True).text)
        damaged_files = json.loads(cluster.run("fsck", "--json").stdout)["damaged_files"]
        damaged_paths = [file["paths"][0] for file in damaged_files]
        log(f"fsck lists {len(damaged_paths)} files with lost data")
        if not damaged_paths and not IS_CONTROL:
            raise SetupError("server 0 has copied all data before its peers died")

        result = cluster.run("put", "-a", backup, "/show")
        log(f"put -a exited with {result.returncode}: {result.text.splitlines()[-1]}")
        wrong_files = cluster.list_wrong_files({path: files[path] for path in damaged_paths[:2] or files})
        if result.returncode == 0 and wrong_files:
            return (
                f"the restore exited with 0, and reads still fail: {next(iter(wrong_files.values()))[-200:]}"
            )


run_script(reproduce)
