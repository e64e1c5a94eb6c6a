"""Runs the copy commands of a section of docs/migration-and-backup.md on a local cluster, so that a corrected
procedure is tested too.
"""
import os
import re
import shlex
import subprocess

from local_cluster import EXECUTABLE, read_file

DOCUMENT_PATH = os.path.join(os.path.dirname(os.path.dirname(EXECUTABLE)), "docs/migration-and-backup.md")


def list_commands(cluster, heading):
    """/filer and /backup become directories in cluster.local, and /mnt/frames the first mount."""
    section = read_file(DOCUMENT_PATH).decode().split(f"\n## {heading}\n")[1].split("\n## ")[0]
    prefixes = {
        "/filer": f"{cluster.local}/filer",
        "/backup": f"{cluster.local}/backup",
        "/mnt/frames": cluster.mounts[0],
    }
    commands = []
    for line in re.findall(r"^ {4,}(?:\$ )?((?:rsync|mendfs get|mendfs put) .*)$", section, re.MULTILINE):
        words = [
            re.sub("^(/filer|/backup|/mnt/frames)", lambda match: prefixes[match[0]], word)
            for word in shlex.split(line, comments=True)
        ]
        paths = [word for word in words[1:] if not word.startswith("-")]
        local_paths = paths if words[0] == "rsync" else paths[-1:] if words[1] == "get" else []
        if not all(path.startswith(cluster.directory + "/") for path in local_paths):
            raise RuntimeError(f"{line!r} has a path outside {list(prefixes)}")
        commands.append(words)
    return commands


def run_command(cluster, words):
    executable = EXECUTABLE if words[0] == "mendfs" else words[0]
    result = subprocess.run(
        [executable, *words[1:]],
        capture_output=True,
        text=True,
        timeout=120,
        cwd=cluster.local,
        env={**os.environ, "MENDFS_CONFIG": cluster.config},
    )
    print(
        " ".join(words).replace(cluster.directory, ""),
        "exited with",
        result.returncode,
        *result.stderr.replace(cluster.directory, "").splitlines()[:1],
    )
    return result.returncode
