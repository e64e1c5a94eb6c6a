"""A program fills a shared mapping beyond the quota, gets EDQUOT from msync, and exits. Its mount then
refuses reads of the file, and renames of every directory above it, also outside the project.

--control uses write instead of a mapping.
"""
import os
import subprocess
import sys
import time

from local_cluster import IS_CONTROL, get_errno_name, read_file, run_script, start_cluster

WRITER = """
import mmap, sys
with open(sys.argv[1], "w+b", buffering=0) as file:
    file.truncate(50_000_000)
    if sys.argv[2] == "write":
        for _ in range(50):
            file.write(b"x" * 1_000_000)
    else:
        mapping = mmap.mmap(file.fileno(), 0)
        mapping[:] = b"x" * len(mapping)
        mapping.flush()
"""


def main():
    with start_cluster() as cluster:
        mount = cluster.mounts[0]
        os.makedirs(f"{mount}/shows/aurora/shot")
        cluster.run_mendfs("project", "set", "/shows/aurora", "--max-bytes", "30MB")
        writer = subprocess.run(
            [
                sys.executable,
                "-c",
                WRITER,
                f"{mount}/shows/aurora/shot/cache",
                "write" if IS_CONTROL else "mmap",
            ],
            capture_output=True,
            text=True,
            timeout=120,
        )
        print("the writer exited with", writer.returncode, *writer.stderr.splitlines()[-1:])
        time.sleep(30)
        results = {
            "read": get_errno_name(read_file, f"{mount}/shows/aurora/shot/cache"),
            "rename of shot": get_errno_name(
                os.rename, f"{mount}/shows/aurora/shot", f"{mount}/shows/aurora/failed"
            ),
            "rename of shows": get_errno_name(os.rename, f"{mount}/shows", f"{mount}/archive"),
        }
        return any(results.values()), f"errors 30 s after the writer's exit: {results}"


run_script(main)
