"""Users other than root are held to owners, modes and groups. Paths are relative to a test directory."""

import errno
import os
import shutil
import stat
import subprocess
from pathlib import Path

import pytest

from posix_support import expect_errno, open_descriptor, switch_user

OWNER, OTHER = 60001, 60002
TEAM_GROUP = 60100


@pytest.fixture(autouse=True)
def working_directory(directories, monkeypatch):
    directories[0].chmod(0o777)
    monkeypatch.chdir(directories[0])


def create_owned(name, mode, create=os.mknod):
    create(name)
    os.chown(name, OWNER, TEAM_GROUP)
    os.chmod(name, mode)
    return Path(name)


def get_permissions(path):
    return stat.S_IMODE(os.stat(path).st_mode)


def test_open_follows_owner_group_and_other_bits():
    path = create_owned("file", 0o640)
    with switch_user(OWNER):
        path.write_bytes(b"content")
    with switch_user(OTHER, [*range(1000, 1200), TEAM_GROUP]):
        assert path.read_bytes() == b"content"
        assert not os.access(path, os.W_OK)
        for flags in (os.O_WRONLY, os.O_RDWR, os.O_RDONLY | os.O_TRUNC):
            with expect_errno(errno.EACCES):
                os.open(path, flags)
        with expect_errno(errno.EACCES):
            os.truncate(path, 0)
    with switch_user(OTHER), expect_errno(errno.EACCES):
        path.read_bytes()


def test_chmod_from_another_mount_applies_at_once(directories):
    directory = create_owned("directory", 0o755, os.mkdir)
    (directory / "file").touch()
    for mode, is_accessible in ((0o755, True), (0o700, False), (0o711, True)):
        (directories[1] / "directory").chmod(mode)
        with switch_user(OTHER):
            assert os.access(directory / "file", os.R_OK) == is_accessible


def test_directory_bits_guard_listing_search_and_changes():
    directory = create_owned("directory", 0o741, os.mkdir)
    (directory / "file").touch()
    with switch_user(OTHER):
        (directory / "file").stat()
        for operation in (directory.joinpath("file").unlink, directory.joinpath("new").mkdir):
            with expect_errno(errno.EACCES):
                operation()
        with expect_errno(errno.EACCES):
            os.listdir(directory)
    with switch_user(OTHER, [TEAM_GROUP]):
        assert os.listdir(directory) == ["file"]
        with expect_errno(errno.EACCES):
            (directory / "file").stat()
        with expect_errno(errno.EACCES):
            os.chdir(directory)


def test_descriptor_keeps_its_rights_after_chmod():
    with switch_user(OWNER), open_descriptor("file") as descriptor:
        os.fchmod(descriptor, 0)
        os.write(descriptor, b"content")
        os.ftruncate(descriptor, 4)
        assert os.pread(descriptor, 100, 0) == b"cont"


def test_execution_needs_the_execute_bit_only():
    create_owned("program", 0o701, lambda name: shutil.copy("/bin/true", name))
    subprocess.run(["./program"], user=OTHER, group=OTHER, extra_groups=[], check=True)
    os.chmod("program", 0o704)
    with expect_errno(errno.EACCES):
        subprocess.run(["./program"], user=OTHER, group=OTHER, extra_groups=[], check=False)


def test_only_the_owner_changes_mode_group_and_times():
    path = create_owned("file", 0o666)
    with switch_user(OTHER):
        os.utime(path)
        for change in (lambda: path.chmod(0o777), lambda: os.chown(path, -1, OTHER),
                       lambda: os.utime(path, (1, 1))):
            with expect_errno(errno.EPERM):
                change()
    with switch_user(OWNER):
        os.chown(path, OWNER, OWNER)
        for user_id, group_id in ((OTHER, -1), (-1, TEAM_GROUP)):
            with expect_errno(errno.EPERM):
                os.chown(path, user_id, group_id)


def test_sticky_directory_protects_the_files_of_others():
    os.chmod(".", 0o1777)
    path = create_owned("file", 0o666)
    with switch_user(OTHER):
        Path("own").touch()
        for operation in (path.unlink, lambda: path.rename("moved"), lambda: Path("own").rename(path)):
            with expect_errno(errno.EPERM):
                operation()
    with switch_user(OWNER):
        path.unlink()


def test_setgid_directory_passes_on_its_group():
    directory = create_owned("directory", 0o2777, os.mkdir)
    with switch_user(OTHER):
        (directory / "file").touch()
        (directory / "child").mkdir()
    assert (directory / "file").stat().st_gid == (directory / "child").stat().st_gid == TEAM_GROUP
    assert get_permissions(directory / "child") & stat.S_ISGID


@pytest.mark.parametrize(
    "change",
    [
        lambda descriptor: os.write(descriptor, b"content"),
        lambda descriptor: os.ftruncate(descriptor, 10),
        lambda descriptor: os.posix_fallocate(descriptor, 0, 10),
        lambda _: os.close(os.open("file", os.O_WRONLY | os.O_TRUNC)),
    ],
    ids=["write", "truncate", "fallocate", "open"],
)
@pytest.mark.parametrize(("user_id", "expected_permissions"), [(0, 0o6777), (OTHER, 0o777)])
def test_unprivileged_change_clears_setuid_and_setgid(change, user_id, expected_permissions):
    path = create_owned("file", 0o6777)
    with switch_user(user_id), open_descriptor(path) as descriptor:
        change(descriptor)
    assert get_permissions(path) == expected_permissions


def test_chown_clears_setuid_and_setgid_except_on_directories():
    for path in (create_owned("file", 0o6755), create_owned("directory", 0o6755, os.mkdir)):
        os.chown(path, OTHER, OTHER)
    assert (get_permissions("file"), get_permissions("directory")) == (0o755, 0o6755)


def test_extended_attributes_follow_the_mode():
    path = create_owned("file", 0o640)
    os.setxattr(path, "trusted.name", b"value")
    with switch_user(OWNER):
        os.setxattr(path, "user.name", b"value")
        assert os.listxattr(path) == ["user.name"]
    with switch_user(OTHER, [TEAM_GROUP]):
        assert os.getxattr(path, "user.name") == b"value"
        with expect_errno(errno.EACCES):
            os.removexattr(path, "user.name")
    with switch_user(OTHER), expect_errno(errno.EACCES):
        os.getxattr(path, "user.name")
