"""A read or write of up to 1 MiB is atomic on a mount whose requests hold only 256 pages."""

import array
import mmap
import os
import resource
import signal
import subprocess
from contextlib import contextmanager
from pathlib import Path

import pytest

from kernel_support import LIBC, UNMAPPED_ADDRESS, get_address, run_processes
from known_issues import check_promise, expect_failure
from local_cluster import MENDFS_BINARY, run_until_exit, wait_until
from posix_support import MIB, open_descriptor

# Hides the sysctl behind a read-only file, in the mount namespace of the mount's process only.
START_SCRIPT = """
sysctl_path=/proc/sys/fs/fuse/max_pages_limit
if [ -e $sysctl_path ]; then mount --bind -o ro "$0" $sysctl_path; fi
exec "$@"
"""


@contextmanager
def mount_with_small_requests(cluster, options="rw", prefix=()):
    (limit_path := cluster.directory / "max_pages_limit").write_text("256")
    (mount_point := cluster.directory / "small").mkdir()
    with subprocess.Popen(["unshare", "--mount", "sh", "-ec", START_SCRIPT, limit_path, *prefix,
                           MENDFS_BINARY, "mount", "--foreground", "--config", cluster.config, "-o", options,
                           mount_point]) as process:
        path = Path(f"/proc/{process.pid}/root{mount_point}")
        try:
            wait_until(path.is_mount, "the mount has started")
            yield path
        finally:
            process.send_signal(signal.SIGKILL if prefix else signal.SIGTERM)


def make_unaligned_buffers(byte):
    mapping = mmap.mmap(-1, MIB + 1)
    mapping.write(byte * (MIB + 1))
    return [memoryview(mapping)[1:]]


def make_small_buffers(byte):
    return [bytearray(byte) for _ in range(1024)]


def count_torn_reads(write_path, read_path, make_buffers):
    def write_repeatedly(stop_event):
        while not stop_event.is_set():
            for buffers in versions:
                assert os.pwritev(writer, buffers, 0) == length

    def is_read_torn():
        assert os.preadv(reader, output, 0) == length
        return b"".join(output) not in (b"a" * length, b"b" * length)

    versions, output = [make_buffers(b"a"), make_buffers(b"b")], make_buffers(b"-")
    length = write_path.write_bytes(b"".join(versions[0]))
    with open_descriptor(write_path) as writer, open_descriptor(read_path) as reader:
        with run_until_exit([write_repeatedly]):
            return sum(is_read_torn() for _ in range(300))


@pytest.mark.parametrize("make_buffers", [make_unaligned_buffers, make_small_buffers])
@pytest.mark.parametrize("is_write_split", [False, True])
def test_split_call_is_atomic(cluster, make_buffers, is_write_split):
    with mount_with_small_requests(cluster) as mount:
        paths = [mount / "file", cluster.mounts[0] / "file"]
        assert count_torn_reads(*(paths if is_write_split else paths[::-1]), make_buffers) == 0


@expect_failure("the parts of a call equal separate calls", is_race=True)
def test_split_write_is_atomic_without_thread_ids(cluster):
    with mount_with_small_requests(cluster, prefix=["unshare", "--pid", "--fork", "--kill-child"]) as mount:
        torn_count = count_torn_reads(mount / "file", cluster.mounts[0] / "file", make_small_buffers)
    check_promise(torn_count == 0, "a read has seen a part of a write")


def test_split_appends_of_two_mounts_do_not_interleave(cluster):
    def append_records(path, byte):
        with open_descriptor(path, os.O_APPEND) as descriptor:
            for _ in range(50):
                assert os.writev(descriptor, make_small_buffers(byte)) == 1024

    (path := cluster.mounts[0] / "file").touch()
    with mount_with_small_requests(cluster) as mount:
        run_processes(cluster, lambda: append_records(mount / "file", b"a"),
                      lambda: append_records(path, b"b"))
    content = path.read_bytes()
    assert sorted(content[offset:offset + 1024] for offset in range(0, len(content), 1024)) == (
        [b"a" * 1024] * 50 + [b"b" * 1024] * 50)


@pytest.mark.parametrize("options", ["rw", "buffered_writes"])
def test_split_calls_keep_their_bytes_and_offsets(cluster, options):
    content = os.urandom(3 * 700)
    with mount_with_small_requests(cluster, options) as mount, open_descriptor(mount / "file") as descriptor:
        for offset in range(0, len(content), 700):
            assert os.writev(descriptor, [bytes([value]) for value in content[offset:offset + 700]]) == 700
        os.fsync(descriptor)
        assert (cluster.mounts[0] / "file").read_bytes() == content
        for length in (1024, 700, 512, 256, 1):
            os.lseek(descriptor, -length, os.SEEK_END)
            buffers = make_small_buffers(b"-")
            assert os.readv(descriptor, buffers) == length
            assert b"".join(buffers[:length]) == content[-length:]


def test_split_write_ends_at_the_limit_of_the_file_size(cluster):
    def write_beyond_the_limit():
        resource.setrlimit(resource.RLIMIT_FSIZE, (600, 600))
        with open_descriptor(mount / "file") as descriptor:
            assert os.writev(descriptor, make_small_buffers(b"a")) == 600

    with mount_with_small_requests(cluster) as mount:
        run_processes(cluster, write_beyond_the_limit)
    assert (cluster.mounts[0] / "file").read_bytes() == b"a" * 600


def test_read_after_a_split_read_with_an_invalid_buffer_is_current(cluster):
    (path := cluster.mounts[0] / "file").write_bytes(b"a" * 512)
    buffer = bytearray(1)
    vectors = array.array("Q", [get_address(buffer), 1] * 256 + [UNMAPPED_ADDRESS, 256])
    with mount_with_small_requests(cluster) as mount, open_descriptor(mount / "file") as descriptor:
        assert LIBC.readv(descriptor, vectors.tobytes(), 257) == 256
        path.write_bytes(b"b" * 512)
        assert os.read(descriptor, 256) == b"b" * 256
