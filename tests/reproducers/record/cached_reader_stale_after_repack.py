"""With `cached_reads`, a reader opens a frame just after its publication. The frame is replaced by rename 6 s
later. The reader must keep the old frame.

The writer has overwritten a part of the frame before it closed it. --control writes the same bytes without an
overwrite.
"""
import mmap
import os
import signal
import time

from local_cluster import IS_CONTROL, run_reproduction, start_cluster

CONTENT = b"a" * 4096 + b"b" * 200000 + b"a" * 58048


def publish_frame(path):
    descriptor = os.open(f"{path}.tmp", os.O_CREAT | os.O_WRONLY)
    first_pass = CONTENT if IS_CONTROL else b"a" * len(CONTENT)
    for offset in range(0, len(CONTENT), 16384):
        os.write(descriptor, first_pass[offset:offset + 16384])
    if not IS_CONTROL:
        os.pwrite(descriptor, b"b" * 200000, 4096)
    os.close(descriptor)
    os.rename(f"{path}.tmp", path)


def read_frame(descriptor, mapping):
    """Returns None if the frame is intact. A child reads, because a mapping can raise SIGBUS."""
    if (pid := os.fork()) == 0:
        try:
            os._exit(0 if (mapping[:] if mapping else os.pread(descriptor, 1 << 20, 0)) == CONTENT else 255)
        except OSError as error:
            os._exit(error.errno)
    code = os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])
    return (
        None
        if code == 0
        else signal.Signals(-code).name if code < 0 else "wrong bytes" if code == 255 else os.strerror(code)
    )


def reproduce():
    with start_cluster(1, 2, ("-o", "cached_reads")) as cluster:
        writer_mount, reader_mount = cluster.mounts
        readers = []
        for index in range(8):
            publish_frame(f"{writer_mount}/{index}")
            descriptor = os.open(f"{reader_mount}/{index}", os.O_RDONLY)
            readers.append(
                (descriptor, mmap.mmap(descriptor, len(CONTENT), prot=mmap.PROT_READ) if index % 2 else None)
            )
        time.sleep(6)
        for index in range(8):
            publish_frame(f"{writer_mount}/{index}")
        failures = [failure for reader in readers if (failure := read_frame(*reader))]
        for descriptor, mapping in readers:
            if mapping:
                mapping.close()
            os.close(descriptor)
        return (
            bool(failures),
            (
                f"{len(failures)} of {len(readers)} readers of a frame that nobody has written since their"
                f" open failed: {failures}"
            ),
        )


run_reproduction(reproduce)
