"""Lock scenarios with one test body for a local directory and for mounts."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from lock_support import EXCLUSIVE, LOCK_APIS, UNLOCKED, set_lock
from posix_support import open_descriptor

EXCLUSIVE_CREATE_FLAGS = os.O_WRONLY | os.O_CREAT | os.O_EXCL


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


def is_locked_for_other_process(path):
    program = "import sys, lock_support; print(lock_support.is_locked(sys.argv[1]))"
    output = subprocess.check_output([sys.executable, "-c", program, path], cwd=Path(__file__).parent)
    return {b"True\n": True, b"False\n": False}[output]


def test_the_exit_of_a_child_keeps_the_lock_of_its_parent(views):
    created = os.open(views[0] / "file", EXCLUSIVE_CREATE_FLAGS)
    set_lock(created, EXCLUSIVE)
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE, pass_fds=[created]) as child:
        os.close(created)
        with open_descriptor(views[0] / "file") as descriptor:
            set_lock(descriptor, EXCLUSIVE)
            child.communicate()
            assert is_locked_for_other_process(views[1] / "file")


def test_each_close_of_an_exclusively_created_file_releases_posix_locks(views):
    created = os.open(views[0] / "file", EXCLUSIVE_CREATE_FLAGS)
    set_lock(created, EXCLUSIVE)
    os.close(os.dup(created))
    assert not is_locked_for_other_process(views[1] / "file")
    program = f"import fcntl; fcntl.lockf({created}, fcntl.LOCK_EX)"
    subprocess.run([sys.executable, "-c", program], pass_fds=[created], check=True)
    assert not is_locked_for_other_process(views[1] / "file")
    with open_descriptor(views[0] / "file") as descriptor:
        set_lock(descriptor, EXCLUSIVE)
        os.close(created)
        assert not is_locked_for_other_process(views[1] / "file")
