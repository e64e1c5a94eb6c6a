"""A mount that can use neither a file handle nor a descriptor still updates the kernel's attributes."""

import os

import pytest

from kernel_support import start_mount
from local_cluster import run_until_exit
from posix_support import open_descriptor


@pytest.fixture
def growing_paths(cluster):
    """The paths of a file on such a mount, where it is open, and on another one, which appends to it."""
    def append_records(stop_event):
        while not stop_event.is_set():
            os.write(writer, b"x")

    other_path = cluster.mounts[1] / "directory" / "file"
    other_path.parent.mkdir()
    prefix = ["setpriv", "--bounding-set=-dac_read_search,-sys_ptrace"]
    with start_mount(cluster, "restricted", prefix) as mount:
        path = mount / "directory" / "file"
        with open_descriptor(other_path, os.O_APPEND) as writer, open_descriptor(path):
            with run_until_exit([append_records]):
                yield path, other_path


def test_stat_of_a_growing_file_follows_a_foreign_chmod(growing_paths):
    path, other_path = growing_paths
    for mode in [0o600, 0o644] * 100:
        other_path.chmod(mode)
        assert path.stat().st_mode & 0o777 == mode


def test_link_of_a_growing_file_follows_a_foreign_link(growing_paths):
    path, other_path = growing_paths
    for _ in range(50):
        os.link(other_path, other_path.with_name("link"))
        path.unlink()
        os.link(path.with_name("link"), path)
        path.with_name("link").unlink()
