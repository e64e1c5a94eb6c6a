"""One client's wrong wall clock makes `trash restore --since` omit its removals, and return an older version.

The clock of one mount is two hours behind. With --expiry it is a day ahead, and the items that the other
mount removes later stay for twice their time. In the control both clocks are right.
"""
import os
import struct
import sys
import time

from reboot_cluster import EXECUTABLE, IS_CONTROL, Cluster, log, read_file, run_script, write_file

IS_EXPIRY = "--expiry" in sys.argv
TRASH_SECONDS = 20 if IS_EXPIRY else 86400


def reproduce():
    with Cluster() as cluster:
        skew_seconds = 0 if IS_CONTROL else 86400 if IS_EXPIRY else -7200
        write_file(f"{cluster.directory}/skew", struct.pack("qq", skew_seconds, 0))
        cluster.environments["skewed"] = {
            "LD_PRELOAD": os.path.join(os.path.dirname(EXECUTABLE), "libskewed_clock.so"),
            "CLOCK_SKEW_FILE": f"{cluster.directory}/skew",
        }
        correct, skewed = (f"{cluster.mount(name)}/project" for name in ("correct", "skewed"))
        os.mkdir(correct)
        cluster.run("project", "set", "/project", "--trash-seconds", TRASH_SECONDS, check=True)
        if IS_EXPIRY:
            for directory, name in ((skewed, "first"), (correct, "second")):
                write_file(f"{directory}/{name}", b"frame")
                os.unlink(f"{directory}/{name}")
            time.sleep(2.5 * TRASH_SECONDS)
            listing = cluster.run("trash", "list", "/project", check=True).text
            log(listing)
            return (
                f"an item with a time of {TRASH_SECONDS} s is kept after {2.5 * TRASH_SECONDS} s"
                if "second" in listing
                else None
            )
        for directory, name, content in (
            (correct, "scene", b"draft"),
            (skewed, "scene", b"final"),
            (skewed, "frame", b"frame"),
        ):
            write_file(f"{directory}/{name}", content)
            os.unlink(f"{directory}/{name}")
        result = cluster.run("trash", "restore", "/project", "--since", "1h")
        contents = {name: read_file(f"{correct}/{name}") for name in os.listdir(correct)}
        if result.returncode == 0 and contents != {"scene": b"final", "frame": b"frame"}:
            return (
                f"`trash restore --since 1h` says {result.text!r} and exits with 0, but the directory has"
                f" {contents}"
            )


run_script(reproduce)
