"""The mount options subdirectory and root_squash, and the log line about leases."""

import errno
import mmap
import os
import stat
from contextlib import chdir

import pytest

from local_cluster import get_error_code, run_command, run_mendfs, wait_until
from posix_support import KERNEL_VERSION, expect_errno, open_descriptor, requires_shared_mappings, switch_user

NOBODY_ID = 65534
USER_ID = 2001

requires_root = pytest.mark.skipif(os.geteuid() != 0, reason="the test acts as root and as another user")


@pytest.fixture
def mount_with(cluster, work_directory):
    """Returns a function that mounts the cluster with these options, and returns the mount point."""
    mount_point = work_directory / "mount"
    mount_point.mkdir()

    def mount(options):
        run_mendfs("mount", "--config", cluster.config, mount_point, "-o", options)
        return mount_point

    yield mount
    run_command("fusermount3", "-u", "-z", mount_point, check=False)


@pytest.fixture
def show(cluster):
    path = cluster.mounts[0] / "shows/a show"
    (path / "shot").mkdir(parents=True)
    (path / "shot/frame").write_text("pixels")
    return path


@pytest.mark.parametrize("path", ["/shows/a show", "shows/a show/", "/link", "/shows/../shows/a show/."])
def test_subdirectory_is_the_root_of_the_mount(cluster, show, mount_with, path):
    (cluster.mounts[0] / "link").symlink_to("/shows/a show")
    mount = mount_with(f"subdirectory={path}")
    assert os.listdir(mount) == ["shot"] and mount.stat().st_ino == show.stat().st_ino
    assert (mount / "..").samefile(mount.parent)
    (mount / "shot/frame").rename(mount / "final")
    (mount / "shot").rename(mount / "done")
    assert sorted(os.listdir(show)) == ["done", "final"] and (show / "final").read_text() == "pixels"
    mount.stat()
    show.chmod(0o750)
    assert stat.S_IMODE(mount.stat().st_mode) == 0o750


@pytest.mark.parametrize("option, expected_text", [
    ("subdirectory=/absent", 'subdirectory="/absent" .No such file'),
    ("subdirectory=/absent,allow_unavailable", 'subdirectory="/absent" .No such file'),
    ("subdirectory=/shows/a show/shot/frame", "Not a directory"),
    ("subdirectory", "needs a path"),
    ("subdirectory=" + "a/" * 3000, "needs a path"),
], ids=["absent", "absent_with_allow_unavailable", "file", "empty", "long"])
def test_unusable_subdirectory_fails_the_mount(show, mount_with, option, expected_text):
    with pytest.raises(RuntimeError, match=expected_text):
        mount_with(option)


def test_subdirectory_is_resolved_after_an_outage(cluster, show, mount_with):
    with cluster.kill_temporarily(0, 1):
        mount = mount_with("subdirectory=/shows/a show,allow_unavailable")
        assert get_error_code((mount / "early").touch) == errno.EROFS
        assert os.getxattr(mount, "system.mendfs.options").endswith(b",subdirectory=/shows/a show")
    wait_until(lambda: get_error_code((mount / "late").touch) == 0, "the end of the outage")
    assert sorted(os.listdir(mount)) == ["late", "shot"] and (show / "late").exists()


def test_mount_follows_its_subdirectory_until_the_removal(cluster, show, mount_with):
    mount = mount_with("subdirectory=/shows/a show")
    moved_show = show.rename(cluster.mounts[0] / "moved")
    show.mkdir()
    assert (mount / "shot/frame").read_text() == "pixels"
    run_command("rm", "-r", moved_show)
    assert get_error_code((mount / "frame").touch) == errno.ENOENT


def test_working_directory_follows_moves_only_within_the_subdirectory(cluster, show, mount_with):
    mount = mount_with("subdirectory=/shows/a show")
    (show / "done").mkdir()
    (show / "done/marker").touch()
    with chdir(mount / "shot"):
        (show / "shot").rename(show / "done/shot")
        assert sorted(os.listdir("..")) == ["marker", "shot"]
        (show / "done/shot").rename(cluster.mounts[0] / "shows/shot")
        for path in ("..", "frame"):
            assert get_error_code(lambda: os.stat(path)) == errno.ESTALE
    assert os.listdir(mount / "done") == ["marker"]


@pytest.mark.parametrize("option", ["root_squash", "cached_paths", "subdirectory=/"])
def test_remount_cannot_change_the_option(cluster, show, mount_with, option):
    mount = mount_with("subdirectory=/shows")
    command = ["mount", "--check-remount", "--config", cluster.config, mount, "-o"]
    run_mendfs(*command, "ro,subdirectory=/shows")
    assert f"a remount cannot apply {option}" in run_mendfs(*command, option, check=False).stderr


@requires_root
@pytest.mark.parametrize("options", ["root_squash", "root_squash,cached_paths"])
def test_squashed_root_has_the_rights_of_nobody(cluster, mount_with, options):
    """The expected errors are those that the user nobody gets on an ordinary mount."""
    def list_error_codes(root):
        operations = {
            "read a private file": (root / "private").read_text,
            "read a file of group 0": (root / "group").read_text,
            "read a public file": (root / "public").read_text,
            "write": lambda: (root / "public").write_text("x"),
            "truncate": lambda: os.truncate(root / "public", 0),
            "chmod": lambda: (root / "public").chmod(0o666),
            "chown": lambda: os.chown(root / "public", NOBODY_ID, -1),
            "touch": lambda: os.utime(root / "public"),
            "set a time": lambda: os.utime(root / "public", (1, 1)),
            "create": (root / "new").touch,
            "mkdir": (root / "new").mkdir,
            "symlink": lambda: (root / "new").symlink_to("x"),
            "unlink": (root / "public").unlink,
            "rmdir": (root / "closed").rmdir,
            "rename": lambda: (root / "public").rename(root / "shared/public"),
            "list": lambda: os.listdir(root / "closed"),
            "search": (root / "closed/open/public").read_text,
            "unlink in a sticky directory": (root / "shared/other").unlink,
            "replace in a sticky directory": lambda: (root / "shared/own").rename(root / "shared/other"),
            "link": lambda: os.link(root / "shared/own", root / "new"),
            "give away": lambda: os.chown(root / "shared/own", 0, 0),
            "write an own file": lambda: (root / "shared/own").write_text("x"),
            "mknod": lambda: os.mknod(root / "shared/device", stat.S_IFCHR, os.makedev(1, 3)),
            "set a user attribute": lambda: os.setxattr(root / "public", "user.a", b"x"),
            "set a trusted attribute": lambda: os.setxattr(root / "shared/own", "trusted.a", b"x"),
            "get a trusted attribute": lambda: os.getxattr(root / "public", "trusted.a"),
        }
        return {name: get_error_code(operation) for name, operation in operations.items()}

    root = cluster.mounts[0] / "test"
    (root / "closed/open").mkdir(parents=True)
    (root / "shared").mkdir()
    for name in ("private", "group", "public", "closed/open/public", "shared/other", "shared/own"):
        (root / name).write_text("content")
    for name, mode in {"private": 0o600, "group": 0o660, "closed": 0o700, "shared": 0o1777}.items():
        (root / name).chmod(mode)
    os.chown(root / "closed", USER_ID, USER_ID)
    os.chown(root / "shared/own", NOBODY_ID, NOBODY_ID)
    os.setxattr(root / "public", "trusted.a", b"x")
    squashed_root = mount_with(options) / "test"
    with switch_user(NOBODY_ID):
        expected_codes = list_error_codes(root)
    assert [name for name, code in expected_codes.items() if code == 0] == [
        "read a public file", "write an own file"]
    if KERNEL_VERSION < (7, 3):
        expected_codes["search"] = errno.ENOMEM  # EACCES would detach the mounts below the directory.
    for _ in range(20):
        with switch_user(USER_ID):  # Lets the kernel cache the names, if the mount allows that.
            assert (squashed_root / "closed/open/public").read_text() == "content"
        assert list_error_codes(squashed_root) == expected_codes
    assert os.listxattr(squashed_root / "public") == []


@requires_root
def test_files_of_squashed_root_belong_to_nobody(cluster, mount_with):
    mount = mount_with("root_squash")
    (mount / "directory").mkdir(0o700)
    (mount / "directory/frame.tmp").write_text("pixels")
    (mount / "directory/frame.tmp").chmod(0o4755)
    with (mount / "directory/frame.tmp").open("a") as file:
        file.write("!")
    (mount / "directory/frame.tmp").rename(mount / "directory/frame")
    status = (cluster.mounts[0] / "directory/frame").stat()
    assert (status.st_uid, status.st_gid, stat.S_IMODE(status.st_mode)) == (NOBODY_ID, NOBODY_ID, 0o755)
    with switch_user(USER_ID, [0]):
        (mount / "frame").touch()
        os.chown(mount / "frame", -1, 0)
    assert ((mount / "frame").stat().st_uid, (mount / "frame").stat().st_gid) == (USER_ID, 0)


@requires_root
@requires_shared_mappings
def test_mount_follows_changes_in_a_directory_that_root_cannot_search(cluster, mount_with):
    """The mount's own lookups and the kernel's writebacks run as root, and are not squashed."""
    mount = mount_with("root_squash")
    with switch_user(USER_ID):
        (mount / "home").mkdir(0o700)
        for name in ("shot", "done"):
            (mount / "home" / name).mkdir(0o700)
        with open_descriptor(mount / "home/shot/frame") as descriptor:
            os.write(descriptor, b"old pixels")
            with mmap.mmap(descriptor, 0) as mapping:
                mapping[:3] = b"new"
                mapping.flush()
            os.truncate(cluster.mounts[0] / "home/shot/frame", 5)
            assert os.lseek(descriptor, 0, os.SEEK_END) == 5
    assert (cluster.mounts[0] / "home/shot/frame").read_bytes() == b"new p"
    original_directory = os.getcwd()
    try:
        with switch_user(USER_ID):
            os.chdir(mount / "home/shot")
            (cluster.mounts[0] / "home/shot").rename(cluster.mounts[0] / "home/done/shot")
            assert os.listdir("..") == ["shot"]
    finally:
        os.chdir(original_directory)
    with expect_errno(errno.EACCES):
        os.listdir(mount / "home")


@pytest.mark.parametrize("options, expected_text", [
    ("rw", "leases are on"), ("no_leases", "leases are off, because of the mount option no_leases")])
def test_log_says_whether_leases_are_on(start_cluster, options, expected_text):
    cluster = start_cluster(mount_count=1, mount_options=options)
    wait_until(lambda: expected_text in cluster.read_logs()["mount-0.log"], "the log line")
