"""POSIX ACLs give the results of the local disk, on every mount at once, and at no cost in requests."""

import errno
import json
import os
import random
import socket
import stat
import struct
import time
from contextlib import ExitStack

import pytest

from acl_support import (ACCESS_ACL, ACL_HEADER, DEFAULT_ACL, PERMISSION_TEXTS, encode_acl, get_acl,
                         make_large_acl, set_acl)
from actors import CAP_DAC_READ_SEARCH, CAP_FOWNER, CAP_FSETID, Actor, start_actor
from kernel_support import mount_in_pid_namespaces, poll_attributes, start_mount
from known_issues import check_promise, expect_failure
from local_cluster import MENDFS_BINARY, get_error_code, run_command
from posix_support import expect_errno, switch_user

FIRST, SECOND, THIRD = IDS = (60001, 60002, 60003)
NOBODY_ID = 65534
ACTORS = [Actor(0), Actor(FIRST), Actor(SECOND, (FIRST,)), Actor(THIRD, (FIRST, SECOND)), Actor(THIRD),
          Actor(SECOND, capability_mask=CAP_FOWNER), Actor(THIRD, capability_mask=CAP_FOWNER | CAP_FSETID),
          Actor(FIRST, capability_mask=CAP_DAC_READ_SEARCH)]
DIRECTORY_NAMES = ["a", "b"]
NAMES = [f"{directory}/{name}" for directory in DIRECTORY_NAMES for name in ("x", "y", "x/z")]
ALL_NAMES = DIRECTORY_NAMES + NAMES
# The three have one mode, so only the ACL tells them apart.
ALLOWS_FIRST = f"u::rwx,u:{FIRST}:rwx,g::---,m::rwx,o::---"
ALLOWS_SECOND = f"u::rwx,u:{SECOND}:rwx,g::---,m::rwx,o::---"
ALLOWS_THIRD = f"u::rwx,g::---,g:{THIRD}:rwx,m::rwx,o::---"

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="the tests act as several users")


def open_and_close(path, flags=os.O_RDONLY, mode=0o666):
    os.close(os.open(path, flags | os.O_NONBLOCK, mode))


def check_access(path, access_mask):
    if not os.access(path, access_mask, effective_ids=True):
        raise OSError(errno.EACCES, "access is denied")


def create_with_umask(path, file_type, mode, umask):
    os.umask(umask)
    if file_type == stat.S_IFDIR:
        os.mkdir(path, mode)
    elif file_type == stat.S_IFREG:
        open_and_close(path, os.O_RDWR | os.O_CREAT, mode)
    else:
        os.mknod(path, file_type | mode)


def choose_permissions(generator):
    return generator.choice([7, 7, generator.randrange(8)])


def choose_acl(generator):
    user_ids, group_ids = (sorted(generator.sample(IDS, generator.choice([0, 0, 1, 2]))) for _ in range(2))
    has_mask = user_ids or group_ids or generator.random() < 0.3
    prefixes = ["u:", *(f"u:{user_id}" for user_id in user_ids), "g:",
                *(f"g:{group_id}" for group_id in group_ids), *(["m:"] if has_mask else []), "o:"]
    return ",".join(f"{prefix}:{PERMISSION_TEXTS[choose_permissions(generator)]}" for prefix in prefixes)


def choose_call(generator):
    """Returns a function and its arguments, in which each name stands for a path."""
    name, other_name = generator.choices(NAMES, k=2)
    any_name = generator.choice(ALL_NAMES)
    mode = sum(choose_permissions(generator) << shift for shift in (0, 3, 6))
    mode |= generator.choice([0, 0, stat.S_ISGID, stat.S_ISVTX])
    file_type = generator.choice([stat.S_IFREG, stat.S_IFREG, stat.S_IFDIR, stat.S_IFIFO])
    acl_name = generator.choice([ACCESS_ACL, ACCESS_ACL, DEFAULT_ACL])
    return generator.choice([
        *[(set_acl, any_name, choose_acl(generator), acl_name)] * 6,
        *[(create_with_umask, name, file_type, mode, generator.choice([0, 0o022, 0o077]))] * 4,
        *[(open_and_close, any_name, generator.choice([os.O_RDONLY, os.O_RDWR])),
          (check_access, any_name, generator.randrange(1, 8)), (os.chmod, any_name, mode)] * 2,
        (os.removexattr, any_name, acl_name), (os.getxattr, any_name, acl_name),
        (change_owner, any_name, *generator.choices(IDS, k=2)), (os.rename, name, other_name),
        (os.unlink, name), (os.rmdir, name), (os.listdir, any_name), (os.utime, any_name),
        (os.setxattr, any_name, "user.name", b"value"),
    ])


def change_owner(path, user_id, group_id):
    """A mount refuses to decide on the set-gid bit for a caller that it cannot inspect."""
    os.chmod(path, os.stat(path).st_mode & ~stat.S_ISGID)
    os.chown(path, user_id, group_id)


def describe_file(path):
    status = path.stat()
    return oct(status.st_mode), status.st_uid, status.st_gid, get_acl(path), get_acl(path, DEFAULT_ACL)


def describe_files(root, names):
    return {name: describe_file(root / name) for name in names if (root / name).exists()}


def compare_random_calls(local_root, mounts, seed, call_count, hides_callers=False):
    def call_function(actor, root, function, arguments):
        values = [root / value if value in ALL_NAMES else value for value in arguments]
        return callers[actor](function, *values)

    generator = random.Random(seed)
    for root in (local_root, mounts[0]):
        for name in DIRECTORY_NAMES:
            (root / name).mkdir()
            (root / name).chmod(0o777)
    with ExitStack() as stack:
        callers = {actor: stack.enter_context(start_actor(actor)) for actor in ACTORS}
        files = describe_files(local_root, ALL_NAMES)
        for index in range(call_count):
            actor, mount = generator.choice(ACTORS), generator.choice(mounts)
            function, *arguments = choose_call(generator)
            description = f"call {index} by {actor}: {function.__name__}{arguments} on {files}"
            expected_code = call_function(actor, local_root, function, arguments)
            code = call_function(actor, mount, function, arguments)
            # The known issue of test_mkdir_of_an_existing_name_is_not_stale_after_a_foreign_chmod.
            is_known_issue = hides_callers and (expected_code, code) == (errno.EEXIST, errno.ESTALE)
            assert code == expected_code or is_known_issue, description
            files = describe_files(local_root, ALL_NAMES)
            assert describe_files(mount, ALL_NAMES) == files, description


@pytest.mark.parametrize(("seed", "mount_count", "mount_options", "call_count"), [
    (1, 1, "never_paused", 600), (2, 2, "never_paused", 600), (3, 2, "no_leases", 150)])
def test_random_calls_match_the_local_disk(start_cluster, work_directory, seed, mount_count, mount_options,
                                           call_count):
    mounts = start_cluster(mount_count=mount_count, mount_options=mount_options).mounts
    compare_random_calls(work_directory, mounts, seed, call_count)


def test_random_calls_from_another_pid_namespace(start_cluster, work_directory):
    with mount_in_pid_namespaces(start_cluster(mount_count=0)) as mounts:
        compare_random_calls(work_directory, mounts[:1], seed=4, call_count=400, hides_callers=True)


@pytest.mark.parametrize("file_type", [stat.S_IFREG, stat.S_IFDIR, stat.S_IFIFO])
@pytest.mark.parametrize("mount_options", ["never_paused", "never_paused,cached_paths", "no_leases"])
def test_change_applies_at_once_on_another_mount(start_cluster, file_type, mount_options):
    """The kernel alone checks `access`, the open of a FIFO, and the search of a cached name."""
    def use_file(path):
        check_access(path, os.R_OK)
        open_and_close(path / "child" if file_type == stat.S_IFDIR else path)

    path, other_path = (mount / "file" for mount in start_cluster(mount_options=mount_options).mounts)
    if file_type == stat.S_IFDIR:
        (path / "child").mkdir(parents=True)
    else:
        os.mknod(path, file_type)
    for index in range(12):
        allowed_id = IDS[index % 3]
        set_acl(other_path, [ALLOWS_FIRST, ALLOWS_SECOND, ALLOWS_THIRD][index % 3])
        # The last user's calls make the kernel cache the names, and the first one was allowed before.
        for user_id in [IDS[index % 3 - 1], *[allowed_id] * 40]:
            with switch_user(user_id):
                code = get_error_code(lambda: use_file(path))
            assert code == (0 if user_id == allowed_id else errno.EACCES)


def test_change_applies_at_once_beside_other_requests(mounts):
    path = mounts[0] / "file"
    path.touch()
    with start_actor(Actor(FIRST, (THIRD,))) as call, poll_attributes(path):
        for _ in range(10):
            for acl, expected_code in ((ALLOWS_THIRD, 0), (ALLOWS_SECOND, errno.EACCES)):
                set_acl(mounts[1] / "file", acl)
                assert call(open_and_close, path) == expected_code


def test_lookup_of_a_new_name_does_not_revalidate_a_cached_acl(start_cluster):
    cluster = start_cluster(mount_options="never_paused")
    mount, other_mount = cluster.mounts
    (other_mount / "file").touch()
    for index in range(3):
        set_acl(other_mount / "file", ALLOWS_FIRST)
        os.link(other_mount / "file", other_mount / f"link-{index}")
        descriptor = os.open(mount / "file", os.O_PATH)
        with switch_user(FIRST):
            assert os.access(mount / "file", os.R_OK)
        time.sleep(1)  # The attributes expire, so the change does not invalidate the cached ACL.
        set_acl(other_mount / "file", ALLOWS_SECOND)
        time.sleep(1)
        # The mount gets a lease, for which the lookup would get a timeout. The kernel reads no attributes.
        os.listxattr(f"/proc/self/fd/{descriptor}")
        with switch_user(FIRST):
            assert not os.access(mount / f"link-{index}", os.R_OK)
        os.close(descriptor)


def test_descriptor_shows_own_changes_and_others_after_fstat(mounts):
    with open(mounts[0] / "file", "w") as file:
        for acl in (ALLOWS_FIRST, ALLOWS_SECOND):
            set_acl(file.fileno(), acl)
            assert get_acl(file.fileno()) == acl
        os.fchmod(file.fileno(), 0o640)
        assert get_acl(file.fileno()) == f"u::rw-,u:{SECOND}:rwx,g::---,m::r--,o::---"
        set_acl(mounts[1] / "file", ALLOWS_THIRD)
        assert stat.S_IMODE(os.fstat(file.fileno()).st_mode) == 0o770
        assert get_acl(file.fileno()) == ALLOWS_THIRD


@expect_failure("the kernel answers from its cache of the ACL, which has no timeout")
def test_descriptor_shows_the_acl_of_another_mount_without_fstat(start_cluster):
    mount, other_mount = start_cluster(mount_options="no_leases").mounts
    with open(mount / "file", "w") as file:
        set_acl(file.fileno(), ALLOWS_FIRST)
        assert get_acl(file.fileno()) == ALLOWS_FIRST
        set_acl(other_mount / "file", ALLOWS_SECOND)
        check_promise(get_acl(file.fileno()) == ALLOWS_SECOND, "fgetxattr has returned the previous ACL")


def test_removed_acl_is_not_combined_with_the_previous_mode(start_cluster):
    """A permission check sends the same two requests as fstat and fgetxattr."""
    mount, other_mount = start_cluster(mount_options="no_leases").mounts
    (other_mount / "file").touch()
    set_acl(other_mount / "file", f"u::rw-,u:{FIRST}:rw-,g::---,m::rw-,o::---")
    with open(mount / "file") as file:
        assert stat.S_IMODE(os.fstat(file.fileno()).st_mode) == 0o660
        set_acl(other_mount / "file", "u::rw-,g::---,o::---")
        assert os.getxattr(file.fileno(), ACCESS_ACL) == encode_acl("u::rw-,g::---,o::---")
        assert stat.S_IMODE(os.fstat(file.fileno()).st_mode) == 0o600
        assert get_error_code(lambda: os.getxattr(file.fileno(), ACCESS_ACL)) == errno.ENODATA


def test_previous_owner_cannot_set_an_acl(mounts):
    with open(mounts[0] / "file", "w") as file:
        os.fchown(file.fileno(), FIRST, FIRST)
        os.chown(mounts[1] / "file", SECOND, SECOND)
        with switch_user(FIRST):
            assert get_error_code(lambda: set_acl(file.fileno(), ALLOWS_FIRST)) in (errno.EPERM, errno.ESTALE)
    assert get_acl(mounts[1] / "file") is None


def test_squashed_root_is_checked_against_the_acl(cluster):
    path = cluster.mounts[0] / "file"
    path.touch()
    with start_mount(cluster, "squashed", [], options="root_squash") as squashed_mount:
        for acl, expected_codes in [(f"u::rw-,u:{NOBODY_ID}:r--,g::---,m::rw-,o::---", [0, errno.EACCES]),
                                    (f"u::rw-,g::rw-,g:{NOBODY_ID}:---,m::rw-,o::rw-", [errno.EACCES] * 2),
                                    ("u::rw-,u:0:rw-,g::---,m::rw-,o::---", [errno.EACCES] * 2)]:
            set_acl(path, acl)
            assert [get_error_code(lambda: open_and_close(squashed_mount / "file", flags))
                    for flags in (os.O_RDONLY, os.O_WRONLY)] == expected_codes
        with expect_errno(errno.EPERM):
            set_acl(squashed_mount / "file", ALLOWS_FIRST)


def test_sockets_links_and_commands_inherit_like_the_local_disk(cluster, work_directory):
    for root in (work_directory, cluster.mounts[0]):
        (root / "shot").mkdir()
        set_acl(root / "shot", ALLOWS_FIRST, DEFAULT_ACL)
        (root / "shot/link").symlink_to("socket")
        assert os.listxattr(root / "shot/link", follow_symlinks=False) == []
        with socket.socket(socket.AF_UNIX) as listener:
            listener.bind(str(root / "shot/socket"))
    run_command("sh", "-ec", 'umask 077; mkdir "$0/shot/directory"; echo > "$0/shot/file"; '
                '"$1" mkdir --config "$2" /shot/directory; echo | "$1" put --config "$2" - /shot/file',
                work_directory, MENDFS_BINARY, cluster.config)
    names = ["shot/socket", "shot/directory", "shot/file"]
    assert describe_files(cluster.mounts[0], names) == describe_files(work_directory, names)


@pytest.mark.parametrize("value", [
    b"\2", struct.pack("<I", 3) + encode_acl(ALLOWS_FIRST)[4:], encode_acl(ALLOWS_FIRST)[:-1],
    ACL_HEADER + struct.pack("<HHI", 0x40, 7, 0), encode_acl("u::rwx,u:1:rwx,g::---,o::---"),
    encode_acl("g::---,u::rwx,o::---"), encode_acl("u::rwx,g::---"), ACL_HEADER, b""], ids=range(9))
def test_malformed_and_empty_values_match_the_local_disk(cluster, work_directory, value):
    results = []
    for path in (work_directory / "file", cluster.mounts[0] / "file"):
        path.touch()
        set_acl(path, ALLOWS_SECOND)
        results.append((get_error_code(lambda: os.setxattr(path, ACCESS_ACL, value)), describe_file(path)))
    assert results[0] == results[1]


def test_largest_acl_is_inherited_and_a_larger_one_refused(cluster):
    directory = cluster.mounts[0] / "directory"
    directory.mkdir()
    largest_acl = make_large_acl(250)
    set_acl(directory, largest_acl, DEFAULT_ACL)
    (directory / "child").mkdir()
    child = cluster.mounts[1] / "directory/child"
    with expect_errno(errno.ENOSPC):
        set_acl(child, make_large_acl(251))
    # The kernel refuses an ACL that exceeds a page.
    assert get_error_code(lambda: set_acl(child, make_large_acl(8000))) in (errno.E2BIG, errno.ENOSPC)
    with expect_errno(errno.ENOSPC):
        os.setxattr(child, "user.name", bytes(100))
    assert get_acl(child) == get_acl(child, DEFAULT_ACL) == largest_acl


@pytest.mark.parametrize("script", [
    'cp -a "$0" "$1"', 'rsync -aA "$0/" "$1"',
    'mkdir "$1"; tar --acls -C "$0" -c . | tar --acls -C "$1" -xp'])
def test_programs_copy_acls_in_both_directions(mounts, work_directory, script):
    source, result = work_directory / "source", work_directory / "result"
    (source / "shot").mkdir(parents=True)
    for name in ("plain", "shot/frame"):
        (source / name).write_text("pixels")
    os.chown(source / "shot", FIRST, THIRD)
    (source / "shot").chmod(0o2770)
    set_acl(source / "shot/frame", f"u::rw-,u:{FIRST}:rw-,g::---,m::rw-,o::---")
    set_acl(source / "shot", ALLOWS_SECOND)
    set_acl(source / "shot", ALLOWS_THIRD, DEFAULT_ACL)
    for origin, destination in ((source, mounts[0] / "tree"), (mounts[1] / "tree", result)):
        assert run_command("sh", "-ec", script, origin, destination).stderr == ""
    names = [".", "plain", "shot", "shot/frame"]
    assert describe_files(mounts[1] / "tree", names) == describe_files(source, names)
    assert describe_files(result, names) == describe_files(source, names)


@pytest.mark.parametrize("mount_options", ["never_paused", "no_leases"])
@pytest.mark.parametrize("has_acls", [False, True])
def test_permission_checks_of_a_publish_send_no_request_for_an_acl(start_cluster, mount_options, has_acls):
    def count_getxattr():
        counters = json.loads(os.getxattr(mount, "system.mendfs.counters"))["getxattr"]
        return counters["calls"], counters["requests"]

    def publish_frames(indexes):
        with switch_user(FIRST):
            for index in indexes:
                (mount / f"shot/.{index}.tmp").write_text("pixels")
                (mount / f"shot/.{index}.tmp").rename(mount / f"shot/{index}")

    cluster = start_cluster(mount_count=1)
    (cluster.mounts[0] / "shot").mkdir()
    (cluster.mounts[0] / "shot").chmod(0o777)
    for name in (ACCESS_ACL, DEFAULT_ACL) if has_acls else ():
        set_acl(cluster.mounts[0] / "shot", ALLOWS_FIRST, name)
    with start_mount(cluster, "publisher", [], options=mount_options) as mount:
        publish_frames([0])
        call_count, request_count = count_getxattr()
        publish_frames(range(1, 21))
        final_call_count, final_request_count = count_getxattr()
    assert final_call_count >= call_count + 20
    assert final_request_count == request_count
