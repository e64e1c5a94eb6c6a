"""A mount's own writes, holes and truncations keep the stores to its mappings, and other mounts' changes."""

import fcntl
import mmap
import multiprocessing
import os
import struct
import time
from contextlib import ExitStack

import pytest

from kernel_support import poll_attributes, punch_hole, run_processes
from posix_support import MIB, open_descriptor, requires_shared_mappings

pytestmark = requires_shared_mappings


def test_unlock_saves_a_page_after_a_truncation_within_it(cluster):
    (cluster.mounts[0] / "file").write_bytes(bytes(8))
    with ExitStack() as stack:
        descriptors = [stack.enter_context(open_descriptor(mount / "file")) for mount in cluster.mounts]
        mappings = [stack.enter_context(mmap.mmap(descriptor, 8)) for descriptor in descriptors]
        for descriptor, mapping in list(zip(descriptors, mappings)) * 10:
            fcntl.flock(descriptor, fcntl.LOCK_EX)
            value = mapping[0]
            os.ftruncate(descriptor, 8)
            mapping[0] = value + 1
            fcntl.flock(descriptor, fcntl.LOCK_UN)
    assert (cluster.mounts[0] / "file").read_bytes()[0] == 20


@pytest.mark.parametrize("change_file", [lambda descriptor: os.ftruncate(descriptor, 1000),
                                         lambda descriptor: punch_hole(descriptor, 100, 8)],
                         ids=["truncation", "hole"])
def test_writeback_after_an_own_change_undoes_no_foreign_write(cluster, change_file):
    (cluster.mounts[0] / "file").write_bytes(b"." * 1000)
    descriptor = os.open(cluster.mounts[0] / "file", os.O_RDWR)
    with open_descriptor(cluster.mounts[1] / "file") as other, mmap.mmap(descriptor, 1000) as mapping:
        assert mapping[:1] == b"."
        change_file(descriptor)
        assert mapping[:1] == b"."
        os.pwrite(other, b"foreign", 500)
        mapping[:1] = b"A"
        mapping.flush()
        assert (os.pread(other, 1, 0), os.pread(other, 7, 500)) == (b"A", b"foreign")
    os.close(descriptor)


def test_writeback_keeps_an_append_that_preceded_the_page_read(cluster):
    path, other_path = (mount / "file" for mount in cluster.mounts)
    path.write_bytes(b"a" * 100)
    with open_descriptor(path) as descriptor, mmap.mmap(descriptor, 100) as mapping:
        with open_descriptor(other_path, os.O_APPEND) as other:
            os.write(other, b"b" * 100)
        mapping[:1] = b"X"
        mapping.flush()
    assert other_path.read_bytes() == b"X" + b"a" * 99 + b"b" * 100


@pytest.mark.sanitized
@pytest.mark.parametrize("method", ["append", "overwrite", "copy"])
def test_write_into_a_mapped_page_loses_no_store(cluster, method):
    def write_records():
        descriptor = os.open(path, os.O_WRONLY | (os.O_APPEND if method == "append" else 0))
        source = os.open(source_path, os.O_RDONLY)
        for _ in range(200):
            if method == "copy":
                assert os.copy_file_range(source, descriptor, 8, 0, 128) == 8
            else:
                assert os.pwrite(descriptor, b"record!\n", 128) == 8
            time.sleep(0.003)

    path, source_path = cluster.mounts[0] / "file", cluster.mounts[0] / "source"
    path.write_bytes(bytes(128 if method == "append" else 136))
    source_path.write_bytes(b"record!\n")
    writer = multiprocessing.Process(target=write_records)
    increment_count = 0
    with open_descriptor(path) as descriptor, mmap.mmap(descriptor, 8) as mapping:
        writer.start()
        while writer.is_alive():
            mapping[:] = struct.pack("Q", struct.unpack("Q", mapping)[0] + 1)
            increment_count += 1
            time.sleep(0.0005)
        mapping.flush()
    assert writer.exitcode == 0
    records = b"record!\n" * (200 if method == "append" else 1)
    expected = struct.pack("Q", increment_count) + bytes(120) + records
    assert (cluster.mounts[1] / "file").read_bytes() == expected


@pytest.mark.sanitized
def test_read_into_a_mapping_is_saved_beside_other_mappings(cluster):
    def copy_tiles(first_index):
        for offset in range(first_index * MIB, len(content), 4 * MIB):
            with open_descriptor(source_path) as source, open_descriptor(path) as output:
                with mmap.mmap(output, MIB, offset=offset) as mapping:
                    assert os.preadv(source, [mapping], offset) == MIB
                    mapping.flush()

    source_path, path = cluster.mounts[0] / "source", cluster.mounts[0] / "output"
    content = os.urandom(32 * MIB)
    source_path.write_bytes(content)
    path.touch()
    os.truncate(path, len(content))
    with poll_attributes(path, process_count=1):
        run_processes(cluster, *(lambda index=index: copy_tiles(index) for index in range(4)))
    is_equal = (cluster.mounts[1] / "output").read_bytes() == content
    assert is_equal


@pytest.mark.sanitized
def test_read_into_a_mapping_keeps_set_id_bits(cluster):
    source_path, path = cluster.mounts[0] / "source", cluster.mounts[0] / "output"
    source_path.write_bytes(b"new")
    path.write_bytes(b"old")
    path.chmod(0o6755)
    with open_descriptor(source_path) as source, open_descriptor(path) as output:
        with mmap.mmap(output, 3) as mapping:
            assert os.preadv(source, [mapping], 0) == 3
    assert (path.read_bytes(), path.stat().st_mode & 0o7777) == (b"new", 0o6755)
