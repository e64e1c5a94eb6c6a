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


def truncate_as_group_member(path):
    """Returns the errno, and the resulting mode and content."""
    create_file(path, 0o2666)
    with start_actor(Actor(OTHER_USER_ID, group_ids=(GROUP_ID,))) as call:
        return call(os.truncate, path, 1), stat.S_IMODE(path.stat().st_mode), path.read_bytes()


def test_truncation_that_depends_on_unknown_groups_is_refused(cluster, capfd):
    assert truncate_as_group_member(cluster.mounts[0] / "control") == (0, 0o2666, b"c")
    with mount_in_pid_namespaces(cluster) as (mount, _):
        assert truncate_as_group_member(mount / "file") == (errno.EPERM, 0o2666, b"content")
    log = capfd.readouterr().err
    assert "depend on the caller's groups or capabilities" in log and "hostPID: true" in log


def change_no_id_by_descriptor(path):
    with open_descriptor(path) as descriptor:
        os.fchown(descriptor, -1, -1)


def test_empty_chown_of_a_foreign_setuid_file_is_denied_beside_a_writer(mounts):
    path = mounts[0] / "file"
    create_file(path, 0o4666)
    with start_actor(Actor(OTHER_USER_ID)) as call, open_descriptor(path):
        assert call(os.chown, path, -1, -1) == call(os.lchown, path, -1, -1) == errno.EPERM
        assert call(change_no_id_by_descriptor, path) == errno.EPERM
    assert stat.S_IMODE(path.stat().st_mode) == 0o4666


def test_copy_programs_keep_setid_bits_in_another_pid_namespace(cluster, work_directory):
    modes = {"plain": 0o644, "setuid": 0o4755, "setgid": 0o2755, "setgid-data": 0o2664}
    (source := work_directory / "source").mkdir()
    for name, mode in modes.items():
        create_file(source / name, mode)
    run_command("tar", "-cf", work_directory / "archive", "-C", source, ".")
    with mount_in_pid_namespaces(cluster) as (mount, _):
        (mount / "tar").mkdir()
        run_command("cp", "-a", source, mount / "cp")
        for _ in range(2):
            run_command("rsync", "-a", "--ignore-times", f"{source}/", mount / "rsync")
            run_command("tar", "-xf", work_directory / "archive", "-C", mount / "tar")
    for program in ("cp", "rsync", "tar"):
        assert {path.name: (stat.S_IMODE(path.stat().st_mode), path.stat().st_uid, path.read_bytes())
                for path in (cluster.mounts[0] / program).iterdir()} == {
                    name: (mode, OWNER_ID, b"content") for name, mode in modes.items()}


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
