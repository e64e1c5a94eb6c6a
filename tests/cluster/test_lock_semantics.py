"""Lock scenarios with one test body for a local directory and for mounts."""

import os

import pytest

from lock_support import EXCLUSIVE, LOCK_APIS, UNLOCKED, set_lock
from posix_support import open_descriptor


@pytest.fixture(params=["local", "mendfs"])
def views(request, work_directory):
    """Three paths of one directory. On mendfs each is on another mount."""
    if request.param == "local":
        return [work_directory] * 3
    return request.getfixturevalue("start_cluster")(mount_count=3).mounts


def replace_file(path):
    path.with_name("replacement").touch()
    path.with_name("replacement").rename(path)


@pytest.mark.parametrize("remover_index", [0, 2], ids=["by_holder", "by_third_mount"])
def test_the_next_holder_sees_the_link_count(views, remover_index):
    for index in range(60):
        api = LOCK_APIS[index % 3] if views[0] != views[1] else "flock"
        name = f"lock{index}"
        with open_descriptor(views[1] / name) as successor:
            with open_descriptor(views[0] / name) as holder:
                set_lock(holder, EXCLUSIVE, api)
                (os.unlink if index % 2 else replace_file)(views[remover_index] / name)
                if index % 4 < 2:
                    set_lock(holder, UNLOCKED, api)
            set_lock(successor, EXCLUSIVE, api, is_blocking=True)
            assert os.fstat(successor).st_nlink == 0, name


def test_the_next_holder_sees_an_unlink_that_preceded_the_lock(views):
    for name in map(str, range(20)):
        with open_descriptor(views[1] / name) as successor:
            with open_descriptor(views[0] / name) as holder:
                os.unlink(views[0] / name)
                set_lock(holder, EXCLUSIVE, "flock")
            set_lock(successor, EXCLUSIVE, "flock", is_blocking=True)
            assert os.fstat(successor).st_nlink == 0
