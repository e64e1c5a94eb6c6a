"""One file whose extended attributes have changed stops every later `put -a` of its tree with ENOSPC.

Both versions of the attributes fit the limit of 4,096 bytes: one value has grown, and a later one has shrunk.
--control only shrinks the later one.
"""
import os

from operator_cluster import IS_CONTROL, Cluster, log, run_script

SMALL_VALUE, LARGE_VALUE = b"x", b"x" * 2500


def reproduce():
    with Cluster() as cluster:
        source = f"{cluster.directory}/filer"
        os.makedirs(f"{source}/shot")
        open(f"{source}/scene", "wb").close()
        os.setxattr(f"{source}/scene", "user.approved", SMALL_VALUE)
        os.setxattr(f"{source}/scene", "user.pending", LARGE_VALUE)
        cluster.run("put", "-a", source, "/show", check=True)
        os.setxattr(f"{source}/scene", "user.pending", SMALL_VALUE)
        if not IS_CONTROL:
            os.setxattr(f"{source}/scene", "user.approved", LARGE_VALUE)
        with open(f"{source}/shot/frame", "wb") as file:
            file.write(b"new frame")
        for _ in range(3):
            result = cluster.run("put", "-a", source, "/show")
            log(result.text)
        if result.returncode or cluster.get("/show/shot/frame") != b"new frame":
            return "three runs have stopped at the same file, and the rest of the tree is not copied"


run_script(reproduce)
