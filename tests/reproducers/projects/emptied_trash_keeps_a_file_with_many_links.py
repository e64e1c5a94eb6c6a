"""All 140 names of a file are removed, and `--trash-seconds 1` then empties the trash.

The file's bytes must be freed. --control gives it 100 names.
"""

import os

from local_cluster import IS_CONTROL, run_script, run_shell, start_cluster, wait_until, write_file


def main():
    with start_cluster() as cluster:
        shot = f"{cluster.mounts[0]}/show/shot"
        os.makedirs(shot)
        cluster.run_mendfs("project", "set", "/show", "--trash-seconds", 30 * 86400)
        write_file(f"{shot}/0", bytes(1 << 20))
        for index in range(1, 100 if IS_CONTROL else 140):
            os.link(f"{shot}/0", f"{shot}/{index}")
        run_shell(f"rm -r {shot}", 0).check_returncode()
        cluster.run_mendfs("project", "set", "/show", "--trash-seconds", 1)
        if not wait_until(lambda: not cluster.list_trash("/show"), 60):
            raise RuntimeError("the items did not expire in 60 s")
        wait_until(lambda: cluster.get_usage("/show")["trash_bytes"] == 0, 30)
        byte_count = cluster.get_usage("/show")["trash_bytes"]
        return byte_count != 0, f"`trash list` is empty, and trash_bytes is {byte_count}"


run_script(main)
