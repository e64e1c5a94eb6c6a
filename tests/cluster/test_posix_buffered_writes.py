"""The mount option buffered_writes, under which fsync and close are the acknowledgment."""

import errno
import fcntl
import os
import random

import pytest

from local_cluster import kill_processes, wait_until
from posix_support import MIB, expect_errno, open_descriptor


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(mount_options="buffered_writes")


@pytest.mark.sanitized
def test_the_same_mount_sees_every_write(cluster):
    generator = random.Random(1)
    path = cluster.mounts[0] / "file"
    expected = bytearray()
    with open_descriptor(path) as first, open_descriptor(path) as second:
        for _ in range(2000):
            offset = generator.choice([len(expected), len(expected), generator.randrange(len(expected) + 1)])
            content = generator.randbytes(generator.choice([1, 100, 5000]))
            assert os.pwrite(generator.choice([first, first, second]), content, offset) == len(content)
            expected[offset:offset + len(content)] = content
            match generator.randrange(20):
                case 0:
                    assert os.pread(second, len(content), offset) == content
                case 1:
                    assert path.stat().st_size == len(expected)
                case 2:
                    assert os.lseek(first, 0, os.SEEK_END) == len(expected)
                case 3:
                    del expected[-50:]
                    os.ftruncate(second, len(expected))
    assert (cluster.mounts[1] / "file").read_bytes() == expected


@pytest.mark.parametrize("acknowledge", [
    os.fsync, lambda descriptor: os.close(os.dup(descriptor)),
    lambda descriptor: fcntl.flock(descriptor, fcntl.LOCK_UN)], ids=["fsync", "close", "unlock"])
def test_acknowledged_writes_survive_a_crash_of_the_mount(cluster, acknowledge):
    content = os.urandom(3 * MIB + 4096)
    descriptor = os.open(cluster.mounts[0] / "file", os.O_WRONLY | os.O_CREAT | os.O_EXCL)
    for offset in range(0, len(content), 4096):
        os.write(descriptor, content[offset:offset + 4096])
    acknowledge(descriptor)
    kill_processes([cluster.get_process_id("mount", 0)])
    with expect_errno(errno.ENOTCONN):
        os.close(descriptor)
    assert (cluster.mounts[1] / "file").read_bytes() == content


def test_other_mounts_see_a_write_without_an_acknowledgment(cluster):
    with open_descriptor(cluster.mounts[0] / "file") as descriptor:
        os.write(descriptor, b"content")
        wait_until(lambda: (cluster.mounts[1] / "file").read_bytes() == b"content", "the background write")


@pytest.mark.parametrize("flag", [os.O_APPEND, os.O_SYNC, os.O_DSYNC, os.O_DIRECT])
def test_open_flags_bypass_the_buffer(cluster, flag):
    with open_descriptor(cluster.mounts[0] / "file", flag) as descriptor:
        os.write(descriptor, b"content")
        assert (cluster.mounts[1] / "file").read_bytes() == b"content"


def test_a_failed_write_is_reported_by_write_fsync_and_close(cluster):
    descriptor = os.open(cluster.mounts[0] / "file", os.O_WRONLY | os.O_CREAT)
    os.write(descriptor, b"first")
    os.fsync(descriptor)
    with cluster.kill_temporarily(0, 1):
        assert os.write(descriptor, b"second") == 6
        with pytest.raises(OSError) as raised:
            os.fsync(descriptor)
    assert raised.value.errno in (errno.EROFS, errno.EIO)
    with pytest.raises(OSError):
        os.write(descriptor, b"third")
    with expect_errno(errno.EIO):
        os.close(descriptor)
    cluster.wait_for_heal()
    assert (cluster.mounts[1] / "file").read_bytes() in (b"first", b"firstsecond")


def test_the_writers_own_calls_do_not_flush(cluster):
    def keeps_its_write(descriptor):
        offset = os.lseek(descriptor, 0, os.SEEK_END)
        old_time = os.fstat(descriptor).st_mtime_ns
        os.write(descriptor, b"header, body")
        os.pwrite(descriptor, b"HEADER", offset)
        status = os.fstat(descriptor)
        assert status.st_size == os.lseek(descriptor, 0, os.SEEK_END) == offset + 12
        assert status.st_mtime_ns > old_time
        assert os.pread(descriptor, 4096, offset - 4) == b"bodyHEADER, body"
        is_kept = (cluster.mounts[1] / "file").stat().st_size == offset
        os.fsync(descriptor)
        return is_kept

    (cluster.mounts[0] / "file").write_bytes(b"body")
    with open_descriptor(cluster.mounts[0] / "file") as descriptor:
        # The buffer sends a write after 0.1 s, which a slow machine may need for these calls.
        wait_until(lambda: keeps_its_write(descriptor), "a write that stays in the buffer")


@pytest.mark.sanitized
def test_the_writer_reads_buffered_and_foreign_bytes(cluster):
    generator = random.Random(2)
    expected = bytearray()

    def write_at(descriptor, offset):
        content = generator.randbytes(generator.choice([1, 100, 5000]))
        os.pwrite(descriptor, content, offset)
        expected.extend(bytes(max(offset - len(expected), 0)))
        expected[offset:offset + len(content)] = content

    paths = [mount / "file" for mount in cluster.mounts]
    with open_descriptor(paths[0]) as own, open_descriptor(paths[1]) as other:
        for _ in range(500):
            write_at(own, max(len(expected) + generator.choice([0, 0, -50, -9000, 70]), 0))
            if generator.randrange(10) == 0:
                write_at(other, len(expected) + 10)
                os.fsync(other)
            offset = max(len(expected) - generator.randrange(-100, 12000), 0)
            length = generator.randrange(1, 8000)
            assert os.pread(own, length, offset) == expected[offset:offset + length]
            assert os.fstat(own).st_size == len(expected)
    assert (cluster.mounts[1] / "file").read_bytes() == expected
