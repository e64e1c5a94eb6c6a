"""`project usage` must not show a user the path of a project below a directory with mode 0700.

--control gives the command that path as its argument.
"""

import os

from local_cluster import IS_CONTROL, run_script, start_cluster

PROJECT = "/private/unannounced-title"


def main():
    with start_cluster() as cluster:
        os.mkdir(f"{cluster.mounts[0]}/private", 0o700)
        os.mkdir(cluster.mounts[0] + PROJECT)
        cluster.run_mendfs("project", "set", PROJECT)
        result = cluster.run_mendfs(
            "project", "usage", "--json", *[PROJECT] * IS_CONTROL, user_id=2001, check=False
        )
        return PROJECT in result.stdout, f"user 2001 gets: {result.stdout.strip()} {result.stderr.strip()}"


run_script(main)
