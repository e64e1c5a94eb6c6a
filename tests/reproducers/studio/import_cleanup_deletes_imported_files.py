"""During an import, a symbolic link on the filer is replaced by a directory. `put -a` cannot replace the
link, and the documented rsync of step 4 follows it and deletes the files of its target, which the filer still
has.

--control only removes the link.
"""
import os

from documented_commands import list_commands, run_command
from local_cluster import IS_CONTROL, run_script, start_cluster, write_file

FRAME_COUNT = 5


def main():
    with start_cluster() as cluster:
        source, destination = f"{cluster.local}/filer/shows/aurora", f"{cluster.mounts[0]}/shows/aurora"
        os.makedirs(f"{source}/v001")
        os.mkdir(f"{cluster.mounts[0]}/shows")
        for index in range(FRAME_COUNT):
            write_file(f"{source}/v001/{index}.exr", b"frame")
        os.symlink("v001", f"{source}/final")
        commands = list_commands(cluster, "Import a filer")
        if run_command(cluster, next(words for words in commands if words[0] == "mendfs")) != 0:
            raise RuntimeError("the first import failed")
        os.unlink(f"{source}/final")
        if not IS_CONTROL:
            os.mkdir(f"{source}/final")
            write_file(f"{source}/final/delivery.mov", b"movie")
        for words in commands:
            run_command(cluster, words)
        remaining_count = len(os.listdir(f"{destination}/v001"))
        return (
            remaining_count != FRAME_COUNT,
            f"after the documented steps, v001 has {remaining_count} of its {FRAME_COUNT} files",
        )


run_script(main)
