"""While a set has no quorum, the file handle of a live file gives ESTALE, which tells an NFS client of its
deletion.

Any other error is correct. Control: only one server is killed.
"""
import collections
import ctypes
import errno
import os
import struct

from gateway_cluster import (EXECUTABLE, GATEWAY_MOUNT, IS_CONTROL, LIBC, publish_file, run_command,
                             run_script, start_cluster)

AT_FDCWD, MAX_HANDLE_BYTES = -100, 128


def get_file_handle(path):
    handle = ctypes.create_string_buffer(struct.pack("I", MAX_HANDLE_BYTES), 8 + MAX_HANDLE_BYTES)
    if LIBC.name_to_handle_at(AT_FDCWD, path.encode(), handle, ctypes.byref(ctypes.c_int()), 0) != 0:
        raise OSError(ctypes.get_errno(), f"name_to_handle_at failed for {path}")
    return handle


def open_by_handle(mount_descriptor, handle):
    """Returns "success", or the name of the errno."""
    descriptor = LIBC.open_by_handle_at(mount_descriptor, handle, os.O_RDONLY)
    if descriptor < 0:
        return errno.errorcode[ctypes.get_errno()]
    os.close(descriptor)
    return "success"


def main():
    with start_cluster(set_count=3) as cluster:
        paths = [f"{cluster.mounts[0]}/frame{index}" for index in range(30)]
        for path in paths:
            publish_file(path, b"pixels")
        handles = list(map(get_file_handle, paths))
        # A second mount has none of the inodes, like a gateway whose kernel has evicted them.
        cluster.start_gateway_mount()
        mount_descriptor = os.open(GATEWAY_MOUNT, os.O_RDONLY)
        for index in [6] if IS_CONTROL else [6, 7]:
            run_command(EXECUTABLE, "cluster", "kill", cluster.directory, index)
        outcomes = collections.Counter(open_by_handle(mount_descriptor, handle) for handle in handles)
        os.close(mount_descriptor)
        return outcomes["ESTALE"] > 0, f"open_by_handle_at of 30 live files: {dict(outcomes)}"


run_script(main)
