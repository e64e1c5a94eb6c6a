"""A program begins an SQLite transaction on one thread, and commits it on another, as a thread pool does.

The second thread also removes its scratch file. Somebody then removes a frame, and restores the directory.
The commit must survive. --control uses one thread for all calls.
"""

import os
import sqlite3
from concurrent.futures import ThreadPoolExecutor

from local_cluster import IS_CONTROL, run_script, run_shell, start_cluster, write_file


def main():
    with start_cluster() as cluster, ThreadPoolExecutor(1) as first, ThreadPoolExecutor(1) as second:
        shot = f"{cluster.mounts[0]}/show/shot"
        os.makedirs(shot)
        cluster.run_mendfs("project", "set", "/show", "--trash-seconds", 604800)
        write_file(f"{shot}/0001.exr", b"pixels")
        database = sqlite3.connect(f"{shot}/jobs.db", check_same_thread=False)
        database.execute("create table jobs (name)")
        second.submit(write_file, f"{shot}/scratch", b"scratch").result()
        (second if IS_CONTROL else first).submit(database.execute, "insert into jobs values (1)").result()
        second.submit(database.commit).result()
        second.submit(os.unlink, f"{shot}/scratch").result()
        database.close()
        run_shell(f"rm {shot}/0001.exr", 0).check_returncode()
        print(cluster.run_mendfs("trash", "restore", "/show/shot").stdout, sorted(os.listdir(shot)))
        database = sqlite3.connect(f"{shot}/jobs.db")
        (row_count,) = database.execute("select count(*) from jobs").fetchone()
        database.close()
        return row_count != 1, f"the database has {row_count} of 1 committed rows"


run_script(main)
