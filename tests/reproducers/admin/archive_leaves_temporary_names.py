"""An interrupted `put -a` or `get -a` leaves `.mendfs-…` names in the destination, and the rerun exits with
0.

Each run replaces symbolic links, and gets SIGINT half way. --control sends no signal.
"""
import os
import signal
import subprocess
import time

from operator_cluster import EXECUTABLE, IS_CONTROL, Cluster, log, run_script

LINK_COUNT = 1500
ROUND_COUNT = 4


def read_link(path):
    return os.readlink(path) if os.path.islink(path) else None


def reproduce():
    with Cluster() as cluster:
        mount, filer, backup = cluster.mount(), f"{cluster.directory}/filer", f"{cluster.directory}/backup"
        os.mkdir(filer)
        names, counts = [f"latest{index}" for index in range(LINK_COUNT)], {}
        for version in range(ROUND_COUNT):
            for name in names:
                os.symlink(f"version{version}", f"{filer}/new")
                os.rename(f"{filer}/new", f"{filer}/{name}")
            for arguments, destination in (
                (("put", "-a", filer, "/show"), f"{mount}/show"),
                (("get", "-a", "/show", backup), backup),
            ):
                process = subprocess.Popen(
                    [EXECUTABLE, *arguments, "--config", cluster.config],
                    stdout=subprocess.DEVNULL,
                    stderr=subprocess.DEVNULL,
                )
                while version > 0 and not IS_CONTROL and process.poll() is None:
                    if any(
                        read_link(f"{destination}/{name}") == f"version{version}" for name in names[::100]
                    ):
                        process.send_signal(signal.SIGINT)
                        break
                    time.sleep(0.002)
                process.wait(120)
                cluster.run(*arguments, check=True)
                source = filer if arguments[0] == "put" else f"{mount}/show"
                counts[arguments[0]] = len(set(os.listdir(destination)) - set(os.listdir(source)))
            log(f"version {version}: names that the source never had: {counts}")
        if any(counts.values()):
            return f"put -a has left {counts['put']} temporary names, and get -a {counts['get']}"


run_script(reproduce)
