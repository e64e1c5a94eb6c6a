"""With cached_reads, one write makes a bind-mounted file and its file handle give ESTALE from then on.

Mount B overwrites a file while a process on mount A has it open, and A opens it again. All descriptors are
closed. 11 s later, an open through a bind mount of the file or by its handle fails whenever another process
has the file open by path. --control leaves out the write.
"""
import ctypes
import errno
import os
import subprocess
import time

from process_cluster import IS_CONTROL, Cluster, get_errno_name, log, read_file, run_script, write_file

LIBC = ctypes.CDLL(None, use_errno=True)
AT_FDCWD = -100


def get_file_handle(path):
    handle = ctypes.create_string_buffer((128).to_bytes(4, "little"), 136)
    assert LIBC.name_to_handle_at(AT_FDCWD, path.encode(), handle, ctypes.byref(ctypes.c_int()), 0) == 0
    return handle


def open_file_handle(mount_descriptor, handle):
    """Returns the name of the errno, or None."""
    descriptor = LIBC.open_by_handle_at(mount_descriptor, handle, os.O_RDONLY)
    return errno.errorcode[ctypes.get_errno()] if descriptor < 0 else os.close(descriptor)


def reproduce():
    with Cluster() as cluster:
        path, other_path = cluster.mount("a", "cached_reads") + "/asset", cluster.mount("b") + "/asset"
        bound_path = f"{cluster.directory}/bound"
        write_file(other_path, b"a" * 4096)
        write_file(bound_path, b"")
        subprocess.run(["mount", "--bind", path, bound_path], check=True, timeout=30)
        try:
            handle = get_file_handle(path)
            with open(path, "rb") as file:
                file.read()
                if not IS_CONTROL:
                    write_file(other_path, b"b" * 4096)
                read_file(path)
            time.sleep(11)
            with open(path, "rb") as file:
                errors = {
                    "bind mount": get_errno_name(lambda: read_file(bound_path)),
                    "file handle": open_file_handle(file.fileno(), handle),
                }
        finally:
            subprocess.run(["umount", "--lazy", bound_path], timeout=30)
        log(errors)
        return any(errors.values()) and f"opens of a live file failed 11 s after its last write: {errors}"


run_script(reproduce)
