"""Callers with groups, capabilities and namespaces get the results that the local disk gives them."""

import errno
import os
import random
import stat
from contextlib import ExitStack

import pytest

from actors import (CAP_CHOWN, CAP_DAC_OVERRIDE, CAP_DAC_READ_SEARCH, CAP_FOWNER, CAP_FSETID, CAP_MKNOD,
                    CAP_SYS_ADMIN, Actor, start_actor)
from kernel_support import mount_in_pid_namespaces, poll_attributes

FIRST, SECOND, THIRD = IDS = (60001, 60002, 60003)
PLAIN_ACTORS = [Actor(0), Actor(FIRST), Actor(SECOND)]
ALL_ACTORS = [*PLAIN_ACTORS, Actor(THIRD, (FIRST, SECOND)), Actor(0, capability_mask=0),
              Actor(FIRST, mapped_id_count=2),
              Actor(SECOND, capability_mask=CAP_DAC_OVERRIDE | CAP_MKNOD),
              Actor(THIRD, capability_mask=CAP_FOWNER | CAP_CHOWN | CAP_SYS_ADMIN),
              Actor(THIRD, capability_mask=CAP_FSETID | CAP_DAC_READ_SEARCH)]
DIRECTORY_NAMES = ["a", "b"]
NAMES = [f"{directory}/{name}" for directory in DIRECTORY_NAMES for name in ("x", "y", "x/z")]
MODES = [0o777, 0o775, 0o770, 0o707, 0o755, 0o711, 0o666, 0o664, 0o660, 0o600, 0o767]
CALL_COUNT = 2500


def use_descriptor(path, flags, function, *arguments):
    descriptor = os.open(path, flags)
    try:
        function(descriptor, *arguments)
    finally:
        os.close(descriptor)


def create_file(path, mode):
    os.close(os.open(path, os.O_WRONLY | os.O_CREAT, mode))


def choose_call(generator, uses_setid_bits):
    """Returns a function and its arguments, in which each name stands for a path."""
    name, other_name = generator.choices(NAMES, k=2)
    any_name = generator.choice(NAMES + DIRECTORY_NAMES)
    mode = generator.choice(MODES) | generator.choice([0, 0o1000])
    mode |= generator.choice([0, 0o2000, 0o4000, 0o6000]) if uses_setid_bits else 0
    user_id, group_id = generator.choices([-1, -1, *IDS], k=2)
    attribute_name = generator.choice(["user.name", "trusted.name"])
    return generator.choice([
        *[(create_file, name, mode), (os.chmod, any_name, mode), (os.chown, any_name, user_id, group_id),
          (os.rename, name, other_name)] * 3,
        (os.mkdir, name, mode), (os.link, name, other_name), (os.unlink, name), (os.rmdir, name),
        (os.listdir, any_name), (os.stat, name), (os.utime, any_name), (os.utime, any_name, (1, 1)),
        (os.truncate, name, generator.randrange(3)), (os.setxattr, any_name, attribute_name, b"value"),
        (os.getxattr, any_name, attribute_name), (os.removexattr, any_name, attribute_name),
        (use_descriptor, name, os.O_RDONLY, os.read, 1), (use_descriptor, name, os.O_WRONLY, os.write, b"x"),
        (use_descriptor, name, os.O_WRONLY | os.O_TRUNC, os.fstat),
        (use_descriptor, name, os.O_WRONLY, os.ftruncate, 2),
        (use_descriptor, name, os.O_WRONLY, os.posix_fallocate, 0, 5),
    ])


def read_tree(root):
    """Returns the attributes that must equal the local disk's, and the times."""
    attributes, times = {}, {}
    for name in DIRECTORY_NAMES + NAMES:
        try:
            status = os.lstat(root / name)
        except (FileNotFoundError, NotADirectoryError):
            continue
        size = status.st_size if stat.S_ISREG(status.st_mode) else None
        attributes[name] = (oct(status.st_mode), status.st_uid, status.st_gid, size)
        times[name] = (status.st_mtime_ns, status.st_ctime_ns)
    return attributes, times


def may_clear_bits(attributes, function, arguments):
    mode = int(attributes.get(arguments[0], ["0"])[0], 8)
    # With new ids, only the set-gid bit of a file that its group cannot execute depends on the caller.
    if function is os.chown and list(arguments[1:]) != [-1, -1]:
        return stat.S_ISREG(mode) and mode & (stat.S_ISGID | stat.S_IXGRP) == stat.S_ISGID
    is_writer = function is use_descriptor and arguments[1] != os.O_RDONLY
    changes_file = is_writer or function in (os.chown, os.truncate)
    return changes_file and stat.S_ISREG(mode) and mode & (stat.S_ISUID | stat.S_ISGID) != 0


def compare_random_calls(local_root, mounts, actors, uses_setid_bits, call_count, may_refuse=False):
    """With may_refuse, a change that may clear a set-id bit can instead fail with EPERM, without effect."""
    def call_function(actor, root, function, arguments):
        return callers[actor](function, *[root / value if value in DIRECTORY_NAMES + NAMES else value
                                          for value in arguments])

    generator = random.Random(1)
    for root in (local_root, mounts[0]):
        for name in DIRECTORY_NAMES:
            (root / name).mkdir()
            (root / name).chmod(0o777)
    with ExitStack() as stack:
        callers = {actor: stack.enter_context(start_actor(actor)) for actor in actors}
        attributes, times = read_tree(mounts[0])
        for index in range(call_count):
            actor, mount = generator.choice(actors), generator.choice(mounts)
            function, *arguments = choose_call(generator, uses_setid_bits)
            code = call_function(actor, mount, function, arguments)
            is_refused = (may_refuse and code == errno.EPERM
                          and may_clear_bits(attributes, function, arguments))
            expected_code = code if is_refused else call_function(actor, local_root, function, arguments)
            description = f"call {index} by {actor}: {function.__name__}{arguments} on {attributes}"
            assert code == expected_code, description
            previous_times = times
            attributes, times = read_tree(mount)
            assert attributes == read_tree(local_root)[0], description
            # Another mount's times may lag.
            assert code == 0 or len(mounts) > 1 or times == previous_times, description


@pytest.mark.parametrize(("mount_count", "mount_options"), [(1, "rw"), (2, "buffered_writes")])
def test_random_calls_match_the_local_disk(start_cluster, work_directory, mount_count, mount_options):
    mounts = start_cluster(mount_count=mount_count, mount_options=mount_options).mounts
    compare_random_calls(work_directory, mounts, ALL_ACTORS, True, CALL_COUNT)


# The kernel does not tell a mount whether an invisible caller's groups or capabilities preserve a set-id bit.
@pytest.mark.parametrize(("actors", "uses_setid_bits", "mount_count"),
                         [(ALL_ACTORS, False, 1), (ALL_ACTORS, False, 2), (PLAIN_ACTORS, True, 1),
                          (ALL_ACTORS, True, 1)])
def test_random_calls_from_another_pid_namespace(start_cluster, work_directory, actors, uses_setid_bits,
                                                 mount_count):
    with mount_in_pid_namespaces(start_cluster(mount_count=0)) as mounts:
        compare_random_calls(work_directory, mounts[:mount_count], actors, uses_setid_bits,
                             CALL_COUNT // mount_count ** 2, may_refuse=uses_setid_bits)


def test_devices_need_the_capability(mounts):
    for mask, expected_code in ((CAP_FOWNER, errno.EPERM), (CAP_MKNOD, 0)):
        with start_actor(Actor(FIRST, capability_mask=mask)) as call:
            assert call(os.mknod, mounts[0] / "device", stat.S_IFCHR, os.makedev(1, 3)) == expected_code


def test_group_change_applies_at_once_beside_other_requests(mounts):
    path = mounts[0] / "file"
    path.touch(0o640)
    with start_actor(Actor(THIRD, (FIRST,))) as call, poll_attributes(path):
        for _ in range(20):
            for group_id, expected_code in ((FIRST, 0), (SECOND, errno.EACCES)):
                os.chown(mounts[1] / "file", -1, group_id)
                assert call(use_descriptor, path, os.O_RDONLY, os.fstat) == expected_code


def chmod_after_chown(path, other_path):
    descriptor = os.open(path, os.O_RDONLY)
    os.chown(other_path, SECOND, -1)
    os.fchmod(descriptor, 0o777)


def test_previous_owner_cannot_use_the_kernels_cached_owner(mounts):
    (mounts[0] / "file").touch()
    os.chown(mounts[0] / "file", FIRST, FIRST)
    with start_actor(Actor(FIRST, capability_mask=CAP_CHOWN)) as call:
        assert call(chmod_after_chown, mounts[0] / "file", mounts[1] / "file") == errno.EPERM
