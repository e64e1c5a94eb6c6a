"""The previous release writes a trash. After the upgrade, a restore must return what that release returned.

MENDFS_PREVIOUS names that release; --finalize finalizes. `rm -r` removes an SQLite database with its
-wal file, on the mount on which another process has created both. --control leaves out the upgrade.
"""

import os
import sqlite3
import subprocess
import sys

import local_cluster
from local_cluster import IS_CONTROL, run_script, run_shell, start_cluster

WRITER = """
import os, sqlite3, sys
database = sqlite3.connect(sys.argv[1], isolation_level=None)
database.execute("create table jobs (name)")
database.execute("pragma journal_mode=wal")
for index in range(10):
    database.execute("insert into jobs values (1)")
os._exit(0)
"""


def main():
    current_executable = local_cluster.EXECUTABLE
    local_cluster.EXECUTABLE = os.path.abspath(os.environ["MENDFS_PREVIOUS"])
    with start_cluster() as cluster:
        show = f"{cluster.mounts[0]}/show"
        run_shell(f"mkdir -p {show}/state", 0).check_returncode()
        cluster.run_mendfs("project", "set", "/show", "--trash-seconds", 604800)
        subprocess.run([sys.executable, "-c", WRITER, f"{show}/state/jobs.db"], check=True, timeout=60)
        run_shell(f"rm -r {show}/state", 0).check_returncode()
        if not IS_CONTROL:
            cluster.control_cluster("down")
            local_cluster.EXECUTABLE = current_executable
            cluster.control_cluster("up")
            if "--finalize" in sys.argv:
                cluster.run_mendfs("upgrade", "finalize")
        print(cluster.run_mendfs("trash", "restore", "/show/state").stdout)
        database = sqlite3.connect(f"{show}/state/jobs.db")
        (row_count,) = database.execute("select count(*) from jobs").fetchone()
        database.close()
        return row_count != 10, f"the restored database has {row_count} of 10 committed rows"


run_script(main)
