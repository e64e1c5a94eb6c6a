"""With buffered_writes, a plain pwrite of a caller that the mount cannot inspect is dropped if another node
has extended the file.

Two nodes each write their own tile of one new file. Mount A runs in its own PID namespace, as in a sidecar
container. In the control it runs in the caller's.
"""
import os

from process_cluster import IS_CONTROL, Cluster, get_errno_name, log, read_file, run_script, write_file

TILE_BYTES = 65536


def reproduce():
    with Cluster() as cluster:
        prefix = [] if IS_CONTROL else ["unshare", "--pid", "--fork", "--kill-child"]
        mount, other_mount = cluster.mount("a", "buffered_writes", prefix), cluster.mount("b")
        write_file(f"{other_mount}/image", b"")
        descriptor = os.open(f"{mount}/image", os.O_WRONLY)
        with open(f"{other_mount}/image", "r+b") as file:
            os.pwrite(file.fileno(), b"b" * TILE_BYTES, TILE_BYTES)
        length = os.pwrite(descriptor, b"a" * TILE_BYTES, 0)  # Python repeats the call after EINTR.
        error = get_errno_name(lambda: os.close(descriptor))
        is_stored = read_file(f"{other_mount}/image") == b"a" * TILE_BYTES + b"b" * TILE_BYTES
        log(
            f"pwrite returned {length}, close gave {error}, the tile is stored: {is_stored}",
            cluster.read_log("a", 1),
        )
        return not is_stored and f"pwrite returned {length}, close gave {error}, and the tile reads as zeros"


run_script(reproduce)
