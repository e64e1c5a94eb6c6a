"""A file has hard links in two projects. `put -a` of the tree's backup fails with EXDEV, and restores only
one of its names in each run.

--control creates no projects.
"""
import os

from local_cluster import IS_CONTROL, read_file, run_script, start_cluster, write_file

DIRECTORY_NAMES = ("library", "aurora", "fjord")
FILE_COUNT = 30


def main():
    with start_cluster() as cluster:
        shows = f"{cluster.mounts[0]}/shows"
        for name in DIRECTORY_NAMES:
            os.makedirs(f"{shows}/{name}")
        for index in range(FILE_COUNT):
            write_file(f"{shows}/library/{index}.tx", b"texture %d" % index)
            for name in DIRECTORY_NAMES[1:]:
                os.link(f"{shows}/library/{index}.tx", f"{shows}/{name}/{index}.tx")
        for name in () if IS_CONTROL else DIRECTORY_NAMES[1:]:
            cluster.run_mendfs("project", "set", f"/shows/{name}", "--max-bytes", "1GB")
        cluster.run_mendfs("get", "-a", "/shows", f"{cluster.local}/shows")
        paths = {
            f"{shows}/{name}/{index}.tx": b"texture %d" % index
            for name in DIRECTORY_NAMES
            for index in range(FILE_COUNT)
        }
        for path in paths:
            os.unlink(path)
        result = cluster.run_mendfs("put", "-a", f"{cluster.local}/shows", "/shows", check=False)
        print(*result.stderr.splitlines()[:1])
        missing_count = sum(
            not os.path.exists(path) or read_file(path) != content for path, content in paths.items()
        )
        return (
            missing_count > 0,
            f"put -a exited with {result.returncode}, and {missing_count} of {len(paths)} names are missing",
        )


run_script(main)
