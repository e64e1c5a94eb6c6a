"""A user removes a second name of a file in project /a, restores it with --to in project /b, and removes it
again.

The file has a name only in /a, and must count there. --control restores the name within /a.
"""

import os
import time

from local_cluster import IS_CONTROL, run_script, run_shell, start_cluster

USER_ID = 2001


def main():
    with start_cluster() as cluster:
        mount = cluster.mounts[0]
        for project, max_bytes in (("/a", "10MiB"), ("/b", "1GiB")):
            os.mkdir(mount + project)
            os.chmod(mount + project, 0o777)
            cluster.run_mendfs("project", "set", project, "--max-bytes", max_bytes, "--trash-seconds", 604800)
        run_shell(
            f"cd {mount}/a && echo x > first && ln first second && rm second", USER_ID
        ).check_returncode()
        destination = "/a/restored" if IS_CONTROL else "/b/restored"
        result = cluster.run_mendfs(
            "trash", "restore", "/a/second", "--to", destination, user_id=USER_ID, check=False
        )
        print("trash restore:", result.stdout.strip(), result.stderr.strip())
        run_shell(f"rm {mount}{destination}; head -c 100M /dev/zero >> {mount}/a/first", USER_ID)
        time.sleep(5)
        size = os.stat(f"{mount}/a/first").st_size
        used_bytes = {project: cluster.get_usage(project)["used_bytes"] for project in ("/a", "/b")}
        return (
            used_bytes != {"/a": size, "/b": 0},
            f"/a/first has {size} bytes, and used_bytes is {used_bytes}",
        )


run_script(main)
