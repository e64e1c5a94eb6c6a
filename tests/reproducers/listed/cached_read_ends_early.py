"""With cached_reads, a read of 1 MiB returns a short count in the middle of a file that another mount
overwrites.

The file keeps its size. The read is a buffered io_submit of a 64-bit caller that the mount can inspect; no
process stalls. The control uses pread. With --stalled-mount, the read is a pread, and its mount is stopped
during the write.
"""
import collections
import ctypes
import os
import signal
import struct
import sys
import threading
import time

from process_cluster import IS_CONTROL, Cluster, log, run_script, write_file

STALLS_MOUNT = "--stalled-mount" in sys.argv
FILE_BYTES, FILE_COUNT = 1 << 20, 40 if STALLS_MOUNT else 300
SYS_IO_SETUP, SYS_IO_GETEVENTS, SYS_IO_SUBMIT = 206, 208, 209  # x86-64
LIBC = ctypes.CDLL(None, use_errno=True)
CONTEXT, BUFFER = ctypes.c_ulong(), ctypes.create_string_buffer(FILE_BYTES)


def read_whole_file(descriptor):
    """Returns the byte count or the negated errno."""
    if IS_CONTROL or STALLS_MOUNT:
        count = LIBC.pread(descriptor, BUFFER, ctypes.c_size_t(FILE_BYTES), ctypes.c_long(0))
        return count if count >= 0 else -ctypes.get_errno()
    request = ctypes.create_string_buffer(
        struct.pack(
            "QIIHhIQQqQII", 0, 0, 0, 0, 0, descriptor, ctypes.addressof(BUFFER), FILE_BYTES, 0, 0, 0, 0
        )
    )
    event = ctypes.create_string_buffer(32)
    if (
        LIBC.syscall(
            SYS_IO_SUBMIT, CONTEXT, ctypes.c_long(1), (ctypes.c_void_p * 1)(ctypes.addressof(request))
        )
        != 1
    ):
        return -ctypes.get_errno()
    LIBC.syscall(SYS_IO_GETEVENTS, CONTEXT, ctypes.c_long(1), ctypes.c_long(1), event, None)
    return struct.unpack("QQqq", event.raw)[2]


def overwrite_file(cluster, descriptor):
    if STALLS_MOUNT:
        cluster.mounts["a"].send_signal(signal.SIGSTOP)
    try:
        os.pwrite(descriptor, b"b" * FILE_BYTES, 0)
        time.sleep(0.5 if STALLS_MOUNT else 0)
    finally:
        cluster.mounts["a"].send_signal(signal.SIGCONT)


def reproduce():
    if LIBC.syscall(SYS_IO_SETUP, 1, ctypes.byref(CONTEXT)) != 0:
        raise OSError(ctypes.get_errno(), "io_setup failed")
    counts = collections.Counter()
    with Cluster() as cluster:
        mount, other_mount = cluster.mount("a", "cached_reads"), cluster.mount("b")
        deadline = time.monotonic() + 120
        for index in range(FILE_COUNT):
            write_file(f"{other_mount}/{index}", b"a" * FILE_BYTES)
            reader, writer = os.open(f"{mount}/{index}", os.O_RDONLY), os.open(
                f"{other_mount}/{index}", os.O_WRONLY
            )
            overwrite = threading.Timer(0.004 + index % 10 * 0.0005, overwrite_file, (cluster, writer))
            overwrite.start()
            count = FILE_BYTES
            while count == FILE_BYTES and overwrite.is_alive():
                # As under memory pressure, only the first pages are cached.
                os.posix_fadvise(reader, FILE_BYTES // 4, 0, os.POSIX_FADV_DONTNEED)
                count = read_whole_file(reader)
            counts["whole" if count == FILE_BYTES else "error" if count < 0 else f"{count} bytes"] += 1
            overwrite.join()
            os.close(reader)
            os.close(writer)
            os.unlink(f"{other_mount}/{index}")
            if time.monotonic() > deadline:
                break
    log(dict(counts))
    short_count = counts.total() - counts["whole"] - counts["error"]
    return (
        short_count
        and f"{short_count} of {counts.total()} reads of {FILE_BYTES} bytes ended early without an error"
    )


run_script(reproduce)
