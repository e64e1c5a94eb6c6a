"""Unreadable sectors in blobs, the log and the index are repaired, also beside a dead disk."""

import errno
import os

import pytest

from frames import find_damaged_frames, generate_content, publish_frame, publish_frames
from local_cluster import MENDFS_BINARY, get_error_code, run_mendfs, wait_until
from operator_support import end_wait_for_server
from store_files import delete_redundancy

MOCK_PREFIX = ["env", f"LD_PRELOAD={MENDFS_BINARY.with_name('libfailing_read.so')}"]


def list_store_files(cluster, server_index, pattern):
    return sorted(cluster.get_server_directory(server_index).glob(f"mendfs-store/{pattern}"))


def start_with_damage(cluster, server_index, path, offset, error_code):
    """Without error_code, the bytes at offset are wrong instead of unreadable."""
    if error_code is None:
        delete_redundancy(cluster, server_index)
        with path.open("r+b") as file:
            os.pwrite(file.fileno(), b"\xa5" * 16, offset)
        cluster.control_server("start", server_index)
        return
    # The link keeps another file from getting the inode number.
    link = cluster.directory / "unreadable"
    link.hardlink_to(path)
    cluster.control_server("start", server_index, command_prefix=[
        *MOCK_PREFIX, f"UNREADABLE_FILE={link}", f"UNREADABLE_OFFSET={offset}",
        f"READ_ERROR_CODE={error_code}"])


def read_server_log(cluster, server_index):
    return cluster.read_logs()[f"server-{server_index}.log"]


def check_frames_without_server(cluster, server_index, names):
    cluster.wait_for_heal()
    with cluster.kill_temporarily(server_index):
        assert sorted(os.listdir(cluster.mounts[1])) == sorted(names)
        assert find_damaged_frames(cluster.mounts[1], names) == []


@pytest.mark.parametrize("pattern", ["index/*.sst", "segments/*.segment"])
def test_server_with_an_unreadable_first_sector_heals(cluster, pattern):
    names = publish_frames(cluster.mounts[0], "frame", 20)
    cluster.control_server("kill", 2)
    delete_redundancy(cluster, 2)  # The server would restore the sector without its peers.
    start_with_damage(cluster, 2, list_store_files(cluster, 2, pattern)[0], 8, errno.EIO)
    check_frames_without_server(cluster, 0, names)
    assert "the store is corrupt" in read_server_log(cluster, 2)


def test_scrub_repairs_a_blob_with_a_medium_error(cluster):
    name = next(name for name in map(str, range(1000)) if len(generate_content(name)) > 1 << 20)
    publish_frame(cluster.mounts[0], name)
    cluster.wait_for_heal()
    cluster.terminate_server(2)
    segment = list_store_files(cluster, 2, "segments/*.segment")[0]
    offset = segment.read_bytes().index(generate_content(name)[100_000:100_032])
    delete_redundancy(cluster, 2)  # The start would restore the sector before the scrub.
    start_with_damage(cluster, 2, segment, offset, errno.ENODATA)
    wait_until(lambda: "is damaged, and will be copied" in read_server_log(cluster, 2), "the scrub's finding")
    cluster.wait_for_heal()
    assert "will be rebuilt" not in read_server_log(cluster, 2)


def start_with_frequent_checkpoints(start_cluster):
    cluster = start_cluster()
    cluster.set_store_option("memory_bytes", 8 << 20)
    with cluster.kill_temporarily(0):
        pass
    cluster.wait_for_heal()
    return cluster


def lose_disk_and_entries(cluster, error_code):
    """Wipes server 2, and restarts server 0 with damage in an index block that holds entries of frames."""
    def find_entry():
        for path in list_store_files(cluster, 0, "index/*.sst"):
            # The first block holds the replica's metadata.
            if (offset := path.read_bytes().find(b".exr", 20_000)) >= 0:
                return path, offset
        return None

    cluster.control_server("kill", 2)
    cluster.control_server("wipe", 2)
    wait_until(find_entry, "a checkpoint")
    cluster.terminate_server(0)
    start_with_damage(cluster, 0, *find_entry(), error_code)
    wait_until(lambda: "the index was rewritten" in read_server_log(cluster, 0), "the salvage")


@pytest.mark.parametrize("error_code", [None, errno.ENODATA])
def test_damaged_index_block_beside_a_dead_disk(start_cluster, error_code):
    cluster = start_with_frequent_checkpoints(start_cluster)
    names = publish_frames(cluster.mounts[0], "frame", 400)
    cluster.wait_for_heal()
    lose_disk_and_entries(cluster, error_code)
    wait_until(lambda: get_error_code(lambda: os.listdir(cluster.mounts[1])) == 0, "a complete listing")
    assert sorted(os.listdir(cluster.mounts[1])) == sorted(names)
    cluster.control_server("start", 2)
    check_frames_without_server(cluster, 1, names)
    assert "will be rebuilt" not in read_server_log(cluster, 0)


@pytest.mark.unrecoverable
def test_operator_accepts_the_loss_of_keys_that_the_peer_missed(start_cluster):
    cluster = start_with_frequent_checkpoints(start_cluster)
    with cluster.kill_temporarily(1):
        names = publish_frames(cluster.mounts[0], "frame", 400)
        lose_disk_and_entries(cluster, None)
    end_wait_for_server(cluster, 2)  # The witness of server 0.
    wait_until(lambda: "keys that are refused" in read_server_log(cluster, 0), "the vote")
    cluster.terminate_server(0)
    command = ["server", "recover-keys", "--config", cluster.config, "--index", 0,
               "--directory", cluster.get_server_directory(0)]
    report = run_mendfs(*command, check=False)
    assert report.returncode != 0 and "nothing was changed" in report.stderr
    assert run_mendfs(*command, "--accept-data-loss").stdout.startswith(report.stdout)
    cluster.control_server("start", 0, 2)
    cluster.wait_for_heal()
    lost_names = set(names) - set(os.listdir(cluster.mounts[1]))
    reported_names = {name for name in names if f'"{name}"' in report.stdout}
    # The missed log returns some of the reported names.
    assert reported_names and lost_names <= reported_names
    # The block may also have held inodes, whose names `repair` removes.
    lost_names |= {entry.name for entry in os.scandir(cluster.mounts[1])
                   if f"inode {entry.inode()}" in report.stdout.splitlines()}
    wait_until(lambda: "until `mendfs repair` has run"
               in run_mendfs("status", "--config", cluster.config, check=False).stdout, "the note")
    run_mendfs("repair", "--config", cluster.config)
    cluster.wait_for_heal()
    assert set(os.listdir(cluster.mounts[1])) >= set(names) - lost_names
    run_mendfs("fsck", "--config", cluster.config)


def test_disk_that_cannot_read_anything_loses_nothing(cluster):
    names = publish_frames(cluster.mounts[0], "frame", 50)
    trigger = cluster.directory / "fail-reads"
    cluster.control_server("kill", 2)
    cluster.control_server("start", 2, command_prefix=[
        *MOCK_PREFIX, f"FAIL_READS_WHILE_EXISTS={trigger}", f"READ_ERROR_CODE={errno.EIO}"])
    cluster.wait_for_heal()
    trigger.touch()
    assert find_damaged_frames(cluster.mounts[1], names) == []
    wait_until(lambda: "the disk does not work" in read_server_log(cluster, 2), "the scrub's failure")
    cluster.control_server("kill", 2)
    cluster.control_server("start", 2)
    cluster.wait_for_heal()
    assert "is damaged" not in read_server_log(cluster, 2)
    assert "is corrupt" not in read_server_log(cluster, 2)


def test_restarts_leave_no_log_files_in_the_index(start_cluster):
    cluster = start_cluster(mount_count=0)
    for _ in range(5):
        with cluster.kill_temporarily(1):
            pass
    assert len(list_store_files(cluster, 1, "index/*.log")) <= 1
