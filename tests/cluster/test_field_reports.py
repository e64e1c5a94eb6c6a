"""Faults that users of GlusterFS have reported. Each test cites its numbers in gluster/glusterfs on GitHub.

bench/scenarios covers 1252 and 2529 (rename-race), 821, 986 and 3072 (backlog), 132, 2167 and 4723
(disk-loss), 1673 (corruption), 2198 (large-file) and 3104 (rename-race).
tests/unit/simulation_round_trips_test.cc covers 3867. 1811 does not apply, because the set count is fixed.
"""

import errno
import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest

from frames import PublishLoad, find_damaged_frames, publish_frames
from local_cluster import get_error_code, parse_report, run_mendfs, wait_until

MEBIBYTE = 1 << 20
RESERVE_BYTES = 512 * MEBIBYTE


def get_server_status(cluster, server_index):
    result = run_mendfs("status", "--config", cluster.config, "--json", check=False)
    return parse_report(result)["servers"][server_index]


def restart_with_capacity(cluster, server_indexes, capacity_bytes):
    cluster.set_store_option("capacity_bytes", capacity_bytes)
    for server_index in server_indexes:
        cluster.control_server("kill", server_index)
        cluster.control_server("start", server_index)
    cluster.start()


def create_and_get_inode_number(path):
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
    try:
        assert os.fstat(descriptor).st_ino == path.stat().st_ino
        return path.stat().st_ino
    finally:
        os.close(descriptor)


def test_racing_creates_on_a_full_set_agree_on_one_inode(start_cluster):
    """1723: a new file was permanently stale after its pointer entry raced with a lookup."""
    cluster = start_cluster(2, 4)
    restart_with_capacity(cluster, [3, 4, 5], RESERVE_BYTES - MEBIBYTE)

    outcomes = []
    with ThreadPoolExecutor(len(cluster.mounts)) as executor:
        for index in range(100):
            paths = [mount / f"frame{index}" for mount in cluster.mounts]
            outcomes.append(set(executor.map(create_and_get_inode_number, paths)))
    assert all(len(outcome) == 1 for outcome in outcomes)


def test_replaced_file_accepts_fchmod_and_fstat(cluster):
    """4734: fchmod of an open, replaced file failed with ESTALE."""
    first, second = cluster.mounts
    (first / "frame").write_bytes(b"old")
    with (first / "frame").open("rb", buffering=0) as file:
        (second / "temporary").write_bytes(b"new content")
        (second / "temporary").rename(second / "frame")
        os.fchmod(file.fileno(), 0o400)
        status = os.fstat(file.fileno())
        assert (status.st_mode & 0o777, status.st_size, file.read()) == (0o400, 3, b"old")
    assert (first / "frame").stat().st_mode & 0o777 != 0o400
    cluster.check_consistency()


def test_renamed_tree_is_not_copied_again(cluster):
    """1211: a rename during an outage was healed as a deletion and a new copy."""
    mount = cluster.mounts[0]
    (mount / "old/shot").mkdir(parents=True)
    (mount / "parent").mkdir()
    names = publish_frames(mount / "old/shot", "frame", 500)
    cluster.check_consistency()
    with cluster.kill_temporarily(2):
        (mount / "old").rename(mount / "parent/new")
        assert 0 < cluster.get_heal_status()["servers"][2]["pending_records"] < 20
    cluster.check_consistency()
    assert get_server_status(cluster, 2)["healed_bytes"] == 0
    with cluster.kill_temporarily(0):
        assert os.listdir(cluster.mounts[1]) == ["parent"]
        assert find_damaged_frames(cluster.mounts[1] / "parent/new/shot", names) == []


def test_creates_that_each_reach_one_server_have_one_outcome(start_cluster):
    """502: creates that failed on a minority of the replicas left diverging identities."""
    cluster = start_cluster(1, 3)
    for index, mount in enumerate(cluster.mounts):
        other_indexes = {0, 1, 2} - {index}
        mount.stat()
        cluster.control_server("pause", *other_indexes)
        assert get_error_code(lambda: (mount / "frame").write_text(str(index))) in (errno.EROFS, errno.EIO)
        cluster.control_server("resume", *other_indexes)
    cluster.wait_for_heal()
    assert len({create_and_get_inode_number(mount / "frame") for mount in cluster.mounts}) == 1


def test_mkdir_and_rmdir_race_during_restarts(start_cluster):
    """4222, 3288: a directory had different identities on different sets after a restart."""
    cluster = start_cluster(3, 3)

    def race_until_done(mount):
        created_count = 0
        while not restarts.done():
            for operation in ((mount / "shot").mkdir, (mount / "shot/frame").touch,
                              (mount / "shot/frame").unlink, (mount / "shot").rmdir):
                error_code = get_error_code(operation)
                assert error_code in (0, errno.EEXIST, errno.ENOENT, errno.ENOTEMPTY)
                created_count += error_code == 0
        return created_count

    def restart_servers():
        for member in range(3):
            with cluster.kill_temporarily(member, 3 + member, 6 + member):
                time.sleep(1)
            cluster.start()

    with ThreadPoolExecutor(4) as executor:
        restarts = executor.submit(restart_servers)
        assert sum(executor.map(race_until_done, cluster.mounts)) > 0
        restarts.result()
    with suppress(FileExistsError):
        (cluster.mounts[0] / "shot").mkdir()
    paths = [mount / "shot" for mount in cluster.mounts]
    assert len({(path.stat().st_ino, tuple(os.listdir(path))) for path in paths}) == 1


def test_three_writes_that_each_miss_another_server_read_alike(cluster):
    """941: the content depended on which server was down, after a cycle of blame."""
    path = cluster.mounts[0] / "frame"
    path.write_bytes(b"....")
    with path.open("r+b", buffering=0) as file:
        for server_index in range(3):
            with cluster.kill_temporarily(server_index):
                os.pwrite(file.fileno(), b"%d%d" % (server_index, server_index), server_index)
    for server_index in range(3):
        cluster.wait_for_heal()
        with cluster.kill_temporarily(server_index):
            assert (cluster.mounts[1] / "frame").read_bytes() == b"0122"


def test_frozen_writer_blocks_neither_writers_nor_repair(cluster):
    """1489: the lock of one client was never released, and the backlog grew."""
    first, second = cluster.mounts
    load = PublishLoad()
    process_id = cluster.get_process_id("mount", 0)
    cluster.control_server("kill", 2)
    # Descriptors of a frozen mount block every child process, so another process holds them.
    with subprocess.Popen(["sh", "-c", 'while echo frozen >>"$0"; do :; done', first / "log"]) as writer:
        wait_until(lambda: (second / "log").exists() and (second / "log").stat().st_size > 1000, "appends")
        os.kill(process_id, signal.SIGSTOP)
        try:
            with load.run_threads([second], "frame"), (second / "log").open("ab", buffering=0) as file:
                file.write(b"second\n")
                cluster.control_server("start", 2)
                load.wait_for_frames(100)
                cluster.wait_for_heal()
        finally:
            os.kill(process_id, signal.SIGCONT)
            writer.kill()
    lines = (second / "log").read_text().splitlines()
    assert (set(lines), lines.count("second"), load.errors) == ({"frozen", "second"}, 1, [])


def test_many_clients_use_a_deep_path_while_a_disk_is_rebuilt(start_cluster):
    """500: clients hung after a replica was added, because each lookup healed the same ancestors."""
    cluster = start_cluster(1, 8)
    directories = [mount.joinpath(*"abcdefghijkl") for mount in cluster.mounts]
    directories[0].mkdir(parents=True)
    load = PublishLoad()
    with load.run_threads(directories, "frame", thread_count=40):
        with cluster.kill_temporarily(1):
            cluster.control_server("wipe", 1)
        cluster.wait_for_heal()
        load.wait_for_frames(100)
    assert load.errors == []
    assert find_damaged_frames(directories[0], load.acknowledged_names) == []


def test_repair_stops_at_the_reserve_of_a_smaller_disk(cluster):
    """869, 934: repair ignored the reserve and filled the disk, and never finished afterwards."""
    mount = cluster.mounts[0]
    content = os.urandom(32 * MEBIBYTE)
    capacity_bytes = RESERVE_BYTES // 2 + 64 * MEBIBYTE
    cluster.set_store_option("capacity_bytes", capacity_bytes)
    with cluster.kill_temporarily(2):
        for index in range(8):
            (mount / f"frame{index}").write_bytes(content)
    wait_until(lambda: get_server_status(cluster, 2).get("healed_bytes", 0) > 32 * MEBIBYTE, "the repair")
    result = run_mendfs("heal", "wait", "--config", cluster.config, "--timeout", 3, check=False)
    assert result.returncode == 1
    status = get_server_status(cluster, 2)
    assert status["pending_files"] > 0 and status["free_bytes"] > RESERVE_BYTES // 4
    assert "full" in run_mendfs("status", "--config", cluster.config, check=False).stdout
    for index in range(1, 8):
        (mount / f"frame{index}").unlink()
    cluster.check_consistency()
    with cluster.kill_temporarily(0):
        assert (cluster.mounts[1] / "frame0").read_bytes() == content


def test_listing_fails_while_a_whole_set_is_down(start_cluster):
    """1729: synchronization tools deleted data, because a partial listing was returned as a success."""
    cluster = start_cluster(2, 2)
    names = publish_frames(cluster.mounts[0], "frame", 100)
    for server_indexes in ([0, 1, 2], [3, 4, 5]):
        with cluster.kill_temporarily(*server_indexes):
            assert get_error_code(lambda: os.listdir(cluster.mounts[1])) in (errno.EROFS, errno.EIO)
        cluster.wait_for_heal()
        assert sorted(os.listdir(cluster.mounts[1])) == sorted(names)


@pytest.mark.parametrize("set_count", [1, 8])
def test_long_listing_is_complete_at_any_set_count(start_cluster, set_count):
    """3980: `ls -l` of 4,300 entries."""
    cluster = start_cluster(set_count, 2)
    names = [f"frame{index}" for index in range(4300)]
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(lambda name: (cluster.mounts[0] / name).write_text(name), names))
    sizes = {entry.name: entry.stat().st_size for entry in os.scandir(cluster.mounts[1])}
    assert sizes == {name: len(name) for name in names}


def test_frame_is_readable_while_it_is_written_in_buckets(cluster):
    """Renderers write small buckets to many open files, which artists view before they are finished."""
    first, second = cluster.mounts
    files = [(first / f"layer{index}").open("wb", buffering=0) for index in range(50)]
    expected = b""
    for bucket_index in range(30):
        if bucket_index in (10, 20):
            cluster.control_server("kill" if bucket_index == 10 else "start", 0)
        bucket = os.urandom(700)
        expected += bucket
        for index, file in enumerate(files):
            file.write(bucket)
            assert (second / f"layer{index}").read_bytes() == expected
    for file in files:
        file.close()
