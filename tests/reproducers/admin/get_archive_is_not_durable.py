"""After `get -a` has exited with 0, a power cut of the backup machine loses files, or keeps their old
versions.

The backup is on an ext4 loop device. A copy of its image, taken right after the command, is the disk after a
power cut. --control calls syncfs before that. Needs root.
"""
import os
import subprocess

from operator_cluster import IS_CONTROL, Cluster, log, make_content, run_script

FILE_COUNT = 20


def run_tool(*arguments):
    subprocess.run(arguments, check=True, capture_output=True, timeout=60)


def list_wrong_names(directory, expected):
    def read_file(name):
        try:
            with open(f"{directory}/{name}", "rb") as file:
                return file.read()
        except FileNotFoundError:
            return None

    return sorted(name for name, content in expected.items() if read_file(name) != content)


def reproduce():
    with Cluster() as cluster:
        image, disk, recovered = (f"{cluster.directory}/{name}" for name in ("image", "disk", "recovered"))
        os.mkdir(disk)
        os.mkdir(recovered)
        run_tool("truncate", "--size=64M", image)
        run_tool("mkfs.ext4", "-q", image)
        run_tool("mount", "-o", "loop", image, disk)
        try:
            cluster.run("mkdir", "/show", check=True)
            failures = []
            for version in ("first", "second"):
                expected = {
                    f"frame{index}": make_content(f"{version}{index}", 30000) for index in range(FILE_COUNT)
                }
                for name, content in expected.items():
                    cluster.put(f"/show/{name}", content)
                log(cluster.run("get", "-a", "/show", f"{disk}/backup", check=True).text)
                if IS_CONTROL:
                    run_tool("sync", "--file-system", disk)
                run_tool("cp", image, f"{image}.copy")
                run_tool("mount", "-o", "loop", f"{image}.copy", recovered)
                try:
                    wrong_names = list_wrong_names(f"{recovered}/backup", expected)
                    has_directory = os.path.isdir(f"{recovered}/backup")
                    mode = oct(os.stat(f"{recovered}/backup").st_mode & 0o7777) if has_directory else None
                finally:
                    run_tool("umount", recovered)
                log(f"{version} backup: directory mode {mode}, missing or outdated: {wrong_names}")
                if wrong_names:
                    failures.append(f"{len(wrong_names)} of {FILE_COUNT} files of the {version} backup")
                run_tool("sync", "--file-system", disk)
            if failures:
                return f"get -a exited with 0, and the power cut lost {' and '.join(failures)}"
        finally:
            subprocess.run(["umount", disk], capture_output=True, timeout=60)


run_script(reproduce)
