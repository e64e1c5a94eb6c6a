"""`format server` of the next release, on one replacement disk, finalizes a rolling upgrade of the whole
cluster.

It uses the test executable mendfs_next beside the given one. The control starts the replacement on an empty
directory.
"""
import os
import time

from process_cluster import EXECUTABLE, IS_CONTROL, Cluster, get_errno_name, log, run_script, write_file

NEXT_EXECUTABLE = f"{os.path.dirname(EXECUTABLE)}/mendfs_next"


def reproduce():
    with Cluster(set_count=2) as cluster:
        mount = cluster.mount()
        write_file(f"{mount}/frame", b"frame")
        for index in range(6):
            cluster.stop(index)
            cluster.start(index, executable=NEXT_EXECUTABLE)
            cluster.wait_for_heal()
        log(cluster.run("upgrade", "status", executable=NEXT_EXECUTABLE).text)
        cluster.kill(4)
        cluster.wipe(4)
        if not IS_CONTROL:
            result = cluster.run_offline("format", "server", index=4, executable=NEXT_EXECUTABLE)
            log(f"format server: exit status {result.returncode}", result.text)
        cluster.start(4, executable=NEXT_EXECUTABLE)
        time.sleep(30)
        log(cluster.run("upgrade", "status", executable=NEXT_EXECUTABLE).text)
        errors = [get_errno_name(lambda: write_file(f"{mount}/new{index}", b"new")) for index in range(4)]
        log("errors of the mount of this release:", errors, cluster.read_log("mount", 2))
        cluster.stop(0)
        cluster.start(0)
        time.sleep(10)
        is_rollback_refused = cluster.processes[0].poll() is not None
        log("rollback of server 0 is refused:", is_rollback_refused, cluster.read_log("server-0", 1))
        if any(errors) or is_rollback_refused:
            return (
                f"without `upgrade finalize`, the older mount gets {errors}, "
                f"and the rollback of a server of the other set is refused: {is_rollback_refused}"
            )


run_script(reproduce)
