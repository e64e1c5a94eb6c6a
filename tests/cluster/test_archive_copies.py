"""`put -a` and `get -a`."""

import datetime
import errno
import hashlib
import os
import re
import shutil
import socket
import stat
import subprocess
from pathlib import Path

import pytest

from acl_support import ACCESS_ACL, DEFAULT_ACL, get_acl, set_acl
from local_cluster import MENDFS_BINARY, get_error_code, parse_report, run_command, run_until_exit, wait_until
from operator_support import run_on_cluster
from posix_support import MIB, switch_user

USER_ID = 2001
OTHER_ID = 2002
OLD_TIME_NS = 1_234_567_890_123_456_789

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="only root can set owners")


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(set_count=2, mount_count=1)


@pytest.fixture(params=["put", "get"])
def copier(request, cluster, work_directory):
    return Copier(request.param, cluster, work_directory)


class Copier:
    """Copies `source` to `destination`. One of these directories is local, and the other is on the mount."""

    def __init__(self, command, cluster, work_directory):
        parent = work_directory / "local"
        parent.mkdir()
        parent.chmod(0o777)
        paths = [parent / "tree", cluster.mounts[0] / "tree"]
        arguments = [paths[0], "/tree"]
        if command == "get":
            paths.reverse()
            arguments.reverse()
        self.source, self.destination = paths
        self.source.mkdir()
        self.cluster = cluster
        self.command = [MENDFS_BINARY, command, "-a", "--config", cluster.config, *arguments]

    def copy(self):
        """Returns the counts of copied, updated and unchanged files."""
        return parse_counts(run_command(*self.command))

    def copy_as_user(self):
        # The kernel may refuse to overwrite an executable for a moment after its process has exited.
        if self.command[0] == MENDFS_BINARY:
            self.command[0] = shutil.copy(MENDFS_BINARY, self.cluster.directory.parent)
        os.chown(self.cluster.directory / "client.key", USER_ID, USER_ID)
        self.cluster.directory.chmod(0o755)
        return run_command("setpriv", f"--reuid={USER_ID}", f"--regid={USER_ID}", "--groups=3000",
                           *self.command, check=False)

    def check_copy(self):
        assert describe_tree(self.destination) == describe_tree(self.source)


def parse_counts(result):
    pattern = r"Files: (\d+) copied \(.*\), (\d+) with new metadata, (\d+) unchanged.\n"
    return tuple(map(int, re.fullmatch(pattern, result.stdout).groups()))


def list_extents(path):
    """Returns the offset, the length and the hash of each range of data."""
    extents = []
    with path.open("rb", buffering=0) as file:
        end = 0
        while get_error_code(lambda: file.seek(end, os.SEEK_DATA)) != errno.ENXIO:
            offset = file.tell()
            end = file.seek(offset, os.SEEK_HOLE)
            extents.append((offset, end - offset,
                            hashlib.sha256(os.pread(file.fileno(), end - offset, offset)).hexdigest()))
    return extents


def describe_tree(root):
    descriptions = {}
    first_names = {}
    for path in sorted([root, *root.rglob("*")]):
        name, status = path.relative_to(root), path.lstat()
        attributes = {attribute: os.getxattr(path, attribute, follow_symlinks=False)
                      for attribute in os.listxattr(path, follow_symlinks=False)}
        descriptions[name] = [oct(status.st_mode), status.st_uid, status.st_gid, status.st_mtime_ns,
                              status.st_rdev, attributes, first_names.setdefault(status.st_ino, name)]
        if stat.S_ISREG(status.st_mode):
            descriptions[name] += [status.st_size, list_extents(path)]
        elif stat.S_ISLNK(status.st_mode):
            descriptions[name].append(os.readlink(path))
    return descriptions


def write_sparse_file(path, size, offsets):
    with path.open("wb") as file:
        file.truncate(size)
        for offset in offsets:
            os.pwrite(file.fileno(), os.urandom(8192), offset)


def set_old_times(root):
    for index, path in enumerate([*root.rglob("*"), root]):
        os.utime(path, ns=(OLD_TIME_NS, OLD_TIME_NS + index), follow_symlinks=False)


def create_files(root, directory_count, file_count):
    for directory in (root / f"shot{index}" for index in range(directory_count)):
        directory.mkdir()
        for index in range(file_count):
            (directory / f"frame{index}").write_text(f"{directory.name} {index}")


def create_varied_tree(root):
    """Returns the number of names that are no directories."""
    create_files(root, 2, 40)
    for name in ("empty directory", "read-only/nested", "shared"):
        (root / name).mkdir(parents=True)
    for name, size in {"empty": 0, "medium": 300_000, "four chunks": 4 * MIB, "large": 9 * MIB + 1,
                       "read-only/nested/file": 10, "setuid": 10, os.fsdecode(b"\xff\n*"): 1}.items():
        (root / name).write_bytes(os.urandom(size))
    write_sparse_file(root / "hole", 1 << 40, [])
    write_sparse_file(root / "small sparse", 65536, [16384])
    write_sparse_file(root / "large sparse", 1 << 36, [index << 32 for index in range(1, 9)])
    write_sparse_file(root / "leading hole", MIB + 8192, [MIB])
    (root / "dangling").symlink_to("/absent")
    (root / "directory link").symlink_to("shot0")
    os.mkfifo(root / "fifo")
    os.mknod(root / "device", stat.S_IFCHR | 0o600, os.makedev(1, 3))
    with socket.socket(socket.AF_UNIX) as listener:
        listener.bind(str(root / "socket"))
    for name in ("large", "empty", "dangling", "fifo", "read-only/nested/file"):
        for directory in ("shot0", "shot1"):
            os.link(root / name, root / directory / Path(name).name, follow_symlinks=False)
    for name in ("setuid", "large", "dangling", "fifo", "shared", "."):
        os.chown(root / name, USER_ID, OTHER_ID, follow_symlinks=False)
    for name in ("empty", "large", "read-only", "."):
        os.setxattr(root / name, "user.color", b"red\0")
        os.setxattr(root / name, "trusted.empty", b"")
    modes = {"setuid": 0o6755, "large": 0o4400, "read-only": 0o555, "shared": 0o3770, ".": 0o750}
    for name, mode in modes.items():
        (root / name).chmod(mode)
    set_old_times(root)
    return sum(not stat.S_ISDIR(path.lstat().st_mode) for path in root.rglob("*"))


@pytest.mark.sanitized
def test_copy_keeps_everything_and_a_repetition_changes_nothing(copier):
    file_count = create_varied_tree(copier.source)
    assert copier.copy() == (file_count, 0, 0)
    assert (copier.destination / "medium").stat().st_atime_ns == OLD_TIME_NS
    copier.check_copy()
    paths = [path for path in copier.destination.rglob("*") if not path.is_dir()]
    change_times = [path.lstat().st_ctime_ns for path in paths]
    assert copier.copy() == (0, 0, file_count)
    assert [path.lstat().st_ctime_ns for path in paths] == change_times
    copier.check_copy()
    run_on_cluster(copier.cluster, "fsck")


def test_repetition_copies_only_the_changes(copier):
    source = copier.source
    create_files(source, 1, 10)
    (source / "link").symlink_to("old")
    os.setxattr(source / "shot0/frame4", "user.removed", b"x")
    copier.copy()
    (source / "shot0/frame0").write_text("a longer frame")
    os.utime(source / "shot0/frame1", ns=(0, 1))
    (source / "shot0/frame2").chmod(0o400)
    os.chown(source / "shot0/frame3", USER_ID, OTHER_ID)
    os.removexattr(source / "shot0/frame4", "user.removed")
    os.setxattr(source / "shot0/frame4", "user.added", b"x")
    (source / "shot0/frame5").unlink()
    os.link(source / "shot0/frame6", source / "shot0/frame5")
    (source / "shot0/frame7").unlink()
    (source / "shot0/frame7").symlink_to("frame8")
    (source / "link").unlink()
    (source / "link").symlink_to("new")
    (source / "shot0").chmod(0o700)
    # Both names of the new link count as copied if the one that had another file comes first.
    assert copier.copy() in [(5, 3, 3), (6, 3, 2)]
    copier.check_copy()


def test_copy_removes_nothing_and_leaves_other_links_of_a_destination(copier):
    (copier.source / "frame").write_text("pixels")
    copier.copy()
    os.link(copier.destination / "frame", copier.destination / "backup")
    original_mode = (copier.destination / "backup").stat().st_mode
    (copier.source / "frame").chmod(0o400)
    assert copier.copy() == (1, 0, 0)
    assert (copier.destination / "backup").stat().st_mode == original_mode
    assert stat.S_IMODE((copier.destination / "frame").stat().st_mode) == 0o400


def test_killed_copy_resumes(copier):
    create_files(copier.source, 8, 100)
    (copier.source / "large").write_bytes(os.urandom(32 * MIB))
    with subprocess.Popen(copier.command) as process:
        wait_until(lambda: any(copier.destination.glob("*/frame*")), "a first file", interval_seconds=0.001)
        process.kill()
    copied_count, updated_count, unchanged_count = copier.copy()
    assert (copied_count + unchanged_count, updated_count) == (801, 0) and unchanged_count > 0
    copier.check_copy()


def test_conflict_fails_only_its_name_and_no_link_is_followed(copier):
    create_files(copier.source, 2, 1)
    for name in ("conflict", "replaced"):
        (copier.source / name).write_text("content")
    (copier.destination / "conflict").mkdir(parents=True)
    (copier.destination / "victim").mkdir()
    (copier.destination / "shot0").symlink_to("victim")
    (copier.destination / "replaced").symlink_to("victim/file")
    result = run_command(*copier.command, check=False)
    assert result.returncode == 1 and parse_counts(result) == (2, 0, 0)
    assert re.search("conflict.*is a directory", result.stderr)
    assert re.search("shot0.*Not a directory", result.stderr)
    assert not list((copier.destination / "victim").iterdir())
    assert (copier.destination / "replaced").read_text() == "content"


def test_copy_of_an_ordinary_user_grants_no_further_access(copier):
    source = copier.source
    (source / "read-only").mkdir()
    files = {"foreign": (OTHER_ID, OTHER_ID, 0o6775), "group": (OTHER_ID, 3000, 0o2660),
             "secret": (OTHER_ID, OTHER_ID, 0o600), "read-only/own": (USER_ID, USER_ID, 0o4500)}
    for name, (user_id, group_id, mode) in files.items():
        (source / name).write_text(name)
        os.setxattr(source / name, "user.a", b"1")
        os.setxattr(source / name, "trusted.a", b"1")
        os.chown(source / name, user_id, group_id)
        (source / name).chmod(mode)
    (source / "read-only").chmod(0o555)
    result = copier.copy_as_user()
    assert result.returncode == 1 and re.search("secret.*Permission denied", result.stderr)
    (source / "secret").unlink()
    (source / "read-only/new").touch()
    os.setxattr(source / "read-only/own", "user.a", b"2")
    result = copier.copy_as_user()
    assert (result.returncode, parse_counts(result)) == (0, (1, 1, 2)), result.stderr
    descriptions = describe_tree(copier.destination)
    assert {str(name): description[:3] for name, description in descriptions.items()} == {
        ".": ["0o40755", USER_ID, USER_ID], "read-only": ["0o40555", USER_ID, USER_ID],
        "foreign": ["0o100755", USER_ID, USER_ID], "group": ["0o102660", USER_ID, 3000],
        "read-only/own": ["0o104500", USER_ID, USER_ID], "read-only/new": ["0o100644", USER_ID, USER_ID]}
    assert descriptions[Path("read-only/own")][5] == {"user.a": b"2"}


def test_acls_are_copied_and_updated_and_none_is_inherited(copier):
    acl, other_acl = (f"u::r-x,u:{user_id}:rwx,g::---,m::rwx,o::---" for user_id in (USER_ID, OTHER_ID))
    source = copier.source
    (source / "shot").mkdir()
    for name in ("shot/plain", "shot/frame", "shot/other"):
        (source / name).write_text("pixels")
    os.mkfifo(source / "shot/fifo")
    for name in ("shot", "shot/frame", "shot/other", "shot/fifo"):
        set_acl(source / name, acl)
    set_acl(source / "shot", other_acl, DEFAULT_ACL)
    set_acl(copier.destination.parent, acl, DEFAULT_ACL)
    copier.copy()
    copier.check_copy()
    assert get_acl(copier.destination / "shot/frame") == acl
    assert copier.copy() == (0, 0, 4)
    set_acl(source / "shot/frame", other_acl)
    set_acl(source / "shot/plain", acl)
    os.removexattr(source / "shot/other", ACCESS_ACL)
    os.removexattr(source / "shot", DEFAULT_ACL)
    assert copier.copy() == (0, 3, 1)
    copier.check_copy()


def test_user_copies_acls_without_widening_access_for_a_new_group(copier):
    (copier.source / "shot").mkdir()
    frame = copier.source / "shot/frame"
    frame.write_text("pixels")
    os.setxattr(frame, "user.camera", b"A")
    for path in (copier.source / "shot", frame):
        set_acl(path, f"u::r-x,u:{USER_ID}:r-x,g::rwx,m::rwx,o::--x")
    assert copier.copy_as_user().returncode == 0
    for name in ("shot", "shot/frame"):
        assert get_acl(copier.destination / name) == f"u::r-x,u:{USER_ID}:r-x,g::--x,m::rwx,o::--x"
    assert os.getxattr(copier.destination / "shot/frame", "user.camera") == b"A"
    assert parse_counts(copier.copy_as_user()) == (0, 0, 1)


@pytest.mark.parametrize("named_bits, group_bits, other_bits, expected_mode", [
    ("rw-", "---", "---", 0o600), ("---", "rw-", "r--", 0o600), ("rw-", "r--", "r--", 0o644)])
def test_import_of_an_oversized_acl_does_not_widen_access(cluster, work_directory, named_bits, group_bits,
                                                          other_bits, expected_mode):
    user_entries = ",".join(f"u:{10000 + index}:{named_bits}" for index in range(247))
    source = work_directory / "frame"
    source.write_text("pixels")
    set_acl(source, f"u::rw-,{user_entries},g::{group_bits},m::rw-,o::{other_bits}")
    result = run_on_cluster(cluster, "put", "-a", source, "/", check=False)
    assert result.returncode == 1 and "system.posix_acl_access" in result.stderr
    assert stat.S_IMODE((cluster.mounts[0] / "frame").stat().st_mode) == expected_mode
    with switch_user(OTHER_ID, [0]):
        assert get_error_code(lambda: (cluster.mounts[0] / "frame").open("a")) == errno.EACCES


def test_single_file_goes_into_a_directory(cluster, work_directory):
    for name in ("source", "copy"):
        (work_directory / name).mkdir()
    write_sparse_file(work_directory / "source/frame", 3 * MIB, [MIB])
    for expected_counts in [(1, 0, 0), (0, 0, 1)]:
        for arguments in (["put", work_directory / "source/frame", "/"],
                          ["get", "/frame", work_directory / "copy"]):
            assert parse_counts(run_on_cluster(cluster, *arguments, "-a")) == expected_counts
    expected, actual = (describe_tree(work_directory / name)[Path("frame")] for name in ("source", "copy"))
    assert actual == expected


def test_changing_source_never_gives_a_mixed_copy(copier):
    """The writer changes the first and the last byte in that order, and then restores the time."""
    path = copier.source / "frame"
    path.write_bytes(bytes(16 * MIB))
    os.utime(path, ns=(0, 0))

    def write_versions(stop_event):
        with path.open("r+b", buffering=0) as file:
            version = 0
            while not stop_event.is_set():
                version += 1
                for offset in (0, 16 * MIB - 8):
                    os.pwrite(file.fileno(), version.to_bytes(8), offset)
                    os.utime(path, ns=(0, 0))

    def has_detected_change():
        result = run_command(*copier.command, check=False)
        if result.returncode == 0:
            content = (copier.destination / "frame").read_bytes()
            assert int.from_bytes(content[:8]) - int.from_bytes(content[-8:]) in (0, 1)
            (copier.destination / "frame").unlink()
        return "modified during the copy" in result.stderr

    with run_until_exit([write_versions]):
        wait_until(has_detected_change, "a copy that overlaps a write")
    assert not list(copier.destination.iterdir())


def test_outage_stops_the_copy_with_one_error(cluster, work_directory):
    copier = Copier("put", cluster, work_directory)
    create_files(copier.source, 4, 50)
    copier.copy()
    with cluster.kill_temporarily(3, 4):
        result = run_command(*copier.command, check=False)
    assert result.returncode == 1 and result.stderr.count("mendfs: ") <= 2, result.stderr
    cluster.wait_for_heal()
    assert copier.copy() == (0, 0, 200)


def test_import_counts_in_a_project_and_a_backup_omits_the_trash(cluster, work_directory):
    copier = Copier("put", cluster, work_directory)
    create_files(copier.source, 1, 3)
    os.chown(copier.source / "shot0/frame0", USER_ID, USER_ID)
    copier.destination.mkdir()
    run_on_cluster(cluster, "project", "set", "/tree", "--trash-seconds", 3600, "--max-bytes", MIB)
    copier.copy()
    (copier.destination / "shot0/frame1").unlink()
    wait_until(lambda: parse_report(run_on_cluster(cluster, "project", "usage", "/tree", "--json"))[
        "file_count"] == 2, "the usage")
    assert parse_counts(run_on_cluster(cluster, "get", "-a", "/", work_directory / "backup")) == (2, 0, 0)
    assert describe_tree(work_directory / "backup") == describe_tree(cluster.mounts[0])
    (copier.source / "large").write_bytes(bytes(32 * MIB))
    result = run_command(*copier.command, check=False)
    assert result.returncode == 1 and "quota" in result.stderr and "has stopped" in result.stderr


def test_separated_hard_links_are_separated_in_the_copy(copier):
    approved, draft = copier.source / "approved", copier.source / "draft"
    approved.write_text("pixels")
    os.link(approved, draft)
    copier.copy()
    draft.unlink()
    shutil.copy2(approved, draft)
    assert copier.copy() == (1, 0, 1)
    copier.check_copy()


def test_rerun_removes_only_the_temporary_names_that_the_source_lacks(copier):
    (copier.source / ".mendfs-0000000000000000").write_text("a file of the source")
    copier.copy()
    (copier.destination / ".mendfs-0123456789abcdef").symlink_to("frame")
    assert copier.copy() == (0, 0, 1)
    copier.check_copy()


def test_extended_attributes_change_in_one_step(cluster, work_directory):
    copier = Copier("put", cluster, work_directory)
    frame = copier.source / "frame"
    frame.touch()
    for small_name, large_name, expected_counts in (("user.a", "user.b", (1, 0, 0)),
                                                    ("user.b", "user.a", (0, 1, 0))):
        os.setxattr(frame, small_name, b"x")
        os.setxattr(frame, large_name, bytes(2500))
        assert copier.copy() == expected_counts
        copier.check_copy()


def test_hard_links_across_projects_become_one_copy_for_each(cluster, work_directory):
    copier = Copier("put", cluster, work_directory)
    texture = work_directory / "texture"
    texture.write_text("pixels")
    for show in ("aurora", "fjord"):
        (copier.source / show).mkdir()
        (copier.destination / show).mkdir(parents=True)
        run_on_cluster(cluster, "project", "set", f"/tree/{show}", "--max-bytes", MIB)
        for name in ("first", "second"):
            os.link(texture, copier.source / show / name)
    assert (copier.copy(), copier.copy()) == ((4, 0, 0), (0, 0, 4))
    assert [(path.read_text(), path.stat().st_nlink) for path in copier.destination.glob("*/*")] == [
        ("pixels", 2)] * 4


def test_restore_gives_the_tree_of_the_latest_backup(cluster, work_directory):
    copier = Copier("get", cluster, work_directory)

    def restore(source, name, *options):
        result = run_on_cluster(cluster, "put", "-a", *options, source, f"/{name}")
        return sorted(os.listdir(cluster.mounts[0] / name)), result.stderr

    (copier.source / "shot").mkdir()
    for name in ("db", "db-journal", "new\nline 1", "shot/frame"):
        (copier.source / name).write_text(name)
    copier.copy()
    for name in ("db-journal", "new\nline 1"):
        (copier.source / name).unlink()
    copier.copy()
    assert (copier.destination / "db-journal").exists()
    assert "left out 2 names" in restore(copier.destination, "latest")[1]
    assert describe_tree(cluster.mounts[0] / "latest") == describe_tree(copier.source)

    accident_time = datetime.datetime.now(datetime.timezone.utc).isoformat()
    shutil.rmtree(copier.source / "shot")
    (copier.source / "db").unlink()
    copier.copy()
    assert restore(copier.destination, "before", "--removed-since", accident_time)[0] == ["db", "shot"]
    assert restore(copier.destination / "shot", "named") == (["frame"], "")

    (copier.source / "db").write_text("again")
    copier.copy()
    assert restore(copier.destination, "recreated")[0] == ["db"]
    (copier.destination / ".mendfs-removed-names").write_text("no record")
    result = run_on_cluster(cluster, "put", "-a", copier.destination, "/malformed", check=False)
    assert result.returncode == 1 and "a record is not a time" in result.stderr
