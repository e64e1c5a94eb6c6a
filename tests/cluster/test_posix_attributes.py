"""Times, extended attributes and statfs, seen from two mounts."""

import errno
import os

import pytest

from posix_support import expect_errno


@pytest.mark.parametrize("time_ns", [0, -1_500_000_001, (1 << 32) * 10**9 + 123_456_789])
def test_times_keep_nanoseconds(directories, time_ns):
    first, second = directories
    (first / "file").touch()
    os.utime(first / "file", ns=(time_ns, time_ns + 1))
    status = (second / "file").stat()
    assert (status.st_atime_ns, status.st_mtime_ns) == (time_ns, time_ns + 1)


@pytest.mark.parametrize("create", [os.mknod, os.mkdir])
def test_extended_attributes_are_set_listed_and_removed(directories, create):
    first, second = (directory / "target" for directory in directories)
    create(first)
    os.setxattr(first, "user.binary", b"\0\xff")
    os.setxattr(first, "user.empty", b"", os.XATTR_CREATE)
    os.setxattr(first, "user.large", b"small")
    os.setxattr(first, "user.large", b"v" * 3000, os.XATTR_REPLACE)
    values = {name: os.getxattr(second, name) for name in os.listxattr(second)}
    assert values == {"user.binary": b"\0\xff", "user.empty": b"", "user.large": b"v" * 3000}
    change_time = first.stat().st_ctime_ns
    os.removexattr(second, "user.binary")
    assert os.listxattr(first) == ["user.empty", "user.large"]
    assert first.stat().st_ctime_ns > change_time


def test_extended_attribute_errors(directories):
    path = directories[0] / "file"
    path.touch()
    os.setxattr(path, "user.present", b"v" * 3000)
    with expect_errno(errno.EEXIST):
        os.setxattr(path, "user.present", b"", os.XATTR_CREATE)
    with expect_errno(errno.ENODATA):
        os.setxattr(path, "user.absent", b"", os.XATTR_REPLACE)
    with expect_errno(errno.ENODATA):
        os.getxattr(path, "user.absent")
    with expect_errno(errno.ENODATA):
        os.removexattr(path, "user.absent")
    with expect_errno(errno.ENOSPC):
        os.setxattr(path, "user.second", b"v" * 3000)
    for name in ("system.nfs4_acl", "security.capability", "unknown.name"):
        with expect_errno(errno.EOPNOTSUPP):
            os.getxattr(path, name)
    assert os.listxattr(path) == ["user.present"]


def test_statfs_reports_capacity(directories):
    status = os.statvfs(directories[0])
    assert status.f_namemax == 255
    assert 0 < status.f_bavail <= status.f_bfree < status.f_blocks
