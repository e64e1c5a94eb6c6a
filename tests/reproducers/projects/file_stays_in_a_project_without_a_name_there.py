"""A file has a name in a tree and one outside before `project set`. After the first is removed, it must leave
the project.

--control makes the outer name a copy.
"""

import os
import shutil
import time

from local_cluster import IS_CONTROL, get_outcome, run_script, start_cluster, write_file


def append_byte(path):
    with open(path, "ab", buffering=0) as file:
        file.write(b"x")


def main():
    with start_cluster() as cluster:
        mount = cluster.mounts[0]
        os.mkdir(f"{mount}/show")
        os.mkdir(f"{mount}/library")
        write_file(f"{mount}/library/texture", bytes(8 << 20))
        (shutil.copy if IS_CONTROL else os.link)(f"{mount}/library/texture", f"{mount}/show/texture")
        cluster.run_mendfs("project", "set", "/show", "--max-bytes", "8MiB")
        os.unlink(f"{mount}/show/texture")
        time.sleep(15)
        cluster.run_mendfs("project", "set", "/show", "--relabel")
        used_bytes = cluster.get_usage("/show")["used_bytes"]
        outcomes = {
            "write in the empty project": get_outcome(write_file, f"{mount}/show/new", b"x"),
            "append outside": get_outcome(append_byte, f"{mount}/library/texture"),
            "link outside": get_outcome(os.link, f"{mount}/library/texture", f"{mount}/library/second"),
        }
        return used_bytes != 0 or any(outcomes.values()), f"used_bytes={used_bytes}, errors: {outcomes}"


run_script(main)
