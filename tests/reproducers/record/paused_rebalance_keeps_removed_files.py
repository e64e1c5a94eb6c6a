"""The operator pauses a running rebalance. Files that are removed during the pause must be deleted, and
`fsck` must find no problem.

--control pauses after the rebalance has ended.
"""
import json
import os
import time

from local_cluster import IS_CONTROL, run_reproduction, start_cluster

DIRECTORY_COUNT = 400  # Each directory has its own slots.


def reproduce():
    with start_cluster(1, 1) as cluster:

        def run_command(*arguments, **keywords):
            return cluster.run_mendfs(*arguments, "--config", cluster.config, **keywords).stdout

        paths = [f"{cluster.mounts[0]}/{index}/frame" for index in range(DIRECTORY_COUNT)]
        for path in paths:
            os.mkdir(os.path.dirname(path))
        cluster.run_mendfs("cluster", "add-set", cluster.directory)
        if IS_CONTROL:
            run_command("rebalance", "wait")
        while (
            not IS_CONTROL
            and (json.loads(run_command("rebalance", "status", "--json"))["sets"][1]["slot_count"] or 0)
            < 2000
        ):
            time.sleep(0.05)
        run_command("rebalance", "pause")
        for path in paths:
            with open(path, "wb") as file:
                file.write(bytes(1 << 16))
            os.unlink(path)
        time.sleep(60)
        report, status = json.loads(run_command("fsck", "--json", check=False)), json.loads(
            run_command("rebalance", "status", "--json")
        )
        return (
            report["problem_count"] + report["orphan_count"] > 0,
            (
                f"60 s after the removal of {len(paths)} files, {report['orphan_count']} are not deleted, and"
                f" fsck reports {report['problem_count']} problems; {status['slots_to_release']} slots await"
                " their release"
            ),
        )


run_reproduction(reproduce, 250)
