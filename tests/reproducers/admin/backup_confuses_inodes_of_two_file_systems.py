"""`get -a` keeps an outdated file whose inode number equals that of a copy on another file system.

Needs root. With --control, the backup has one file system.
"""
import contextlib
import os
import subprocess

from operator_cluster import IS_CONTROL, Cluster, log, run_script


def reproduce():
    with Cluster() as cluster, contextlib.ExitStack() as stack:
        mount = cluster.mount()
        backup = f"{cluster.directory}/backup"
        for path in [backup] if IS_CONTROL else [backup, f"{backup}/shot"]:
            os.mkdir(path)
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4m", "backup", path], check=True)
            stack.callback(subprocess.run, ["umount", "--lazy", path])
        # In each tmpfs, the file follows the root and one directory.
        cluster.run("mkdir", "/show", "/show/shot", "/show/shot/layers", check=True)
        cluster.put("/show/approved", b"approved frame")
        cluster.put("/show/shot/layers/frame", b"draft")
        cluster.run("get", "-a", "/show", backup, check=True)
        log([os.stat(f"{backup}/{name}").st_ino for name in ("approved", "shot/layers/frame")])
        os.unlink(f"{mount}/show/shot/layers/frame")
        os.link(f"{mount}/show/approved", f"{mount}/show/shot/layers/frame")
        log(cluster.run("get", "-a", "/show", backup, check=True).text)
        with open(f"{backup}/shot/layers/frame", "rb") as file:
            content = file.read()
        return None if content == b"approved frame" else f"get -a has exited with 0, and kept {content!r}"


run_script(reproduce)
