"""`rm -r` removes a directory with an SQLite database whose commits are still in its -wal file.

A job then recreates the directory, writes a frame, and removes a scratch file with `rm`. `trash restore
--since` must return the database with its log. --control leaves out the removal of the scratch file.
"""

import os
import sqlite3
import subprocess
import sys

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
    with start_cluster() as cluster:
        shot = f"{cluster.mounts[0]}/show/shot"
        os.makedirs(shot)
        cluster.run_mendfs("project", "set", "/show", "--trash-seconds", 604800)
        subprocess.run([sys.executable, "-c", WRITER, f"{shot}/jobs.db"], check=True, timeout=60)
        run_shell(f"rm -r {shot}", 0).check_returncode()
        run_shell(f"mkdir {shot} && cd {shot} && echo 1 > scratch && cp scratch 2.exr", 0).check_returncode()
        if not IS_CONTROL:
            run_shell(f"rm {shot}/scratch", 0).check_returncode()
        print(cluster.run_mendfs("trash", "restore", "/show/shot", "--since", "1h").stdout)
        database = sqlite3.connect(f"{shot}/jobs.db")
        (row_count,) = database.execute("select count(*) from jobs").fetchone()
        database.close()
        return row_count != 10, f"the restored database has {row_count} of 10 committed rows"


run_script(main)
