"""The size that a kernel has cached never loses or hides what another mount has written."""

import ctypes
import errno
import fcntl
import mmap
import multiprocessing
import os

import pytest

from kernel_support import UNMAPPED_ADDRESS, make_servers_full, poll_attributes, submit_aio
from posix_support import MIB, open_descriptor

RECORD_BYTES = 16
RACE_STEP_COUNT = 400


@pytest.fixture
def buffer_address():
    with mmap.mmap(-1, 4096) as buffer:
        yield ctypes.addressof(ctypes.c_char.from_buffer(buffer))


def truncate_and_allocate(descriptor):
    os.posix_fallocate(descriptor, 0, 10)
    os.ftruncate(descriptor, 5)
    os.fchown(descriptor, 0, 0)


@pytest.mark.parametrize("flags, prepare", [(os.O_DIRECT, None), (0, None), (os.O_DIRECT | os.O_TRUNC, None),
                                            (os.O_DIRECT, truncate_and_allocate)])
def test_aio_write_from_a_bad_address_truncates_nothing(mounts, flags, prepare):
    (mounts[0] / "file").touch()
    with open_descriptor(mounts[1] / "file", flags) as descriptor:
        if prepare:
            prepare(descriptor)
        (mounts[0] / "file").write_bytes(b"x" * 8192)
        assert submit_aio(descriptor, True, UNMAPPED_ADDRESS, 4096, 8192) == -errno.EFAULT
        assert (mounts[0] / "file").read_bytes() == b"x" * 8192
        os.ftruncate(descriptor, 3)
        assert (mounts[0] / "file").read_bytes() == b"xxx"


def test_aio_write_on_a_full_volume_truncates_nothing(cluster, buffer_address):
    path = cluster.mounts[0] / "file"
    with open_descriptor(cluster.mounts[1] / "file", os.O_DIRECT) as descriptor:
        path.write_bytes(b"x" * MIB)
        make_servers_full(cluster)
        assert submit_aio(descriptor, True, buffer_address, 4096, MIB) == -errno.ENOSPC
        assert path.read_bytes() == b"x" * MIB


@pytest.mark.parametrize("flags", [0, os.O_DIRECT])
@pytest.mark.parametrize("lock_file", [fcntl.flock, fcntl.lockf])
def test_aio_read_and_append_flag_are_right_under_a_lock(cluster, buffer_address, flags, lock_file):
    writer_path, path = (mount / "file" for mount in cluster.mounts)
    with open_descriptor(path, flags) as descriptor:
        for size in (4096, 4097 * 3, 100, 0, 5000):
            writer_path.write_bytes(b"x" * size)
            lock_file(descriptor, fcntl.LOCK_EX)
            assert submit_aio(descriptor, False, buffer_address, 4096, 0) == min(size, 4096)
            os.pwritev(descriptor, [b"y"], 0, os.RWF_APPEND)
            lock_file(descriptor, fcntl.LOCK_UN)
            assert writer_path.read_bytes() == b"x" * size + b"y"


@pytest.mark.sanitized
@pytest.mark.parametrize("step", [RECORD_BYTES, -RECORD_BYTES])
def test_seek_end_is_current_beside_stat(mounts, step):
    with open_descriptor(mounts[0] / "file") as writer, open_descriptor(mounts[1] / "file") as seeker:
        with poll_attributes(mounts[1] / "file"):
            for size in range(MIB, MIB + step * RACE_STEP_COUNT, step):
                os.ftruncate(writer, size)
                assert os.lseek(seeker, 0, os.SEEK_END) == size


def allocate_prefix(descriptor, size):
    os.posix_fallocate(descriptor, 0, size)


@pytest.mark.sanitized
@pytest.mark.parametrize("resize", [os.ftruncate, allocate_prefix])
def test_stat_is_current_beside_a_resize_through_the_same_mount(mounts, resize):
    def extend_file():
        for size in range(RECORD_BYTES, RECORD_BYTES * RACE_STEP_COUNT, RECORD_BYTES):
            os.pwrite(writer, b"x", size - 1)
            acknowledged_size.value = size
            resize(resizer, size + 1)

    acknowledged_size = multiprocessing.RawValue(ctypes.c_int64, 0)
    with open_descriptor(mounts[0] / "file") as writer, open_descriptor(mounts[1] / "file") as resizer:
        process = multiprocessing.Process(target=extend_file)
        process.start()
        samples = []
        while process.is_alive():
            samples.append((acknowledged_size.value, os.fstat(resizer).st_size))
    assert process.exitcode == 0 and samples
    assert [(min_size, size) for min_size, size in samples if size < min_size] == []


def test_stat_beside_a_truncate_leaves_the_truncated_size(mounts):
    with open_descriptor(mounts[0] / "file") as descriptor, poll_attributes(mounts[0] / "file"):
        for _ in range(RACE_STEP_COUNT // 4):
            os.ftruncate(descriptor, MIB)
            os.ftruncate(descriptor, 1)
            assert os.lseek(descriptor, 0, os.SEEK_END) == 1


def test_alternating_seeks_and_writes_lose_no_record(cluster):
    paths = [mount / "file" for mount in cluster.mounts]
    records = [b"%015d\n" % index for index in range(RACE_STEP_COUNT)]
    with open_descriptor(paths[0]) as first, open_descriptor(paths[1]) as second, poll_attributes(paths[1]):
        for index, record in enumerate(records):
            os.lseek((first, second)[index % 2], 0, os.SEEK_END)
            os.write((first, second)[index % 2], record)
    assert paths[0].read_bytes() == b"".join(records)


def copy_with_sendfile(source):
    with open(os.memfd_create("copy"), "rb") as copy:
        while os.sendfile(copy.fileno(), source, copy.tell(), MIB):
            pass
        return os.pread(copy.fileno(), MIB, 0)


def test_sendfile_is_current_after_each_open_beside_stat(cluster):
    paths = [mount / "file" for mount in cluster.mounts]
    with open_descriptor(paths[0]) as writer, poll_attributes(paths[1]):
        for index in range(RACE_STEP_COUNT // 2):
            content = bytes([index]) * RECORD_BYTES * (1 + index // 2)
            os.pwrite(writer, content, 0)
            with open(paths[1], "rb") as file:
                assert copy_with_sendfile(file.fileno()) == content


@pytest.mark.parametrize("refresh", [os.fstat, lambda descriptor: fcntl.flock(descriptor, fcntl.LOCK_SH),
                                     lambda descriptor: os.lseek(descriptor, 0, os.SEEK_END)])
def test_sendfile_on_an_open_descriptor_is_current_after_a_request(cluster, refresh):
    with open_descriptor(cluster.mounts[1] / "file") as descriptor:
        for content in (b"old", b"new", b"new+tail", b"end"):
            (cluster.mounts[0] / "file").write_bytes(content)
            refresh(descriptor)
            assert copy_with_sendfile(descriptor) == content
