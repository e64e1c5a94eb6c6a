"""With `buffered_writes`, a write that fails lifts the refusal to publish a file that has lost a write.

Needs root. --control omits the failing append.
"""
import os
import time

from operator_cluster import IS_CONTROL, Cluster, SetupError, log, run_script


def try_write(path, mode, content):
    try:
        with open(path, mode) as file:
            file.write(content)
    except OSError as error:
        return error
    return None


def reproduce():
    with Cluster() as cluster:
        mount = cluster.mount()
        show = cluster.mount("buffered", "buffered_writes") + "/show"
        cluster.run("mkdir", "/show", check=True)
        cluster.put("/show/frame", b"good frame")
        cluster.run("project", "set", "/show", "--max-bytes", "8MiB", check=True)
        with open(f"{show}/other", "wb") as file:
            file.write(b"other")
        descriptor = os.open(f"{show}/frame.tmp", os.O_CREAT | os.O_WRONLY)
        if not try_write(f"{mount}/show/large", "wb", b"x" * (12 << 20)):
            raise SetupError("the quota has not been reached")
        time.sleep(5)
        os.write(descriptor, b"b" * (3 << 20))
        try:
            os.close(descriptor)
            raise SetupError("the buffered write has succeeded")
        except OSError as error:
            log("close:", error)
        if not IS_CONTROL:
            log("append:", try_write(f"{show}/frame.tmp", "ab", b"trailer"))
        try:
            os.rename(f"{show}/frame.tmp", f"{show}/frame")
        except OSError as error:
            log("rename:", error)
        content = cluster.get("/show/frame")
        return None if content == b"good frame" else f"the frame has been replaced by {len(content)} bytes"


run_script(reproduce)
