"""Creations by the member of a supplementary group, on a mount that cannot read its caller's groups."""

import ctypes
import errno
import multiprocessing
import os
from contextlib import chdir, suppress

import pytest

from kernel_support import LIBC, mount_in_pid_namespaces
from known_issues import check_promise, expect_failure
from local_cluster import get_error_code
from posix_support import switch_user

USER_ID, GROUP_ID = 61001, 62001
CREATIONS = {"mkdir": os.mkdir, "mkfifo": os.mkfifo, "symlink": lambda name: os.symlink("frame", name)}


def create_group_directory(path):
    path.mkdir()
    os.chown(path, 0, GROUP_ID)
    path.chmod(0o2770)


def create_after_foreign_chmod(cluster, call_name, name, mode):
    directory = cluster.mounts[0] / "shot"
    create_group_directory(directory)
    (directory / "existing").touch()
    with mount_in_pid_namespaces(cluster) as (mount, _), chdir(mount / "shot"):
        directory.chmod(mode)
        with switch_user(USER_ID, [GROUP_ID]):
            return get_error_code(lambda: CREATIONS[call_name](name))


@pytest.mark.parametrize("call_name", CREATIONS)
@pytest.mark.parametrize(("mode", "expected_code"), [(0o770, 0), (0o750, errno.EACCES)])
def test_creation_follows_a_foreign_chmod_of_its_directory(cluster, call_name, mode, expected_code):
    assert create_after_foreign_chmod(cluster, call_name, "new", mode) == expected_code


@expect_failure("the kernel does not repeat mkdir after ESTALE from its lookup", is_race=True)
def test_mkdir_of_an_existing_name_is_not_stale_after_a_foreign_chmod(cluster):
    error_code = create_after_foreign_chmod(cluster, "mkdir", "existing", 0o770)
    assert error_code in (errno.EEXIST, errno.ESTALE)
    check_promise(error_code == errno.EEXIST, f"mkdir fails with errno {error_code}")


def open_and_unlink(path, user_id):
    error_codes = set()
    os.umask(0o002)
    with switch_user(user_id, [GROUP_ID]):
        for _ in range(500):
            # os.open would repeat the call after EINTR.
            descriptor = LIBC.open(bytes(path), os.O_RDWR | os.O_CREAT, 0o666)
            if descriptor < 0:
                error_codes.add(ctypes.get_errno())
                continue
            with suppress(FileNotFoundError):
                path.unlink()
            os.close(descriptor)
    return error_codes


def collect_errors_of_racing_opens(cluster):
    create_group_directory(cluster.mounts[0] / "shot")
    with mount_in_pid_namespaces(cluster) as mounts, multiprocessing.Pool(2) as pool:
        calls = [(mount / "shot/lock", USER_ID + index) for index, mount in enumerate(mounts)]
        return set().union(*pool.starmap(open_and_unlink, calls))


def test_racing_creating_opens_are_not_stale(cluster):
    assert collect_errors_of_racing_opens(cluster) <= {errno.EINTR}


@expect_failure("only the kernel can check the caller's groups, and it repeats a call once", is_race=True)
def test_racing_creating_opens_of_group_members_succeed(cluster):
    error_codes = collect_errors_of_racing_opens(cluster)
    check_promise(not error_codes, f"open fails with the errnos {error_codes}")
