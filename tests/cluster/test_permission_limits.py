"""Permission rules that a mount or a server lacks the information to enforce."""

import errno
import os
import stat

import pytest

from actors import Actor, start_actor
from kernel_support import mount_in_pid_namespaces
from known_issues import check_promise, expect_failure
from local_cluster import MENDFS_BINARY, run_command
from posix_support import open_descriptor

OWNER_ID, OTHER_USER_ID, GROUP_ID = 60001, 60002, 60100


def create_file(path, mode):
    path.write_bytes(b"content")
    os.chown(path, OWNER_ID, GROUP_ID)
    path.chmod(mode)


def get_mode_after_truncation(path):
    create_file(path, 0o2666)
    with start_actor(Actor(OTHER_USER_ID, group_ids=(GROUP_ID,))) as call:
        assert call(os.truncate, path, 1) == 0
    return stat.S_IMODE(path.stat().st_mode)


@expect_failure("no request carries the caller's supplementary groups")
def test_truncation_by_a_group_member_keeps_the_setgid_bit_in_another_pid_namespace(start_cluster):
    cluster = start_cluster()
    assert get_mode_after_truncation(cluster.mounts[0] / "control") == 0o2666
    with mount_in_pid_namespaces(cluster) as (mount, _):
        mode = get_mode_after_truncation(mount / "file")
    assert mode in (0o666, 0o2666)
    check_promise(mode == 0o2666, "the truncation has cleared the set-gid bit")


@expect_failure("the request equals the one that precedes a fallocate")
def test_empty_chown_of_a_foreign_setuid_file_is_denied_beside_a_writer(cluster):
    path = cluster.mounts[0] / "file"
    create_file(path, 0o4666)
    with start_actor(Actor(OTHER_USER_ID)) as call:
        with open_descriptor(path):
            error_code = call(os.chown, path, -1, -1)
    assert error_code in (0, errno.EPERM) and stat.S_IMODE(path.stat().st_mode) == 0o4666
    check_promise(error_code == errno.EPERM, "chown(-1, -1) has succeeded")


@expect_failure("all users share one key, so servers cannot check permissions")
def test_holder_of_the_client_key_cannot_read_a_private_file(start_cluster, work_directory):
    cluster = start_cluster()
    create_file(cluster.mounts[0] / "file", 0o600)
    key_copy, executable = work_directory / "client.key", work_directory / "mendfs"
    run_command("install", "-m", "400", "-o", OTHER_USER_ID, cluster.directory / "client.key", key_copy)
    run_command("install", MENDFS_BINARY, executable)
    user_prefix = ["setpriv", f"--reuid={OTHER_USER_ID}", f"--regid={OTHER_USER_ID}", "--clear-groups",
                   "env", f"MENDFS_CLIENT_KEY_FILE={key_copy}"]
    command = [executable, "get", "--config", cluster.config, "/file", "-"]
    assert "Permission denied" in run_command(*user_prefix, *command, check=False).stderr
    if run_command(*user_prefix, "unshare", "--map-root-user", "true", check=False).returncode != 0:
        pytest.skip("unprivileged user namespaces are not available")
    result = run_command(*user_prefix, "unshare", "--map-root-user", *command, check=False)
    assert result.stdout == "content" or "Permission denied" in result.stderr, result
    check_promise(result.stdout == "", "the user id 0 of a user namespace has read the file")
