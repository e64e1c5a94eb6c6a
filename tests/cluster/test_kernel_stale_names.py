"""Names and descriptors after another mount's change, where the kernel answers from its own state."""

import ctypes
import errno
import os
import struct
from contextlib import ExitStack

import pytest

from actors import CAP_CHOWN, CAP_FOWNER, Actor, start_actor
from kernel_support import LIBC, mount_in_pid_namespaces
from known_issues import check_promise, expect_failure
from local_cluster import get_error_code, run_command, wait_until
from posix_support import open_descriptor

AT_FDCWD = -100
MAX_HANDLE_BYTES = 128


@expect_failure("getcwd reads the kernel's dentries without a request")
def test_getcwd_follows_a_rename_on_another_mount(cluster, monkeypatch):
    other, mount = cluster.mounts
    (other / "version.tmp").mkdir()
    with monkeypatch.context() as context:
        context.chdir(mount / "version.tmp")
        (other / "version.tmp").rename(other / "version")
        path = os.getcwd()
    check_promise(path == str(mount / "version"), path)


@expect_failure("overlayfs turns the replaced name of a lower layer into ESTALE")
def test_a_replaced_name_is_not_stale_through_overlayfs(cluster, work_directory):
    other, mount = cluster.mounts
    for directory in (other / "tools", other / "empty", merged := work_directory / "merged"):
        directory.mkdir()
    (other / "tools/tool").write_text("old")
    run_command("mount", "-t", "overlay", "overlay", "-o", f"lowerdir={mount}/tools:{mount}/empty", merged)
    try:
        assert (merged / "tool").read_text() == "old"
        (other / "tools/new").write_text("new")
        (other / "tools/new").rename(other / "tools/tool")
        error_code = get_error_code((merged / "tool").read_text)
    finally:
        run_command("umount", merged)
    assert error_code in (0, errno.ESTALE)
    check_promise(error_code == 0, "ESTALE by name")


def get_file_handle(path):
    handle = ctypes.create_string_buffer(struct.pack("I", MAX_HANDLE_BYTES), 8 + MAX_HANDLE_BYTES)
    assert LIBC.name_to_handle_at(AT_FDCWD, bytes(path), handle, ctypes.pointer(ctypes.c_int()), 0) == 0
    return handle


def open_after_eviction(stack, mount, handle, flags=os.O_RDONLY):
    """Returns None for ESTALE."""
    # Evicts the unused inodes of this mount only.
    run_command("mount", "-o", "remount,ro", "--internal-only", mount)
    stack.callback(os.close, root := os.open(mount, os.O_RDONLY))
    descriptor = LIBC.open_by_handle_at(root, handle, flags)
    if descriptor < 0:
        assert ctypes.get_errno() == errno.ESTALE
        return None
    stack.callback(os.close, descriptor)
    return descriptor


def test_the_file_handle_of_a_live_file_is_not_stale(cluster):
    other, mount = cluster.mounts
    (other / "frame").write_text("pixels")
    (other / "shots/take").mkdir(parents=True)
    (other / "removed").touch()
    frame, take, removed = (get_file_handle(mount / name) for name in ("frame", "shots/take", "removed"))
    (other / "removed").unlink()
    with ExitStack() as stack:
        assert os.read(open_after_eviction(stack, mount, frame), 100) == b"pixels"
        descriptor = open_after_eviction(stack, mount, take)
        assert os.readlink(f"/proc/self/fd/{descriptor}") == str(mount / "shots/take")

    def is_removed_handle_stale():
        with ExitStack() as stack:
            return open_after_eviction(stack, mount, removed, os.O_PATH) is None

    wait_until(is_removed_handle_stale, "the servers have deleted the file")


@expect_failure("the kernel looks a handle up by its node id, and that of an alias does not name the file")
def test_the_file_handle_of_a_moved_directory_is_not_stale(cluster):
    other, mount = cluster.mounts
    (other / "shots/take").mkdir(parents=True)
    (mount / "shots/take").stat()
    (other / "shots/take").rename(other / "take")
    with ExitStack() as stack:
        descriptor = open_after_eviction(stack, mount, get_file_handle(mount / "take"))
        check_promise(descriptor is not None, "ESTALE for a directory that has a name")


@expect_failure("the handle names the first node, and the kernel holds an alias", is_race=True)
def test_the_file_handle_from_before_a_move_is_not_stale(cluster):
    other, mount = cluster.mounts
    (other / "shots/take").mkdir(parents=True)
    handle = get_file_handle(mount / "shots/take")
    (other / "shots/take").rename(other / "take")
    with ExitStack() as stack:
        stack.callback(os.close, os.open(mount / "take", os.O_RDONLY))
        check_promise(open_after_eviction(stack, mount, handle) is not None, "ESTALE for an open directory")


def change_mode_after_a_foreign_change(path, other_path, refreshes_mode, changes_owner):
    with open_descriptor(path) as descriptor:
        if changes_owner:
            os.chown(other_path, 60002, -1)
        else:
            os.chmod(other_path, 0o676)
        if refreshes_mode:
            os.fstat(descriptor)
        os.fchmod(descriptor, 0o666)


def get_error_of_a_privileged_fchmod(cluster, refreshes_mode, changes_owner):
    with mount_in_pid_namespaces(cluster) as mounts:
        paths = [mount / "file" for mount in mounts]
        paths[0].touch()
        paths[0].chmod(0o666)
        with start_actor(Actor(60001, capability_mask=CAP_FOWNER | CAP_CHOWN)) as call:
            return call(change_mode_after_a_foreign_change, *paths, refreshes_mode, changes_owner)


@pytest.mark.parametrize("refreshes_mode", [False, True])
def test_fchmod_after_a_chmod_works_for_a_caller_in_another_pid_namespace(start_cluster, refreshes_mode):
    assert get_error_of_a_privileged_fchmod(start_cluster(mount_count=0), refreshes_mode, False) == 0


def change_group_after_a_write(path):
    with open_descriptor(path) as descriptor:
        os.fchmod(descriptor, 0o4755)
        os.write(descriptor, b"x")
        os.fstat(descriptor)
        os.fchown(descriptor, -1, 8)


def test_fchown_after_a_write_has_cleared_a_setid_bit_works_in_another_pid_namespace(start_cluster):
    with mount_in_pid_namespaces(start_cluster(mount_count=0)) as (mount, _):
        mount.chmod(0o777)
        with start_actor(Actor(60001, group_ids=(8,))) as call:
            assert call(change_group_after_a_write, mount / "file") == 0
        assert (mount / "file").stat().st_gid == 8


@expect_failure("the mount cannot check a caller that it cannot see, and the kernel does not repeat the call")
def test_fchmod_after_a_chown_works_for_a_caller_in_another_pid_namespace(start_cluster):
    error_code = get_error_of_a_privileged_fchmod(start_cluster(mount_count=0), False, True)
    assert error_code in (0, errno.ESTALE, errno.EPERM)
    check_promise(error_code == 0, errno.errorcode.get(error_code))
