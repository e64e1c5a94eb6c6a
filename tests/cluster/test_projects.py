"""Projects, quotas and the trash, through mounts and commands."""

import errno
import fcntl
import itertools
import json
import os
import shutil
import socket
import stat
import subprocess

import pytest

from local_cluster import MENDFS_BINARY, get_error_code, run_command, run_until_exit, wait_until
from operator_support import expect_failure, run_on_cluster
from posix_support import MIB, expect_errno, open_descriptor, switch_user

ALICE = 2001
BOB = 2002
STUDIO_GROUP = 2000


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(set_count=2)


def create_project(cluster, name, *options):
    """Returns the project's root on the first mount."""
    root = cluster.mounts[0] / name
    root.mkdir(exist_ok=True)
    root.chmod(0o777)
    run_on_cluster(cluster, "project", "set", f"/{name}", *options)
    return root


def get_usage(cluster, *paths):
    return json.loads(run_on_cluster(cluster, "project", "usage", *paths, "--json").stdout)


def wait_for_usage(cluster, path, /, **expected_fields):
    wait_until(lambda: expected_fields.items() <= get_usage(cluster, path).items(), str(expected_fields))


def list_trash(cluster, path, *options):
    return json.loads(run_on_cluster(cluster, "trash", "list", path, "--json", *options).stdout)["items"]


def describe_tree(root):
    descriptions = {}
    for path in [root, *root.rglob("*")]:
        if path.is_dir() and not path.is_symlink():
            # A listing makes the mount's times of the directory current.
            os.listdir(path)
        status = path.lstat()
        content = path.read_bytes() if stat.S_ISREG(status.st_mode) else None
        descriptions[path] = (status.st_mode, status.st_uid, status.st_gid, status.st_nlink,
                              status.st_mtime_ns, content, os.listxattr(path, follow_symlinks=False))
    return descriptions


def write_shot(directory):
    with switch_user(ALICE):
        (directory / "frames").mkdir(parents=True, mode=0o750)
        for name in ["1.exr", "2.exr", "line\nbreak", "x" * 255]:
            (directory / "frames" / name).write_text(name)
        os.utime(directory / "frames" / "1.exr", (1e9, 1e9))
        os.link(directory / "frames" / "1.exr", directory / "poster.exr")
        (directory / "latest").symlink_to("frames")
        os.mkfifo(directory / "pipe")
        os.setxattr(directory / "frames", "user.camera", b"A")


def test_one_command_undoes_a_recursive_removal_after_a_restart(cluster):
    (cluster.mounts[0] / "show").mkdir(mode=0o777)
    (cluster.mounts[0] / "show").chmod(0o777)
    write_shot(cluster.mounts[0] / "show" / "shot")
    root = create_project(cluster, "show", "--trash-seconds", 3600)
    expected_tree = describe_tree(root / "shot")
    with switch_user(ALICE):
        shutil.rmtree(cluster.mounts[1] / "show" / "shot")
    assert os.listdir(root) == [] and os.listdir(cluster.mounts[0]) == ["show"]
    items = list_trash(cluster, "/show")
    assert {cluster.mounts[0] / item["path"][1:] for item in items} == set(expected_tree)
    assert {(item["removed_by_user_id"], item["removed_by_host"]) for item in items} == {
        (ALICE, socket.gethostname())}
    assert len(run_on_cluster(cluster, "trash", "list", "/show").stdout.splitlines()) == len(items) + 1
    wait_for_usage(cluster, "/show", file_count=0, used_bytes=0, trash_file_count=6)
    cluster.stop()
    cluster.start()

    with cluster.kill_temporarily(0, 4):
        assert "7 files and 2 directories" in run_on_cluster(cluster, "trash", "restore", "/show/shot").stdout
        assert describe_tree(root / "shot") == expected_tree
    assert list_trash(cluster, "/") == []


def test_replaced_files_are_kept_on_request_and_restored_elsewhere(cluster):
    root = create_project(cluster, "show", "--trash-seconds", 3600, "--trash-replaced")
    for content in ["first", "second", "third"]:
        (root / "frame.tmp").write_text(content)
        (root / "frame.tmp").rename(root / "frame")
    items = list_trash(cluster, "/show/frame", "--since", "1h")
    assert [item["was_replaced"] for item in items] == [True, True]
    assert list_trash(cluster, "/show/frame", "--until", "2020-01-31") == []
    expect_failure(cluster, "nothing was restored", "trash", "restore", "/show/frame")
    first_time = run_on_cluster(cluster, "trash", "list", "/show").stdout.splitlines()[1][:26]
    run_on_cluster(cluster, "trash", "restore", "/show/frame", "--until", first_time, "--to", "/show/old")
    assert [(root / name).read_text() for name in ["old", "frame"]] == ["first", "third"]


def test_removal_of_an_open_and_locked_file_is_kept(cluster):
    root = create_project(cluster, "show", "--trash-seconds", 3600)
    with open_descriptor(root / "lock") as descriptor:
        fcntl.lockf(descriptor, fcntl.LOCK_EX)
        (root / "other").write_text("other")
        (root / "other").unlink()
        (root / "lock").unlink()
        os.write(descriptor, b"written after the unlink")
        assert os.fstat(descriptor).st_nlink == 0
    run_on_cluster(cluster, "trash", "restore", "/show")
    assert [(root / name).read_text() for name in ["lock", "other"]] == ["written after the unlink", "other"]


def test_trash_expires_and_keeps_nothing_where_it_is_off(cluster):
    for name, seconds in [("show", 3600), ("scratch", 0)]:
        root = create_project(cluster, name, "--trash-seconds", seconds)
        run_on_cluster(cluster, "put", __file__, f"/{name}/frame")
        run_on_cluster(cluster, "rm", f"/{name}/frame")
        assert os.listdir(root) == []
    assert [item["path"] for item in list_trash(cluster, "/")] == ["/show/frame"]
    run_on_cluster(cluster, "project", "set", "/show", "--trash-seconds", 1)
    wait_for_usage(cluster, "/show", trash_file_count=0)
    expect_failure(cluster, "the trash has nothing", "trash", "restore", "/show/frame")


def test_other_users_reach_no_more_in_the_trash_than_before(cluster, work_directory):
    root = create_project(cluster, "show", "--trash-seconds", 3600)
    write_shot(root / "shot")
    shutil.rmtree(root / "shot")
    # The build directory may be closed to other users.
    binary = shutil.copy(MENDFS_BINARY, work_directory)
    os.chown(cluster.directory / "client.key", 0, STUDIO_GROUP)
    (cluster.directory / "client.key").chmod(0o640)

    def run_as(user_id, *arguments):
        return subprocess.run([binary, *arguments, "--config", cluster.config], user=user_id, group=user_id,
                              extra_groups=[STUDIO_GROUP], capture_output=True, text=True, check=False,
                              timeout=120)

    listing = run_as(BOB, "trash", "list", "/show")
    assert "poster.exr" in listing.stdout and "2.exr" not in listing.stdout, listing
    for path in ["/show/shot/frames/2.exr", "/show/shot/poster.exr"]:
        assert run_as(BOB, "trash", "restore", path, "--to", "/show/copy").returncode == 1
    assert "admin.key" in run_as(BOB, "project", "set", "/show", "--trash-seconds", "1").stderr
    assert os.listdir(root) == []
    with expect_errno(errno.EPERM):
        os.listdir(cluster.mounts[0] / ".mendfs-projects")
    assert run_as(ALICE, "trash", "restore", "/show/shot").returncode == 0
    assert (root / "shot" / "frames" / "2.exr").read_text() == "2.exr"


def test_project_on_a_tree_in_use_counts_its_files_by_user(cluster):
    root = cluster.mounts[0] / "show"
    for index in range(10):
        (root / f"shot{index}").mkdir(parents=True)
        (root / f"shot{index}" / "scene").write_bytes(bytes(100))
        os.chown(root / f"shot{index}" / "scene", ALICE, ALICE)

    def publish_frames(stop_event):
        show = cluster.mounts[1] / "show"
        for index in itertools.takewhile(lambda _: not stop_event.is_set(), itertools.count()):
            source = show / f"shot{index % 10}" / "frame.tmp"
            source.write_bytes(bytes(1000))
            source.rename(show / f"shot{index % 7}" / f"frame{index % 300}")

    with run_until_exit([publish_frames]):
        run_on_cluster(cluster, "project", "set", "/show")
        with cluster.kill_temporarily(1):
            cluster.control_server("wipe", 1)
    frame_count = len(list(root.glob("*/frame*")))
    wait_for_usage(cluster, "/show/shot0", path="/show", file_count=frame_count + 10, directory_count=10,
                   used_bytes=1000 * frame_count + 1000, max_bytes=None)
    assert {user["user_id"]: user["file_count"] for user in get_usage(cluster, "/show")["users"]} == {
        0: frame_count, ALICE: 10}
    assert [project["path"] for project in get_usage(cluster)["projects"]] == ["/show"]
    assert str(ALICE) in run_on_cluster(cluster, "project", "usage", "/show").stdout

    with expect_errno(errno.EXDEV):
        (root / "shot9").rename(cluster.mounts[0] / "shot9")
    run_command("mv", root / "shot9", cluster.mounts[0])
    wait_for_usage(cluster, "/show", directory_count=9)
    run_on_cluster(cluster, "project", "remove", "/show")
    (root / "shot8").rename(cluster.mounts[0] / "shot8")
    assert get_usage(cluster) == {"projects": []}


@pytest.mark.parametrize("mount_options", ["rw", "buffered_writes"])
def test_quota_stops_writes_and_shows_in_df(start_cluster, work_directory, mount_options):
    cluster = start_cluster(set_count=2, mount_options=mount_options)
    root = create_project(cluster, "show", "--max-bytes", "8MiB", "--max-files", 20)
    with expect_errno(errno.EDQUOT):
        for index in range(16):
            (root / str(index)).write_bytes(bytes(MIB))
    assert 8 * MIB <= get_usage(cluster, "/show")["used_bytes"] <= 10 * MIB
    status = os.statvfs(root)
    assert (status.f_blocks * status.f_frsize, status.f_bavail, status.f_files) == (8 * MIB, 0, 20)
    assert os.statvfs(cluster.mounts[0]).f_bavail > 0
    (cluster.mounts[0] / "outside").write_bytes(bytes(MIB))
    for path in list(root.iterdir()):
        path.unlink()
    wait_until(lambda: get_error_code(lambda: (root / "frame").write_bytes(bytes(MIB))) == 0, "a write")

    (work_directory / "large").write_bytes(bytes(64 * MIB))
    expect_failure(cluster, "limit of 8388608 bytes", "put", work_directory / "large", "/show/large")
    with expect_errno(errno.EDQUOT):
        for index in range(30):
            (root / f"empty{index}").touch()
    assert 20 <= len(os.listdir(root)) <= 22


def test_bad_arguments_name_their_cause(cluster):
    (cluster.mounts[0] / "file").touch()
    (cluster.mounts[0] / "plain").mkdir()
    expect_failure(cluster, "No such file", "project", "set", "/absent")
    expect_failure(cluster, "Not a directory", "project", "set", "/file")
    expect_failure(cluster, "in no project", "project", "usage", "/plain")
    expect_failure(cluster, "no project", "project", "remove", "/plain")
    expect_failure(cluster, "--since is", "trash", "list", "/plain", "--since", "yesterday")
    for option, value in itertools.product(["--max-bytes", "--max-files", "--trash-seconds"],
                                           ["-1", "many", "", str(2**64), "99999999EB"]):
        result = run_on_cluster(cluster, "project", "set", "/plain", option, value, check=False)
        assert result.returncode == 2 and option in result.stderr, result
    assert get_usage(cluster) == {"projects": []} and list_trash(cluster, "/") == []
