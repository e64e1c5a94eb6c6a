"""Reads, writes, mappings and sparse files, seen from two mounts."""

import ctypes
import errno
import fcntl
import mmap
import os
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from posix_support import (MIB, expect_errno, open_descriptor, requires_large_requests,
                           requires_shared_mappings)

KEEP_SIZE = 0x01
PUNCH_HOLE = 0x02
COLLAPSE_RANGE = 0x08
ZERO_RANGE = 0x10


def call_fallocate(descriptor, mode, offset, length):
    libc = ctypes.CDLL(None, use_errno=True)
    if libc.fallocate(descriptor, mode, ctypes.c_int64(offset), ctypes.c_int64(length)) != 0:
        raise OSError(ctypes.get_errno(), "fallocate failed")


def make_unaligned_buffer(size):
    return memoryview(mmap.mmap(-1, size + 1))[1:]


def test_open_descriptor_sees_each_change_from_another_mount(directories):
    first, second = directories
    with open_descriptor(first / "file") as writer, open_descriptor(second / "file") as reader:
        for size in (10, 5000, 3):
            content = os.urandom(size)
            os.ftruncate(writer, 0)
            os.pwrite(writer, content, 0)
            assert os.pread(reader, MIB, 0) == content
            assert os.fstat(reader).st_size == size
            assert os.lseek(reader, 0, os.SEEK_END) == size
        os.fsync(writer)
        os.fdatasync(writer)


def test_open_with_truncation_empties_the_file(directories):
    first, second = directories
    (first / "file").write_bytes(b"long content")
    (second / "file").write_bytes(b"short")
    assert (first / "file").read_bytes() == b"short"


def test_replaced_file_stays_readable_and_writable(directories):
    first, second = directories
    with open_descriptor(first / "file") as descriptor:
        os.write(descriptor, b"old")
        (second / "temporary").write_bytes(b"new")
        (second / "temporary").rename(second / "file")
        os.write(descriptor, b"er")
        assert os.pread(descriptor, 100, 0) == b"older"
        assert (first / "file").read_bytes() == b"new"


def test_racing_creates_open_the_same_file(directories):
    def create_files(directory):
        inode_numbers = []
        for index in range(200):
            with open_descriptor(directory / str(index)) as descriptor:
                inode_numbers.append(os.fstat(descriptor).st_ino)
        return inode_numbers

    with ThreadPoolExecutor() as pool:
        first_numbers, second_numbers = pool.map(create_files, directories)
    assert first_numbers == second_numbers


@pytest.mark.parametrize(("record_size", "record_count"), [
    (100, 100), (MIB - 4095, 8), pytest.param(MIB, 8, marks=requires_large_requests)])
def test_appends_from_two_mounts_are_atomic(directories, record_size, record_count):
    def append_records(writer_index):
        record = make_unaligned_buffer(record_size)
        record[:] = bytes([writer_index]) * record_size
        with open_descriptor(directories[writer_index % 2] / "log", os.O_APPEND) as descriptor:
            for _ in range(record_count):
                assert os.write(descriptor, record) == record_size

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(append_records, range(4)))
    content = (directories[0] / "log").read_bytes()
    records = [content[offset:offset + record_size] for offset in range(0, len(content), record_size)]
    assert all(record.count(record[0]) == record_size for record in records)
    assert sorted(record[0] for record in records) == sorted([0, 1, 2, 3] * record_count)


@requires_large_requests
@pytest.mark.parametrize("buffer_count", [1, 1024])
def test_unaligned_reads_and_writes_of_one_mebibyte_are_atomic(directories, buffer_count):
    def write_versions(descriptor):
        buffers = [make_unaligned_buffer(MIB // buffer_count) for _ in range(buffer_count)]
        for version in range(1, 40):
            for buffer in buffers:
                buffer[:] = bytes([version]) * len(buffer)
            assert os.pwritev(descriptor, buffers, 0) == MIB

    first, second = directories
    buffers = [make_unaligned_buffer(MIB // buffer_count) for _ in range(buffer_count)]
    with open_descriptor(first / "file") as writer, open_descriptor(second / "file") as reader:
        os.ftruncate(writer, MIB)
        with ThreadPoolExecutor() as pool:
            writes = pool.submit(write_versions, writer)
            while not writes.done():
                assert os.preadv(reader, buffers, 0) == MIB
                content = b"".join(buffers)
                assert content.count(content[0]) == MIB
            writes.result()


def test_append_flag_set_after_open_appends(directories):
    first, second = directories
    with open_descriptor(first / "log") as descriptor:
        fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_APPEND)
        (second / "log").write_bytes(b"one ")
        os.write(descriptor, b"two")
    assert (second / "log").read_bytes() == b"one two"


def test_copy_file_range_copies_current_bytes(directories):
    first, second = directories
    (first / "source").write_bytes(b"old")
    with open_descriptor(first / "source") as source, open_descriptor(first / "copy") as copy:
        for content in (b"one", b"two"):
            (second / "source").write_bytes(content)
            assert os.copy_file_range(source, copy, 3, 0, 0) == 3
            assert (second / "copy").read_bytes() == content


@pytest.mark.parametrize("flags", [
    mmap.MAP_PRIVATE, pytest.param(mmap.MAP_SHARED, marks=requires_shared_mappings)])
def test_read_stays_current_while_the_file_is_mapped(directories, flags):
    first, second = directories
    content = os.urandom(3 * MIB)
    (first / "file").write_bytes(content)
    with open_descriptor(first / "file") as reader, open_descriptor(second / "file") as writer:
        with mmap.mmap(reader, 0, flags, mmap.PROT_READ) as mapping:
            assert mapping[:] == content
            os.pwrite(writer, b"changed", 0)
            assert os.pread(reader, 7, 0) == b"changed"
    with open_descriptor(first / "file") as reader, mmap.mmap(reader, 0, flags, mmap.PROT_READ) as mapping:
        assert mapping[:7] == b"changed"


@requires_shared_mappings
def test_msync_saves_a_shared_mapping(directories):
    first, second = directories
    (first / "file").write_bytes(b"0123456789")
    with open_descriptor(first / "file", os.O_APPEND) as descriptor, mmap.mmap(descriptor, 0) as mapping:
        mapping[2:4] = b"ab"
        mapping.flush()
        assert (second / "file").read_bytes() == b"01ab456789"


def test_binary_runs_and_its_replacement_runs(directories):
    first, second = directories
    for program, expected_status in (("/bin/true", 0), ("/bin/false", 1)):
        shutil.copy(program, first / "program")
        assert subprocess.run([second / "program"], check=False).returncode == expected_status


def test_seek_finds_holes_and_data(directories):
    first, second = directories
    with open_descriptor(first / "file") as writer, open_descriptor(second / "file") as reader:
        os.pwrite(writer, b"a" * 100, 5000)
        os.pwrite(writer, b"b" * 100, 5100)
        os.pwrite(writer, b"c" * 100, 1 << 40)
        assert os.lseek(reader, 0, os.SEEK_HOLE) == 0
        assert os.lseek(reader, 0, os.SEEK_DATA) == 4096
        assert os.lseek(reader, 5050, os.SEEK_DATA) == 5050
        assert os.lseek(reader, 5050, os.SEEK_HOLE) == 8192
        assert os.lseek(reader, 8192, os.SEEK_DATA) == 1 << 40
        assert os.lseek(reader, 1 << 40, os.SEEK_HOLE) == (1 << 40) + 100
        with expect_errno(errno.ENXIO):
            os.lseek(reader, (1 << 40) + 100, os.SEEK_HOLE)
        os.ftruncate(writer, 1 << 30)
        with expect_errno(errno.ENXIO):
            os.lseek(reader, 8192, os.SEEK_DATA)


def test_seek_walks_every_page_of_a_fragmented_file(directories):
    first, second = directories
    offsets = range(8192, 1300 * 8192, 8192)
    with open_descriptor(first / "file") as writer, open_descriptor(second / "file") as reader:
        for offset in offsets:
            os.pwrite(writer, b"x" * 10, offset)
        for offset in offsets:
            assert os.lseek(reader, offset - 4096, os.SEEK_DATA) == offset
            assert os.lseek(reader, offset, os.SEEK_HOLE) == min(offset + 4096, offsets[-1] + 10)
        call_fallocate(writer, PUNCH_HOLE | KEEP_SIZE, 0, offsets[-1])
        assert os.lseek(reader, 0, os.SEEK_DATA) == offsets[-1]
        assert os.fstat(reader).st_blocks == 1


def test_punched_hole_reads_as_zeros_and_frees_blocks(directories):
    first, second = directories
    content = os.urandom(3 * MIB)
    (first / "file").write_bytes(content)
    with open_descriptor(first / "file") as descriptor:
        call_fallocate(descriptor, PUNCH_HOLE | KEEP_SIZE, 100, 2 * MIB)
        call_fallocate(descriptor, PUNCH_HOLE | KEEP_SIZE, 3 * MIB - 1, MIB)
        assert os.lseek(descriptor, 0, os.SEEK_HOLE) == 4096
    expected_content = content[:100] + bytes(2 * MIB) + content[2 * MIB + 100:-1] + b"\0"
    assert (second / "file").read_bytes() == expected_content
    assert (second / "file").stat().st_blocks * 512 <= MIB


def test_fallocate_extends_and_never_shrinks(directories):
    first, second = directories
    (first / "file").write_bytes(b"content")
    with open_descriptor(first / "file") as descriptor:
        call_fallocate(descriptor, 0, 0, 3)
        call_fallocate(descriptor, KEEP_SIZE, 0, 100)
        assert (second / "file").read_bytes() == b"content"
        call_fallocate(descriptor, 0, 5, 5)
        assert (second / "file").read_bytes() == b"content\0\0\0"
        call_fallocate(descriptor, ZERO_RANGE, 4, 8)
        assert (second / "file").read_bytes() == b"cont" + bytes(8)


def test_unsupported_calls_fail_with_the_documented_errno(directories):
    directory = directories[0]
    (directory / "other").touch()
    with open_descriptor(directory / "file") as descriptor:
        with expect_errno(errno.EOPNOTSUPP):
            call_fallocate(descriptor, COLLAPSE_RANGE, 0, 4096)
        with expect_errno(errno.ENOTTY):
            fcntl.ioctl(descriptor, 0x7A00)
        clone_request = 0x40049409
        with expect_errno(errno.EOPNOTSUPP):
            fcntl.ioctl(descriptor, clone_request, descriptor)
    with expect_errno(errno.EOPNOTSUPP):
        os.open(directory, os.O_TMPFILE | os.O_WRONLY)
    libc = ctypes.CDLL(None, use_errno=True)
    exchange_flag = 2
    assert libc.renameat2(0, bytes(directory / "file"), 0, bytes(directory / "other"), exchange_flag) == -1
    assert ctypes.get_errno() == errno.EINVAL
