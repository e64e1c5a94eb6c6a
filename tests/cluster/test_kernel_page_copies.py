"""The mount has a copy of each page that the kernel has read, so it can merge stores with a foreign write."""

import mmap
import os
import signal
from contextlib import contextmanager
from pathlib import Path

import pytest

from kernel_support import map_file, needs_page_read, start_mount, unmap_file
from local_cluster import run_command, wait_until
from posix_support import MIB, open_descriptor, requires_shared_mappings

pytestmark = requires_shared_mappings
MEMORY_LIMIT = 64 * MIB


@contextmanager
def start_mount_with_temporary_directory(cluster, temporary_directory, command_prefix=()):
    """Yields the mount point and the process id."""
    id_path = cluster.directory / "process_id"
    prefix = ["sh", "-c", 'echo $$ >"$0"; exec "$@"', id_path, "env", f"TMPDIR={temporary_directory}"]
    with start_mount(cluster, "mapping-mount", [*prefix, *command_prefix]) as mount:
        yield mount, int(id_path.read_text())


@contextmanager
def map_and_read_file(path, size):
    """Yields a mapping without a descriptor, after the kernel has read each page."""
    path.write_bytes(b"a" * size)
    with open_descriptor(path) as descriptor:
        mapping = map_file(descriptor, size)
    try:
        assert mapping[::mmap.PAGESIZE] == b"a" * (size // mmap.PAGESIZE)
        yield mapping
    finally:
        unmap_file(mapping)


def write_beside_stopped_mount(process_id, path, content, offset):
    with open_descriptor(path) as descriptor:
        os.kill(process_id, signal.SIGSTOP)
        try:
            os.pwrite(descriptor, content, offset)
        finally:
            os.kill(process_id, signal.SIGCONT)


def wait_for_suffix(path, expected):
    with open_descriptor(path, os.O_RDONLY) as descriptor:
        offset = os.fstat(descriptor).st_size - len(expected)
        wait_until(lambda: os.pread(descriptor, len(expected), offset) == expected, "both changes are stored")


def get_temporary_file_size(process_id, temporary_directory):
    [size] = [link.stat().st_size for link in Path(f"/proc/{process_id}/fd").iterdir()
              if os.path.realpath(link).startswith(f"{temporary_directory}/")]
    return size


def test_store_beyond_the_memory_limit_survives_a_write_beside_a_stopped_mount(start_cluster):
    cluster = start_cluster(mount_count=1)
    size, other_path = MEMORY_LIMIT + 2 * MIB, cluster.mounts[0] / "file"
    directory = cluster.directory / "temporary"
    directory.mkdir()
    with start_mount_with_temporary_directory(cluster, directory) as (mount, process_id):
        with map_and_read_file(mount / "file", size) as mapping:
            mapping[size - 2] = b"A"
            write_beside_stopped_mount(process_id, other_path, b"B", size - 1)
            assert mapping[size - 2:] == b"AB"
            assert 2 * MIB <= get_temporary_file_size(process_id, directory) < MEMORY_LIMIT
        wait_for_suffix(other_path, b"aAB")
        wait_until(lambda: get_temporary_file_size(process_id, directory) == 0, "the copies are freed")
    assert not list(directory.iterdir())


@pytest.mark.parametrize("fault", ["missing_directory", "full_directory", "file_size_limit"])
def test_pages_are_dropped_before_their_copies_without_a_temporary_file(start_cluster, request, fault):
    cluster = start_cluster(mount_count=1)
    size, other_path = 2 * MEMORY_LIMIT + 2 * MIB, cluster.mounts[0] / "file"
    directory = cluster.directory / "temporary"
    if fault != "missing_directory":
        directory.mkdir()
    if fault == "full_directory":
        run_command("mount", "-t", "tmpfs", "-o", "size=64k", "tmpfs", directory)
        request.addfinalizer(lambda: run_command("umount", "--lazy", directory))
    prefix = ["prlimit", f"--fsize={MIB}"] if fault == "file_size_limit" else []
    with start_mount_with_temporary_directory(cluster, directory, prefix) as (mount, process_id):
        with map_and_read_file(mount / "file", size) as mapping:
            wait_until(lambda: needs_page_read(mapping, 0), "the pages are dropped")
            mapping[size - 2] = b"A"
            write_beside_stopped_mount(process_id, other_path, b"B", size - 1)
            assert mapping[size - 2:] == b"AB"
        wait_for_suffix(other_path, b"aAB")


def test_later_write_replaces_only_the_same_byte_of_a_store_after_the_last_close(cluster):
    path, other_path = (mount / "file" for mount in cluster.mounts)
    with map_and_read_file(path, mmap.PAGESIZE) as mapping:
        mapping[mmap.PAGESIZE - 2:] = b"AA"
        write_beside_stopped_mount(cluster.get_process_id("mount", 0), other_path, b"B", mmap.PAGESIZE - 1)
        assert mapping[mmap.PAGESIZE - 2:] == b"AB"
    wait_for_suffix(other_path, b"aAB")
