"""One backup runs during an SQLite transaction, and a later one while the database is closed. The journal
stays in the backup, so the restored database returns to its state before the first one.

--control runs the first backup after the commit.
"""
import contextlib
import os
import shutil
import sqlite3

from documented_commands import list_commands, run_command
from local_cluster import IS_CONTROL, run_script, start_cluster


def main():
    with start_cluster() as cluster:
        show = f"{cluster.mounts[0]}/shows/aurora"
        os.makedirs(show)
        os.mkdir(f"{cluster.local}/backup")

        def run_backup():
            if any([run_command(cluster, words) for words in list_commands(cluster, "Back up")]):
                raise RuntimeError("the backup failed")

        with contextlib.closing(sqlite3.connect(f"{show}/notes.db", isolation_level=None)) as database:
            database.execute("CREATE TABLE notes(text)")
            database.execute("BEGIN")
            # Exceeds SQLite's cache.
            database.executemany("INSERT INTO notes VALUES (?)", [(bytes(100_000),)] * 50)
            if not IS_CONTROL:
                run_backup()
            database.execute("COMMIT")
            if IS_CONTROL:
                run_backup()
            for _ in range(50):
                database.execute("INSERT INTO notes VALUES ('later')")
        run_backup()
        shutil.rmtree(show)
        if run_command(cluster, list_commands(cluster, "Restore")[0]) != 0:
            raise RuntimeError("the restore failed")
        names = sorted(os.listdir(show))
        with contextlib.closing(sqlite3.connect(f"{show}/notes.db")) as database:
            row_count = database.execute("SELECT count(*) FROM notes").fetchone()[0]
        return (
            row_count != 100,
            f"the restored directory has {names}, and the database {row_count} of 100 committed rows",
        )


run_script(main)
