"""A `subdirectory` mount still changes a working directory whose ancestor another mount has moved out.

--control moves the working directory itself. Imports listed/process_cluster.py.
"""
import os
import time

from process_cluster import IS_CONTROL, Child, Cluster, get_errno_name, log, run_script


def change_working_directory(path):
    os.chdir(path)
    yield "ok"
    yield {
        "chmod": get_errno_name(lambda: os.chmod(".", 0o777)),
        "chown": get_errno_name(lambda: os.chown(".", 5, 5)),
        "setxattr": get_errno_name(lambda: os.setxattr(".", "user.name", b"value")),
        "mkdir": get_errno_name(lambda: os.mkdir("new")),
    }


def reproduce():
    with Cluster() as cluster:
        root = cluster.mount("root")
        os.makedirs(f"{root}/show/shot/work", 0o700)
        mount = cluster.mount("show", "subdirectory=/show")
        with Child(change_working_directory(f"{mount}/shot/work")) as job:
            job.run_step()
            os.rename(f"{root}/show/shot/work" if IS_CONTROL else f"{root}/show/shot", f"{root}/moved")
            time.sleep(2)
            errors = job.run_step()
        log(errors, oct(os.stat(f"{root}/moved" if IS_CONTROL else f"{root}/moved/work").st_mode))
        names = [name for name, error in errors.items() if error != "ESTALE"]
        return names and f"calls outside the subdirectory did not give ESTALE: {names}"


run_script(reproduce)
