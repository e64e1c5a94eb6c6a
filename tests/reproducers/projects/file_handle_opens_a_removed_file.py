"""open_by_handle_at of a file that was removed 25 s ago, and is not open, must give ESTALE, as on ext4.

--control leaves the trash off.
"""
import ctypes
import errno
import os
import sys
import time

from local_cluster import IS_CONTROL, LIBC, run_script, start_cluster, write_file

AT_FDCWD = -100
HANDLE_BYTES = 128


def main():
    with start_cluster(mount_count=2) as cluster:
        path = f"{cluster.mounts[0]}/show/0001.exr"
        os.mkdir(os.path.dirname(path))
        cluster.run_mendfs("project", "set", "/show", "--trash-seconds", 0 if IS_CONTROL else 604800)
        write_file(path, b"frame")
        handle = ctypes.create_string_buffer(HANDLE_BYTES.to_bytes(8, sys.byteorder) + bytes(HANDLE_BYTES))
        if LIBC.name_to_handle_at(AT_FDCWD, path.encode(), handle, ctypes.byref(ctypes.c_int()), 0) != 0:
            raise OSError(ctypes.get_errno(), "name_to_handle_at failed")
        os.unlink(path)
        time.sleep(25)
        mount_descriptor = os.open(cluster.mounts[1], os.O_RDONLY)
        descriptor = LIBC.open_by_handle_at(mount_descriptor, handle, os.O_RDWR)
        error_code = ctypes.get_errno()
        os.close(mount_descriptor)
        if descriptor < 0:
            return False, f"open_by_handle_at gives {errno.errorcode[error_code]}"
        with open(descriptor, "r+b", buffering=0) as file:
            return (
                True,
                f"the removed file opens, reads {file.read()!r} and accepts {file.write(b'new')} bytes",
            )


run_script(main)
