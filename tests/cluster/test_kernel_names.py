"""The kernel's nodes and names give the answers of a local file system while other mounts change the tree."""

import ctypes
import errno
import mmap
import multiprocessing
import os
import stat
from collections import Counter

import pytest

from kernel_support import LIBC
from local_cluster import get_error_code, parse_report, run_command, run_mendfs, run_until_exit, wait_until
from posix_support import expect_errno, open_descriptor, requires_shared_mappings

RACE_STEP_COUNT = 250


def race_renames(directory, kind):
    """Returns the count of each operation and errno."""
    source, private = directory / "frame.part", directory / str(os.getpid())
    counts = Counter()
    for index in range(RACE_STEP_COUNT):
        if kind == "hard_link":
            private.with_suffix(f".{index}").touch()
        counts["create", get_error_code({
            "file": lambda: source.touch(exist_ok=False), "directory": source.mkdir,
            "hard_link": lambda: os.link(private.with_suffix(f".{index}"), source)}[kind])] += 1
        counts["rename", get_error_code(lambda: source.rename(directory / "frame"))] += 1
    return counts


@pytest.mark.parametrize("kind", ["file", "hard_link", "directory"])
def test_one_of_several_identical_renames_succeeds(mounts, kind):
    with multiprocessing.Pool(4) as pool:
        counts = sum(pool.starmap(race_renames, [(mount, kind) for mount in mounts * 2], 1), Counter())
    assert set(counts) <= {("create", 0), ("create", errno.EEXIST), ("rename", 0), ("rename", errno.ENOENT)}
    assert counts["rename", errno.ENOENT] > 0
    assert counts["rename", 0] == counts["create", 0] - (mounts[0] / "frame.part").exists()


def test_rename_onto_another_link_of_the_file_keeps_both(mounts):
    (mounts[0] / "a").touch()
    os.link(mounts[0] / "a", mounts[0] / "b")
    os.rename(mounts[1] / "a", mounts[1] / "b")
    assert sorted(os.listdir(mounts[0])) == ["a", "b"]


@requires_shared_mappings
def test_mappings_of_one_file_share_pages_through_links_and_renames(cluster):
    other, mount = cluster.mounts
    (other / "a").write_bytes(b"\0")
    with open_descriptor(mount / "a") as descriptor, mmap.mmap(descriptor, 1) as mapping:
        for change, directory, source, target in ((os.link, other, "a", "b"), (os.rename, mount, "a", "c"),
                                                  (os.rename, other, "c", "d")):
            change(directory / source, directory / target)
            with open_descriptor(mount / target) as second, mmap.mmap(second, 1) as second_mapping:
                mapping[0] = second_mapping[0] + 1
                assert second_mapping[0] == mapping[0]


def test_getcwd_follows_a_foreign_rename_after_a_lookup(cluster, monkeypatch):
    (cluster.mounts[0] / "v001.tmp").mkdir()
    with monkeypatch.context() as context:
        context.chdir(cluster.mounts[1] / "v001.tmp")
        (cluster.mounts[0] / "v001.tmp").rename(cluster.mounts[0] / "v001")
        assert not (cluster.mounts[1] / "v001.tmp").exists() and (cluster.mounts[1] / "v001").exists()
        assert os.getcwd() == str(cluster.mounts[1] / "v001")


def test_create_that_races_with_symbolic_links_never_returns_estale(mounts):
    (mounts[0] / "target").touch()

    def toggle_link(stop_event):
        while not stop_event.is_set():
            get_error_code(lambda: os.symlink("target", mounts[0] / "name"))
            get_error_code(lambda: os.unlink(mounts[0] / "name"))

    codes = Counter()
    with run_until_exit([toggle_link] * 2):
        for _ in range(4 * RACE_STEP_COUNT):
            descriptor = LIBC.open(bytes(mounts[1] / "name"), os.O_CREAT | os.O_RDWR, 0o644)
            codes[0 if descriptor >= 0 and LIBC.close(descriptor) == 0 else ctypes.get_errno()] += 1
    assert set(codes) <= {0, errno.EINTR}


def test_removed_files_stay_usable_after_the_servers_would_delete_them(cluster, monkeypatch):
    other, mount = cluster.mounts
    (other / "directory").mkdir()
    os.mkfifo(other / "fifo")
    with open_descriptor(mount / "fifo") as fifo, monkeypatch.context() as context:
        context.chdir(mount / "directory")
        (other / "fifo").unlink()
        (other / "directory").rmdir()
        wait_until(lambda: get_error_code(lambda: os.listxattr(".")), "the directory is deleted")
        os.fchmod(fifo, 0o600)
        assert (os.fstat(fifo).st_mode, os.fstat(fifo).st_nlink) == (stat.S_IFIFO | 0o600, 0)
        assert os.stat(".").st_nlink == 0
        for call in (os.stat, os.mkdir, lambda name: open(name, "w")):
            with expect_errno(errno.ENOENT):
                call("name")


def test_outage_keeps_submounts_and_working_directories(start_cluster, monkeypatch):
    cluster = start_cluster(set_count=2, mount_count=1)
    paths = [cluster.mounts[0] / str(index) for index in range(12)]
    for path in paths:
        path.mkdir()
    submount, working_directory = [path for path in paths if parse_report(run_mendfs(
        "locate", "--config", cluster.config, "--json", path.name))["entry"]["set"] == 1][:2]
    run_command("mount", "-t", "tmpfs", "scratch", submount)
    with monkeypatch.context() as context:
        context.chdir(working_directory)
        with cluster.kill_temporarily(3, 4):
            for path in (submount, working_directory):
                wait_until(lambda: get_error_code(path.stat) in (errno.EROFS, errno.ENOMEM), "stat fails")
        assert os.getcwd() == str(working_directory)
    wait_until(submount.exists, "the set has a quorum")
    run_command("umount", submount)
