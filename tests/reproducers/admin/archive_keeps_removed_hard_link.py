"""Two names that are no longer hard links in the source stay one file in the destination of `put -a` and `get
-a`.

Between two runs, `cp -p` and `mv` give one name its own file. After the last run, a write to one name of the
copy changes the other too. --control separates the names before the first run.
"""
import os
import subprocess

from operator_cluster import IS_CONTROL, Cluster, log, run_script


def create_linked_names(directory):
    os.mkdir(directory)
    with open(f"{directory}/approved", "wb") as file:
        file.write(b"approved version")
    os.link(f"{directory}/approved", f"{directory}/draft")


def separate_names(directory):
    subprocess.run(["cp", "-p", f"{directory}/approved", f"{directory}/temporary"], check=True, timeout=60)
    os.rename(f"{directory}/temporary", f"{directory}/draft")


def is_approved_changed_by_draft(directory):
    with open(f"{directory}/draft", "r+b") as file:
        file.write(b"UNFINISHED DRAFT")
    with open(f"{directory}/approved", "rb") as file:
        return file.read() != b"approved version"


def reproduce():
    with Cluster() as cluster:
        mount, failed_commands = cluster.mount(), []
        filer, backup = f"{cluster.directory}/filer", f"{cluster.directory}/backup"
        for command, source, arguments, destination in (
            ("put", filer, (filer, "/import"), f"{mount}/import"),
            ("get", f"{mount}/show", ("/show", backup), backup),
        ):
            create_linked_names(source)
            if IS_CONTROL:
                separate_names(source)
            cluster.run(command, "-a", *arguments, check=True)
            separate_names(source)
            log(command, "-a:", cluster.run(command, "-a", *arguments, check=True).text)
            if is_approved_changed_by_draft(destination):
                failed_commands.append(f"{command} -a")
        if failed_commands:
            return f"after {' and '.join(failed_commands)}, a write to `draft` has overwritten `approved`"


run_script(reproduce)
