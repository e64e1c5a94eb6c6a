"""Offsets of holes and of directory entries. A test that takes `directory` also runs on the local disk."""

import ctypes
import mmap
import os
import random
import re
import struct
import tarfile
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import pytest

from kernel_support import LIBC
from local_cluster import run_command
from posix_support import MIB, open_descriptor, requires_shared_mappings

BLOCK_BYTES = 4096


@pytest.fixture(params=["local", "rw", "buffered_writes"])
def directory(request, work_directory, start_cluster):
    if request.param == "local":
        return work_directory
    return start_cluster(mount_count=1, mount_options=request.param).mounts[0]


def check_sparse_archive(directory, archive_path, expected_contents):
    run_command("tar", "--create", "--sparse", "--file", archive_path, "-C", directory, *expected_contents)
    run_command("tar", "--list", "--file", archive_path)
    with tarfile.open(archive_path) as archive:
        assert {member.name: archive.extractfile(member).read() for member in archive} == expected_contents


def test_sparse_archive_is_valid(directory, work_directory):
    generator = random.Random(1)
    expected_contents = {}
    with ExitStack() as stack:
        for index in range(20):
            descriptor = stack.enter_context(open_descriptor(directory / str(index)))
            content = bytearray(20 * BLOCK_BYTES + index)
            os.ftruncate(descriptor, len(content))
            for _ in range(2 * index):
                offset = generator.randrange(len(content) - 100)
                data = generator.randbytes(generator.randint(1, 100))
                os.pwrite(descriptor, data, offset)
                content[offset:offset + len(data)] = data
            expected_contents[str(index)] = content
        check_sparse_archive(directory, work_directory / "archive", expected_contents)


@requires_shared_mappings
@pytest.mark.parametrize("program", ["tar", "cp"])
def test_holes_do_not_hide_dirty_mapped_pages(directory, work_directory, program):
    with open_descriptor(directory / "file") as descriptor:
        os.ftruncate(descriptor, 8 * MIB)
        with mmap.mmap(descriptor, 8 * MIB) as mapping:
            mapping[MIB] = 1
            assert os.fstat(descriptor).st_blocks > 0
            assert os.lseek(descriptor, 0, os.SEEK_DATA) <= MIB
            mapping[3 * MIB] = 2
            assert os.lseek(descriptor, 3 * MIB, os.SEEK_HOLE) > 3 * MIB
            mapping[5 * MIB] = 3
            if program == "tar":
                check_sparse_archive(directory, work_directory / "archive", {"file": mapping[:]})
            else:
                run_command("cp", "--sparse=always", directory / "file", work_directory / "copy")
                assert (work_directory / "copy").read_bytes() == mapping[:]


def read_entries(descriptor):
    """Returns the name and the next offset of each entry of one getdents64 call."""
    buffer = ctypes.create_string_buffer(1 << 15)
    byte_count = LIBC.getdents64(descriptor, buffer, len(buffer))
    assert byte_count >= 0
    entries, records = [], buffer.raw[:byte_count]
    while records:
        _, next_offset, length = struct.unpack_from("QqH", records)
        entries.append((records[19:length].split(b"\0")[0].decode(), next_offset))
        records = records[length:]
    return entries


def read_remaining_entries(descriptor):
    return [entry for entries in iter(lambda: read_entries(descriptor), []) for entry in entries]


def test_distant_seek_is_exact_and_descriptors_share_a_memory_limit(start_cluster):
    cluster = start_cluster(mount_count=8)  # Each mount creates one name of a directory at a time.
    first, second, *_ = cluster.mounts
    (first / "names").mkdir()
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(lambda index: os.mknod(cluster.mounts[index % 8] / "names" / f"{index:0255}"),
                      range(17_000)))
    with ExitStack() as stack:
        def open_directory(mount):
            descriptor = os.open(mount / "names", os.O_RDONLY)
            stack.callback(os.close, descriptor)
            return descriptor

        descriptor = open_directory(first)
        entries = read_remaining_entries(descriptor)
        assert len({name for name, _ in entries}) == len(entries) == 17_002
        for name, _ in entries[2:50]:
            (second / "names" / name).unlink()
        (second / "names" / "added").touch()
        for resumed in (descriptor, open_directory(first), open_directory(second)):
            os.lseek(resumed, entries[49][1], os.SEEK_SET)
            assert [entry for entry in read_remaining_entries(resumed) if entry[0] != "added"] == entries[50:]

        def get_resident_bytes():
            status = Path(f"/proc/{cluster.get_process_id('mount', 0)}/status").read_text()
            return int(re.search(r"VmRSS:\s+(\d+)", status)[1]) * 1024

        initial_bytes = get_resident_bytes()
        with ThreadPoolExecutor(8) as pool:
            assert all(pool.map(read_entries, [open_directory(first) for _ in range(100)]))
        assert get_resident_bytes() - initial_bytes < 256 * MIB  # The listings take 520 MiB.
