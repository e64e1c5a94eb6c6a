"""Disks that are small, unequal, or filled by another program."""

import errno
import os
import re
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from itertools import count

import pytest

from known_issues import check_promise
from local_cluster import get_error_code, parse_report, run_command, run_mendfs, wait_until
from loop_disks import MEBIBYTE, format_on_loop_disks, keep_disks_full, replace_disk, unmount_disks_at_exit
from store_files import (delete_redundancy, find_volatile_watermark, flip_bit, get_store_path,
                         read_server_log, write_zeros)

CONTENT = os.urandom(MEBIBYTE)


@pytest.fixture
def start_on_disks(start_cluster):
    """Returns a function that starts one set with two mounts on disks of the given sizes in MiB."""
    with ExitStack() as stack:
        def start(*mebibyte_counts):
            cluster = start_cluster()
            stack.enter_context(unmount_disks_at_exit(cluster))
            format_on_loop_disks(cluster, mebibyte_counts)
            return cluster

        yield start


def run_status(cluster, *options):
    return run_mendfs("status", "--config", cluster.config, *options, check=False)


def get_state(cluster, server_index):
    return parse_report(run_status(cluster, "--json"))["servers"][server_index]["state"]


def is_voting(cluster, server_index):
    return get_state(cluster, server_index) == "voting"


def append_bytes(path, content):
    with path.open("ab", buffering=0) as file:
        file.write(content)


def fill_volume(mount):
    """Returns the paths of the files that were written before ENOSPC."""
    paths = []
    for index in count():
        path = mount / f"frame{index}"
        if error_code := get_error_code(lambda: path.write_bytes(CONTENT)):
            assert error_code == errno.ENOSPC
            path.unlink(missing_ok=True)
            return paths
        paths.append(path)


def test_smallest_member_is_full_and_another_is_lost(start_on_disks):
    cluster = start_on_disks(128, 384, 384)
    writer, reader = cluster.mounts
    (writer / "victim").write_bytes(b"old")
    disk_bytes = shutil.disk_usage(cluster.get_server_directory(0)).total
    wait_until(lambda: shutil.disk_usage(writer).total == disk_bytes, "the size of the smallest member")
    free_bytes = shutil.disk_usage(writer).free
    paths = fill_volume(writer)
    assert 0.8 * free_bytes < len(paths) * MEBIBYTE < disk_bytes
    assert shutil.disk_usage(writer).free < 2 * MEBIBYTE
    cluster.wait_for_heal()
    with cluster.kill_temporarily(0):
        assert shutil.disk_usage(writer).total == disk_bytes
    cluster.wait_for_heal()

    cluster.control_server("kill", 1)
    error_code = get_error_code(lambda: append_bytes(writer / "victim", b"new"))
    assert (error_code, (reader / "victim").read_bytes()) in [(0, b"oldnew"), (errno.ENOSPC, b"old")]
    replace_disk(cluster, 1, 128)
    cluster.control_server("start", 1)
    cluster.wait_for_heal()
    for path in paths:
        assert (reader / path.name).read_bytes() == CONTENT
        path.unlink()


def test_member_without_free_blocks_and_another_is_lost(start_on_disks):
    cluster = start_on_disks(256, 256, 256)
    writer, reader = cluster.mounts
    names = [f"frame{index}" for index in range(40)]
    for name in names:
        (writer / name).write_bytes(b"old")
    with keep_disks_full(cluster, [0]):
        wait_until(lambda: shutil.disk_usage(writer).free == 0, "no free space")
        assert get_error_code(lambda: append_bytes(writer / names[0], CONTENT)) == errno.ENOSPC
        cluster.control_server("kill", 1)
        for name in names:
            assert (reader / name).read_bytes() == b"old"
            assert get_error_code(lambda: append_bytes(writer / name, b"new")) == errno.ENOSPC
        cluster.control_server("wipe", 1)
        cluster.control_server("start", 1)
        wait_until(lambda: is_voting(cluster, 1), "the end of the rebuild")
        for name in names:
            assert (reader / name).read_bytes() == b"old"
            (writer / name).unlink()


def test_another_program_keeps_all_disks_full(start_on_disks):
    cluster = start_on_disks(512, 512, 512)
    writer, reader = cluster.mounts
    content = CONTENT[:300000]
    names = [f"frame{index}" for index in range(800)]
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(lambda name: (writer / name).write_bytes(content), names))
    with keep_disks_full(cluster, range(3)):
        wait_until(lambda: shutil.disk_usage(writer).free == 0, "no free space")
        assert get_error_code(lambda: (writer / "new").write_bytes(content)) == errno.ENOSPC
        for name in names[:400]:
            assert (reader / name).read_bytes() == content
            (writer / name).unlink()
        cluster.control_server("kill", 0, 1, 2)
        cluster.control_server("start", 0, 1, 2)
        wait_until(lambda: all(is_voting(cluster, index) for index in range(3)), "the restart")
        for name in names[400:]:
            assert (reader / name).read_bytes() == content
            (writer / name).unlink()
    wait_until(lambda: shutil.disk_usage(writer).free > 300 * MEBIBYTE, "the return of the space")
    # More than one checkpoint, so that the index must accept writes again.
    for name in names[:80]:
        (writer / name).write_bytes(CONTENT)
    assert not any("store has failed" in text for text in cluster.read_logs().values())


def test_replacement_that_is_too_small_is_refused(start_on_disks):
    cluster = start_on_disks(256, 256, 256)
    for index in range(100):
        (cluster.mounts[0] / f"frame{index}").write_bytes(CONTENT)
    total_bytes = shutil.disk_usage(cluster.mounts[0]).total
    cluster.control_server("kill", 1)
    replace_disk(cluster, 1, 64)
    cluster.control_server("start", 1)
    wait_until(lambda: "too small" in run_status(cluster).stdout, "a report of the small disk")
    sizes = re.search(r"disk has (\d+) bytes, .* needs (\d+) bytes", cluster.read_logs()["server-1.log"])
    assert int(sizes[1]) < 64 * MEBIBYTE and int(sizes[2]) > 100 * MEBIBYTE
    assert not is_voting(cluster, 1)
    assert shutil.disk_usage(cluster.mounts[0]).total == total_bytes
    cluster.control_server("kill", 1)
    replace_disk(cluster, 1, 256)


def test_statfs_never_omits_a_set(start_cluster):
    cluster = start_cluster(2, 1)
    total_bytes = shutil.disk_usage(cluster.mounts[0]).total
    cluster.control_server("kill", 3)
    assert shutil.disk_usage(cluster.mounts[0]).total == total_bytes
    cluster.control_server("kill", 4, 5)
    assert get_error_code(lambda: os.statvfs(cluster.mounts[0])) == errno.EIO


def test_fallocate_beyond_the_free_space_changes_nothing(start_on_disks):
    path = start_on_disks(128, 128, 128).mounts[0] / "frame"
    path.write_bytes(CONTENT)
    status = path.stat()
    with path.open("r+b") as file:
        assert get_error_code(lambda: os.posix_fallocate(file.fileno(), 0, 128 * MEBIBYTE)) == errno.ENOSPC
        assert (path.stat().st_size, path.stat().st_ctime_ns) == (status.st_size, status.st_ctime_ns)
        os.posix_fallocate(file.fileno(), 0, 32 * MEBIBYTE)
    assert path.stat().st_size == 32 * MEBIBYTE


def test_store_that_was_set_aside_leaves_space_for_the_rebuild(start_on_disks):
    cluster = start_on_disks(256, 256, 256)
    for index in range(140):
        (cluster.mounts[0] / f"frame{index}").write_bytes(CONTENT)
    cluster.wait_for_heal()
    cluster.terminate_server(2)
    directory = cluster.get_server_directory(2)
    delete_redundancy(cluster, 2)
    write_zeros(directory / "mendfs-store/superblock", 0, 32)
    cluster.control_server("start", 2)
    wait_until(lambda: "voting" in read_server_log(cluster, 2).partition("is unusable")[2], "the vote")
    wait_until(lambda: not (directory / "mendfs-set-aside").exists(), "the deletion of the old store")
    cluster.wait_for_heal()
    assert "the disk is full" not in read_server_log(cluster, 2)


def stop_server_2_until_it_lags(cluster):
    def is_recorded_as_lagging():
        log = read_server_log(cluster, 0).rpartition("listens on")[2]
        return log.rfind("server 2 may miss changes") > log.rfind("server 2 has caught up")

    cluster.wait_for_heal()
    wait_until(lambda: not is_recorded_as_lagging(), "the end of the start")
    cluster.terminate_server(2)
    wait_until(is_recorded_as_lagging, "the record of the absence")


def lose_write_on_detached_disk(cluster, keeps_volatile_watermark):
    """Stops all servers. Only server 1 has the content "new" of the returned file."""
    frame, directory = cluster.mounts[0] / "frame", cluster.get_server_directory(0)
    image, old_image = cluster.directory / "disk0.img", cluster.directory / "old.img"
    frame.write_bytes(b"old")
    stop_server_2_until_it_lags(cluster)
    cluster.control_server("pause", 0)
    run_command("fsfreeze", "--freeze", directory)
    try:
        run_command("cp", "--sparse=always", image, old_image)
    finally:
        run_command("fsfreeze", "--unfreeze", directory)
    cluster.control_server("resume", 0)
    wait_until(lambda: get_error_code(lambda: frame.write_bytes(b"new")) == 0, "a write after the pause")
    if not keeps_volatile_watermark:
        find_volatile_watermark(cluster, 0).unlink()
    cluster.control_server("kill", 0, 1)
    run_command("umount", directory)
    run_command("mount", "-o", "loop", old_image, directory)
    return frame


def test_detached_disk_that_was_copied_before_the_start_does_not_vote(start_on_disks, work_directory):
    cluster = start_on_disks(128, 128, 128)
    frame = lose_write_on_detached_disk(cluster, keeps_volatile_watermark=True)
    run_command("rsync", "-aS", cluster.get_server_directory(0) / "mendfs-store", work_directory / "backup")
    cluster.control_server("start", 0, 2)
    wait_until(lambda: get_state(cluster, 0) in ("damaged", "voting"), "the start")
    assert get_error_code(frame.read_bytes) != 0, frame.read_bytes()
    assert "has been rolled back" in read_server_log(cluster, 0)
    cluster.check_consistency()
    assert frame.read_bytes() == b"new"


def test_evicted_watermark_does_not_make_a_server_wait_for_a_dead_peer(start_on_disks):
    cluster = start_on_disks(128, 128, 128)
    stop_server_2_until_it_lags(cluster)
    frame, directory = cluster.mounts[0] / "frame", cluster.get_server_directory(0)
    frame.write_bytes(b"new")
    cluster.control_server("kill", 0, 1)
    run_command("umount", directory)  # Unlike fadvise, this always evicts the page.
    run_command("mount", "-o", "loop", cluster.directory / "disk0.img", directory)
    cluster.control_server("start", 0, 2)
    wait_until(lambda: is_voting(cluster, 0), "the vote of server 0")
    wait_until(lambda: get_error_code(frame.read_bytes) == 0, "a read from servers 0 and 2")
    assert frame.read_bytes() == b"new"


def test_server_with_a_detached_disk_waits_for_the_other_holder(start_on_disks):
    cluster = start_on_disks(128, 128, 128)
    frame = lose_write_on_detached_disk(cluster, keeps_volatile_watermark=False)
    cluster.control_server("start", 0, 2)
    wait_until(lambda: "waiting for server 1" in read_server_log(cluster, 0), "the wait")
    assert get_error_code(frame.read_bytes) != 0 and not is_voting(cluster, 0)
    cluster.check_consistency()
    assert frame.read_bytes() == b"new"


def test_adopted_disk_that_is_mounted_again_needs_no_third_server(start_on_disks):
    cluster = start_on_disks(128, 128, 128)
    frame, directory = cluster.mounts[0] / "frame", cluster.get_server_directory(0)
    stop_server_2_until_it_lags(cluster)
    frame.write_bytes(b"new")
    for index in (0, 1):
        cluster.terminate_server(index)
    run_mendfs("server", "adopt", "--config", cluster.config, "--index", 0, "--set-count", cluster.set_count)
    run_command("umount", directory)
    run_command("mount", "-o", "loop", cluster.directory / "disk0.img", directory)
    cluster.control_server("start", 0, 2)
    wait_until(lambda: is_voting(cluster, 0), "the vote of server 0")


def test_superblock_is_rewritten_without_a_free_block(start_on_disks):
    """The conversion of disk format 1 takes the same path."""
    cluster = start_on_disks(128, 128, 128)
    cluster.terminate_server(0)
    superblock = get_store_path(cluster, 0, "superblock")
    content = superblock.read_bytes()
    flip_bit(superblock, 17)
    with keep_disks_full(cluster, [0]):
        cluster.control_server("start", 0)
        wait_until(lambda: is_voting(cluster, 0), "the vote")
        assert superblock.read_bytes() == content


@pytest.mark.unrecoverable
def test_attribute_changes_do_not_fill_a_disk_that_is_full_of_metadata(start_cluster):
    def create_and_change_files(directory):
        paths = []
        while time.monotonic() < deadline and not has_failed():
            with suppress(OSError):
                (path := directory / str(len(paths))).touch()
                os.setxattr(path, "user.metadata", os.urandom(4000))
                paths.append(path)
                continue
            for path in paths:
                if time.monotonic() < deadline:
                    get_error_code(lambda: path.chmod(0o600))

    def has_failed():
        return re.search("the store has failed.*No space left", read_server_log(cluster, 0))

    cluster = start_cluster(mount_count=1)
    with ExitStack() as stack:
        with cluster.kill_temporarily(0):
            replace_disk(cluster, 0, 48)
            stack.callback(run_command, "umount", "--lazy", cluster.get_server_directory(0))
            stack.callback(cluster.control_server, "kill", 0)
        cluster.wait_for_heal()
        directories = [cluster.mounts[0] / str(index) for index in range(32)]
        for directory in directories:
            directory.mkdir()
        deadline = time.monotonic() + 60
        with ThreadPoolExecutor(len(directories)) as executor:
            list(executor.map(create_and_change_files, directories))
        check_promise(not has_failed(), "the store has failed on a disk that it has filled itself")
