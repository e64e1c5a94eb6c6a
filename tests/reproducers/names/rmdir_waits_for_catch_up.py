"""rmdir of an empty directory waits for the repair of its former names if a second server goes down.

Usage: rmdir_waits_for_catch_up.py MENDFS [--control]
MENDFS must be in its build directory, because name_load.cc is linked with the library there.
With --control, the second server stays up.
"""
import os
import subprocess
import time

from local_cluster import IS_CONTROL, run_reproduction, start_cluster

REMOVED_COUNT = 15000
BACKLOG_COUNT = 120000
EMPTIED_NAMES = ("first", "second")


def build_load(cluster):
    build_directory = os.path.dirname(cluster.executable)
    source_path = f"{os.path.dirname(os.path.abspath(__file__))}/name_load.cc"
    subprocess.run(
        [
            "g++",
            "-std=c++20",
            f"-I{build_directory}/../include",
            source_path,
            f"-L{build_directory}/packaging",
            "-lmendfs",
            f"-Wl,-rpath,{build_directory}/packaging",
            "-o",
            f"{cluster.directory}/name_load",
        ],
        check=True,
    )


def make_load_command(cluster, *arguments):
    return [f"{cluster.directory}/name_load", cluster.config, *map(str, arguments)]


def measure_rmdir(path):
    start_time = time.monotonic()
    os.rmdir(path)
    return time.monotonic() - start_time


def reproduce():
    with start_cluster(mount_count=1) as cluster:
        build_load(cluster)
        for name in (*EMPTIED_NAMES, "backlog", "load"):
            os.mkdir(f"{cluster.mounts[0]}/{name}")
        for name in EMPTIED_NAMES:
            subprocess.run(make_load_command(cluster, "create", f"/{name}", REMOVED_COUNT), check=True)
        cluster.run_command("heal", "wait")
        cluster.control_server("kill", 2)
        for name in EMPTIED_NAMES:
            subprocess.run(make_load_command(cluster, "unlink", f"/{name}", REMOVED_COUNT), check=True)
        subprocess.run(make_load_command(cluster, "create", "/backlog", BACKLOG_COUNT), check=True)
        load = subprocess.Popen(make_load_command(cluster, "create", "/load", 10**6))
        try:
            cluster.control_server("start", 2)
            while "3 of 3 vote" not in cluster.run_command("status", check=False).stdout:
                time.sleep(0.1)
            first_seconds = measure_rmdir(f"{cluster.mounts[0]}/first")
            if not IS_CONTROL:
                cluster.control_server("kill", 0)
            second_seconds = measure_rmdir(f"{cluster.mounts[0]}/second")
        finally:
            load.kill()
            load.wait()
        summary = f"the first rmdir took {first_seconds:.2f} s, and the second {second_seconds:.2f} s"
        return second_seconds > max(2, 10 * first_seconds), summary


if __name__ == "__main__":
    run_reproduction(reproduce, timeout=300)
