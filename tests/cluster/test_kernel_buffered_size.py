"""The kernel's cached size includes the mount's buffered writes."""

import fcntl
import os
import struct
import termios
import time

from kernel_support import poll_attributes
from posix_support import open_descriptor


def get_cached_size(descriptor):
    return struct.unpack("i", fcntl.ioctl(descriptor, termios.FIONREAD, bytes(4)))[0]


def test_stat_does_not_lower_the_size_below_a_buffered_write(start_cluster):
    path = start_cluster(mount_count=1, mount_options="buffered_writes").mounts[0] / "file"
    path.touch()
    with poll_attributes(path, process_count=4), open_descriptor(path) as descriptor:
        for offset in range(300):
            os.pwrite(descriptor, b"x", offset)
            for _ in range(20):
                assert get_cached_size(descriptor) == offset + 1
                time.sleep(0.0002)
