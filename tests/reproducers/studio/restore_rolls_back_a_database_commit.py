"""`trash restore` of a directory also returns the journal that SQLite removed to commit. SQLite then undoes
that commit.

By default the whole directory is removed. --live removes only a frame, and never the database. --control
passes --since with the time before that removal.
"""
import contextlib
import os
import shutil
import sqlite3
import sys
import time

from local_cluster import IS_CONTROL, run_script, start_cluster, write_file


def main():
    with start_cluster(mount_count=2) as cluster:
        first, second = (f"{mount}/show/shot" for mount in cluster.mounts)
        os.makedirs(first)
        cluster.run_mendfs("project", "set", "/show", "--trash-seconds", 604800)
        write_file(f"{first}/0001.exr", b"frame")
        with contextlib.closing(sqlite3.connect(f"{first}/notes.db", isolation_level=None)) as database:
            database.execute("CREATE TABLE notes(text)")
            for index in range(3):
                database.execute("INSERT INTO notes VALUES (?)", (f"note {index}",))
        time.sleep(62)  # Separates the commits from the accident, for a fix that selects by time.
        since_text = time.strftime("%Y-%m-%d %H:%M:%S", time.localtime(time.time() - 2))
        if "--live" in sys.argv:
            os.unlink(f"{first}/0001.exr")
        else:
            shutil.rmtree(first)
        result = cluster.run_mendfs(
            "trash", "restore", "/show/shot", *(["--since", since_text] if IS_CONTROL else []), check=False
        )
        if result.returncode != 0 and not os.path.exists(f"{second}/0001.exr"):
            print("refused:", result.stderr.strip())
            result = cluster.run_mendfs("trash", "restore", "/show/shot", "--since", since_text)
        names = sorted(os.listdir(second))
        with contextlib.closing(sqlite3.connect(f"{second}/notes.db")) as database:
            row_count = database.execute("SELECT count(*) FROM notes").fetchone()[0]
        return (
            row_count != 3,
            (
                f"the restore exited with {result.returncode}, the directory has {names}, and the database"
                f" {row_count} of 3 committed rows"
            ),
        )


run_script(main)
