"""`put -a` of a tree in which three files have 1,500 names each fails with EBUSY on an idle, healthy cluster.

--control gives each name its own file.
"""
import os
import time

from operator_cluster import IS_CONTROL, Cluster, log, run_script

FILE_COUNT = 3
NAME_COUNT = 4500
DIRECTORY_COUNT = 100


def reproduce():
    with Cluster(set_count=2) as cluster:
        source = f"{cluster.directory}/filer"
        paths = [f"{source}/shot{index % DIRECTORY_COUNT}/frame{index}" for index in range(NAME_COUNT)]
        for index, path in enumerate(paths):
            os.makedirs(os.path.dirname(path), exist_ok=True)
            if index < FILE_COUNT or IS_CONTROL:
                with open(path, "wb") as file:
                    file.write(b"held frame")
            else:
                os.link(paths[index % FILE_COUNT], path)
        start_time = time.monotonic()
        result = cluster.run("put", "-a", source, "/show", timeout=270)
        errors = [line for line in result.text.splitlines() if line.startswith("mendfs:")]
        log(
            f"put -a exited with {result.returncode} after {time.monotonic() - start_time:.1f} s", *errors[:1]
        )
        if result.returncode:
            return f"{len(errors) - 1} of {NAME_COUNT} names were not copied"


run_script(reproduce)
