"""With -o cached_reads, a descriptor fails with ESTALE although its file has not been written since the open.

A frame is written, partly overwritten, published by rename and opened at once. Five seconds later, with the
cluster idle, a newer frame is renamed over it. --control writes the same bytes without the overwrite.
"""
import os
import time

from local_cluster import IS_CONTROL, PAGE_BYTES, get_errno_name, run_reproduction, start_cluster, start_mount

ROUND_COUNT = 3
IDLE_SECONDS = 5


def publish_frame(path, has_overwrite):
    expected = b"F" * (200 << 10) + b"T" * (56 << 10)
    with open(f"{path}.tmp", "wb", buffering=0) as file:
        if has_overwrite:
            file.write(b"T" * (256 << 10))
            os.pwrite(file.fileno(), b"F" * (200 << 10), 0)
        else:
            file.write(expected)
    os.rename(f"{path}.tmp", path)
    return expected


def find_bug():
    errors = []
    with start_cluster() as cluster, start_mount(cluster, "cached", "cached_reads") as reader_mount:
        for index in range(ROUND_COUNT):
            expected = publish_frame(f"{cluster.mounts[0]}/frame{index}", has_overwrite=not IS_CONTROL)
            with open(f"{reader_mount}/frame{index}", "rb", buffering=0) as file:
                assert file.read(PAGE_BYTES) == expected[:PAGE_BYTES]
                time.sleep(IDLE_SECONDS)
                publish_frame(f"{cluster.mounts[0]}/frame{index}", has_overwrite=False)
                try:
                    assert os.pread(file.fileno(), len(expected), 0) == expected
                except OSError as error:
                    errors.append(get_errno_name(error))
    return errors and f"{len(errors)} of {ROUND_COUNT} reads of an unchanged file failed: {errors}"


run_reproduction(find_bug)
