"""Another mount sees the link count of a replaced file as soon as the rename has returned."""

import os

import pytest


@pytest.mark.parametrize("flags", [os.O_RDONLY, os.O_PATH], ids=["O_RDONLY", "O_PATH"])
@pytest.mark.parametrize("other_name_count", [0, 1])
def test_descriptor_shows_the_link_count_after_a_foreign_rename(start_cluster, flags, other_name_count):
    publisher, observer = start_cluster(mount_count=2).mounts
    for index in range(20):
        name = f"frame{index}"
        (publisher / name).write_bytes(b"old")
        (publisher / f"{name}.tmp").write_bytes(b"new")
        if other_name_count:
            os.link(publisher / name, publisher / f"{name}.backup")
        descriptor = os.open(observer / name, flags)
        try:
            os.rename(publisher / f"{name}.tmp", publisher / name)
            assert os.fstat(descriptor).st_nlink == other_name_count, name
        finally:
            os.close(descriptor)
