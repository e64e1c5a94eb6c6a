"""`rm -r` removes an SQLite database with its -wal file, and another database then takes the name.

With `cp -p` of a backup, the restore must not put the removed log beside that database. With a new database,
`restore --to` must return the removed one with its log. --control gives the other databases another name.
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


def create_database(path, row_count):
    database = sqlite3.connect(path)
    database.execute("create table jobs (name)")
    database.executemany("insert into jobs values (?)", [("x" * 100,)] * row_count)
    database.commit()
    database.close()


def inspect_database(path):
    database = sqlite3.connect(path)
    try:
        (row_count,) = database.execute("select count(*) from jobs").fetchone()
        return row_count, database.execute("pragma integrity_check").fetchone()[0][:60]
    except sqlite3.DatabaseError as error:
        return None, str(error)
    finally:
        database.close()


def main():
    with start_cluster() as cluster:
        show = f"{cluster.mounts[0]}/show"
        os.mkdir(show)
        cluster.run_mendfs("project", "set", "/show", "--trash-seconds", 604800)
        create_database(f"{show}/backup.db", 500)
        for shot in (f"{show}/first", f"{show}/second"):
            os.mkdir(shot)
            subprocess.run([sys.executable, "-c", WRITER, f"{shot}/jobs.db"], check=True, timeout=60)
            run_shell(f"rm -r {shot} && mkdir {shot}", 0).check_returncode()
        name = "other.db" if IS_CONTROL else "jobs.db"
        run_shell(f"cp -p {show}/backup.db {show}/first/{name}", 0).check_returncode()
        create_database(f"{show}/second/{name}", 1)
        print(cluster.run_mendfs("trash", "restore", "/show/first", check=False).stdout)
        print(cluster.run_mendfs("trash", "restore", "/show/second", "--to", "/show/recovered").stdout)
        live = inspect_database(f"{show}/first/{name}")
        restored = inspect_database(f"{show}/recovered/jobs.db")
        return (
            live != (500, "ok") or restored != (10, "ok"),
            f"the live database of 500 rows gives {live}, and the restored one of 10 rows {restored}",
        )


run_script(main)
