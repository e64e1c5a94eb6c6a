"""A server keeps an intact store through errors of its environment, and never votes with an outdated one."""

import errno
import filecmp
import os
import random
import re
import shutil
import struct
import subprocess
from datetime import UTC, datetime

import pytest

from frames import find_damaged_frames, publish_frames
from known_issues import check_promise
from local_cluster import MENDFS_BINARY, get_error_code, run_command, wait_until
from operator_support import (end_any_wait_for_server, get_status, recover_from, run_in_background,
                              run_on_cluster, wait_for_states)
from store_files import (delete_redundancy, delete_volatile_watermarks, find_volatile_watermark, flip_bit,
                         get_store_path, read_server_log, write_zeros)

WITHOUT_ROOT_ACCESS = ["setpriv", "--inh-caps=-all", "--bounding-set=-dac_override,-dac_read_search"]


def test_listings_are_complete_with_several_table_files_in_a_level(start_cluster):
    cluster = start_cluster(mount_count=1)
    cluster.stop()
    cluster.set_store_option("memory_bytes", 1 << 20)
    cluster.start()
    directory = cluster.mounts[0] / "shot"
    directory.mkdir()
    names = sorted(random.Random(index).randbytes(120).hex() for index in range(1200))
    for name in names:
        (directory / name).symlink_to(name)
    cluster.wait_for_heal()
    for _ in range(2):
        cluster.stop()
        cluster.start()
        assert sorted(os.listdir(directory)) == names
    cluster.check_consistency()


def test_failed_sync_of_the_manifest_keeps_the_store(start_cluster):
    cluster = start_cluster(mount_count=1)
    cluster.set_store_option("memory_bytes", 1 << 20)
    with cluster.kill_temporarily(0):
        pass
    cluster.wait_for_heal()
    # The second sync of an ingestion commits its table file.
    command = ["strace", "-f", "-o", os.devnull, "-P", get_store_path(cluster, 0, "index/MANIFEST-*"),
               "-e", "trace=fdatasync", "-e", "inject=fdatasync:error=EIO:when=2",
               "-p", str(cluster.get_process_id("server", 0))]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as tracer:
        try:
            assert "attached" in tracer.stderr.readline()
            names = publish_frames(cluster.mounts[0], "frame", 400)
            wait_until(lambda: "the store has failed" in read_server_log(cluster, 0), "the failed sync")
        finally:
            tracer.terminate()
    cluster.wait_for_heal()
    assert "is corrupt" not in read_server_log(cluster, 0)
    assert find_damaged_frames(cluster.mounts[0], names) == []


def test_start_deletes_the_leftover_files_of_the_index(start_cluster):
    cluster = start_cluster(mount_count=0)
    directory = get_store_path(cluster, 0, "index")
    with cluster.kill_temporarily(0):
        for name in ("table-parity-900000", "OPTIONS-900001.dbtmp"):
            (directory / name).write_bytes(b"leftover")
    cluster.wait_for_heal()
    cluster.terminate_server(0)
    assert list(directory.glob("*.dbtmp")) == []
    assert ({path.name for path in directory.glob("table-parity-*")}
            == {f"table-parity-{path.stem}" for path in directory.glob("*.sst")})


def test_permission_error_is_not_damage(start_cluster):
    cluster = start_cluster(mount_count=0)
    cluster.terminate_server(0)
    for pattern, mode in [("index/CURRENT", 0), ("index/MANIFEST-*", 0), ("index/*.sst", 0), ("index", 0o600),
                          ("superblock", 0), ("watermark", 0), ("segments/*", 0), ("segments", 0o600)]:
        path = get_store_path(cluster, 0, pattern)
        original_mode = path.stat().st_mode
        path.chmod(mode)
        result = run_command(*WITHOUT_ROOT_ACCESS, MENDFS_BINARY, "server", "--config", cluster.config,
                             "--index", 0, check=False, timeout_seconds=30)
        assert result.returncode == 1 and "Permission denied" in result.stderr, (pattern, result)
        assert "corrupt" not in result.stdout + result.stderr, (pattern, result)
        path.chmod(original_mode)
    cluster.check_consistency()
    assert "rebuil" not in read_server_log(cluster, 0)


def test_rebuilt_server_detects_a_truncated_manifest(start_cluster):
    cluster = start_cluster(mount_count=1)
    publish_frames(cluster.mounts[0], "frame", 600)
    cluster.wait_for_heal()
    with cluster.kill_temporarily(0):
        cluster.control_server("wipe", 0)
    cluster.wait_for_heal()
    cluster.terminate_server(0)
    manifest = get_store_path(cluster, 0, "index/MANIFEST-*")
    os.truncate(manifest, manifest.stat().st_size - 1)
    get_store_path(cluster, 0, "index/manifest-copy-*").unlink()
    cluster.check_consistency()


def restore_changed_files(backup, directory):
    """Like rsync -a --delete, which replaces a changed file with a new one and skips the others."""
    for path in [path for path in directory.rglob("*") if path.is_file()]:
        source = backup / path.relative_to(directory)
        if not source.exists() or not filecmp.cmp(source, path, shallow=False):
            path.unlink()
    run_command("cp", "--archive", "--no-clobber", "--no-target-directory", backup, directory, check=False)


def test_restore_that_keeps_the_superblock_is_detected(start_cluster, work_directory):
    cluster = start_cluster(mount_count=1)
    frame, directory = cluster.mounts[0] / "frame", cluster.get_server_directory(0)
    frame.write_bytes(b"old")
    cluster.wait_for_heal()
    cluster.terminate_server(2)
    cluster.terminate_server(0)
    run_command("cp", "--archive", directory, work_directory / "backup")
    cluster.control_server("start", 0)
    wait_for_states(cluster, "voting", "voting")
    run_on_cluster(cluster, "put", cluster.config, "/frame")
    cluster.terminate_server(0)
    cluster.terminate_server(1)
    restore_changed_files(work_directory / "backup", directory)
    cluster.control_server("start", 0, 2)
    wait_until(lambda: get_status(cluster)["servers"][0]["state"] in ("damaged", "voting"), "the start")
    assert "the store is a copy" in read_server_log(cluster, 0)
    cluster.check_consistency()
    assert frame.read_bytes() == cluster.config.read_bytes()


def test_store_with_an_unreadable_owner_is_never_deleted(start_cluster, work_directory):
    cluster, other = start_cluster(mount_count=0), start_cluster(1, 0, "other")
    other.terminate_server(0)
    directory = work_directory / "copy"
    run_command("cp", "--archive", other.get_server_directory(0), directory)
    flip_bit(directory / "mendfs-store/owner", 17)
    write_zeros(directory / "mendfs-store/superblock", 0, 32)
    shutil.rmtree(directory / "mendfs-store/index")
    cluster.control_server("kill", 0)
    log_path = work_directory / "server.log"
    with run_in_background(log_path, "server", "--config", cluster.config, "--index", 0,
                           "--directory", directory):
        cluster.wait_for_heal()
    assert len(list(directory.glob("mendfs-unknown/*/superblock"))) == 1
    assert str(directory / "mendfs-unknown") in log_path.read_text()


@pytest.mark.sanitized
def test_server_survives_a_watermark_that_it_cannot_write(start_cluster):
    cluster = start_cluster(mount_count=1)
    watermark = get_store_path(cluster, 0, "watermark")
    os.truncate(watermark, 0)  # Like a shared block on a full disk, it makes a store to the mapping fail.
    wait_until(lambda: not watermark.exists(), "the deletion of the watermark", timeout_seconds=20)
    with cluster.kill_temporarily(1):
        names = publish_frames(cluster.mounts[0], "frame", 5)
    cluster.wait_for_heal()
    with cluster.kill_temporarily(0):
        pass
    cluster.wait_for_heal()
    assert watermark.exists() and "rebuil" not in read_server_log(cluster, 0)
    assert find_damaged_frames(cluster.mounts[0], names) == []


@pytest.mark.unrecoverable
def test_only_the_volatile_watermarks_of_one_directory_are_deleted(start_cluster):
    clusters = [start_cluster(1, 0, name) for name in ("cluster", "cluster-2")]
    paths = [find_volatile_watermark(cluster, 0) for cluster in clusters]
    if get_error_code(lambda: os.setxattr(paths[0], "user.test", b"")):
        pytest.skip("tmpfs has no user attributes before Linux 6.6")
    clusters[0].stop()
    delete_volatile_watermarks(clusters[0].directory)
    assert [path.exists() for path in paths] == [False, True]


def publish_frames_with_one_copy(cluster, crashes=False):
    """Stops all servers. Only server 0 has the frames."""
    cluster.terminate_server(2)
    names = publish_frames(cluster.mounts[0], "frame", 10)
    cluster.control_server("kill", 1)
    cluster.control_server("wipe", 1)
    if crashes:
        cluster.control_server("kill", 0)
    else:
        cluster.terminate_server(0)
    return names


def test_flipped_bit_in_the_superblock_beside_a_dead_disk(start_cluster):
    cluster = start_cluster(mount_count=1)
    names = publish_frames_with_one_copy(cluster)
    delete_redundancy(cluster, 0)
    flip_bit(get_store_path(cluster, 0, "superblock"), 17)
    cluster.control_server("start", 0, 1, 2)
    cluster.wait_for_heal(60)
    assert find_damaged_frames(cluster.mounts[0], names) == []


def append_torn_manifest_record(cluster, server_index):
    with get_store_path(cluster, server_index, "index/MANIFEST-*").open("ab") as manifest:
        manifest.write(struct.pack("<IHB", 1, 1000, 1) + bytes(1000))  # The checksum, length and type.


def test_manifest_with_an_unwritten_tail_keeps_the_store(start_cluster):
    cluster = start_cluster(mount_count=1)
    names = publish_frames(cluster.mounts[0], "frame", 10)
    cluster.control_server("kill", 0)
    append_torn_manifest_record(cluster, 0)
    cluster.check_consistency()
    assert "is corrupt" not in read_server_log(cluster, 0)
    assert find_damaged_frames(cluster.mounts[0], names) == []


def test_recover_accepts_a_manifest_with_an_unwritten_tail(start_cluster):
    cluster = start_cluster(mount_count=0)
    run_on_cluster(cluster, "put", cluster.config, "/file")
    cluster.wait_for_heal()
    cluster.control_server("kill", 0, 1, 2)
    cluster.control_server("wipe", 1, 2)
    append_torn_manifest_record(cluster, 0)
    recover_from(cluster, 0, 1, 2)
    cluster.control_server("start", 0, 1, 2)
    cluster.wait_for_heal()


def test_recover_restores_a_zeroed_log_sector(start_cluster, work_directory):
    cluster = start_cluster(mount_count=0)
    run_on_cluster(cluster, "put", cluster.config, "/file")
    cluster.wait_for_heal()
    cluster.control_server("kill", 0, 1, 2)
    cluster.control_server("wipe", 1, 2)
    write_zeros(get_store_path(cluster, 0, "watermark"), 0, 32)  # A power cut leaves only a lower bound.
    delete_redundancy(cluster, 0)
    segment = get_store_path(cluster, 0, "segments/*")
    write_zeros(segment, segment.read_bytes().index(cluster.config.read_bytes()) // 512 * 512, 512)
    recover_from(cluster, 0, 1, 2)
    cluster.control_server("start", 0, 1, 2)
    cluster.wait_for_heal()
    run_on_cluster(cluster, "get", "/file", work_directory / "copy")
    assert (work_directory / "copy").read_bytes() == cluster.config.read_bytes()


@pytest.mark.parametrize("pattern, offset", [
    ("index/MANIFEST-*", 1), ("index/MANIFEST-*", 5), ("index/MANIFEST-*", 17), ("index/MANIFEST-*", 50),
    ("segments/*", 17), ("segments/*", None)])
def test_flipped_bit_in_the_log_or_manifest_beside_a_dead_disk(start_cluster, pattern, offset):
    cluster = start_cluster(mount_count=1)
    names = publish_frames_with_one_copy(cluster)
    path = get_store_path(cluster, 0, pattern)
    get_store_path(cluster, 0, "index/manifest-copy-*").unlink()
    delete_redundancy(cluster, 0)
    flip_bit(path, offset or path.read_bytes().rindex(b"replica"))
    cluster.control_server("start", 0, 1, 2)
    wait_until(lambda: get_status(cluster)["servers"][0]["state"] in ("damaged", "voting"), "the start")
    assert "is unusable" not in read_server_log(cluster, 0)
    cluster.wait_for_heal(60)
    assert find_damaged_frames(cluster.mounts[0], names) == []


@pytest.mark.parametrize("pattern, marker, size", [
    ("index/MANIFEST-*", b"leveldb", 4096), ("index/CURRENT", b"MANIFEST", 4096),
    ("segments/*", b"replica", 512)])
def test_zeroed_manifest_block_or_log_sector_is_restored(start_cluster, pattern, marker, size):
    cluster = start_cluster(mount_count=1)
    names = publish_frames_with_one_copy(cluster)
    path = get_store_path(cluster, 0, pattern)
    delete_redundancy(cluster, 0)
    write_zeros(path, path.read_bytes().rindex(marker) // size * size, size)
    cluster.control_server("start", 0, 1, 2)
    wait_until(lambda: get_status(cluster)["servers"][0]["state"] in ("damaged", "voting"), "the start")
    assert "is unusable" not in read_server_log(cluster, 0)
    cluster.wait_for_heal(60)
    assert find_damaged_frames(cluster.mounts[0], names) == []


def check_frames_after_start(cluster, names, stopped_indexes=(0, 1, 2)):
    cluster.control_server("start", *stopped_indexes)
    wait_until(lambda: get_status(cluster)["servers"][0]["state"] in ("damaged", "voting"), "the start")
    check_promise(get_status(cluster)["servers"][0]["state"] == "voting", read_server_log(cluster, 0))
    cluster.wait_for_heal(60)
    assert find_damaged_frames(cluster.mounts[0], names) == []


def test_flipped_bit_in_table_metadata_beside_a_dead_disk(start_cluster):
    cluster = start_cluster(mount_count=1)
    names = publish_frames_with_one_copy(cluster)
    path = get_store_path(cluster, 0, "index/*.sst")
    flip_bit(path, path.stat().st_size - 1)
    check_frames_after_start(cluster, names)


@pytest.mark.parametrize("pattern", ["segments/*", "superblock"])
def test_zeroed_block_beside_a_dead_disk(start_cluster, pattern):
    cluster = start_cluster(mount_count=1)
    names = publish_frames_with_one_copy(cluster)
    write_zeros(get_store_path(cluster, 0, pattern), 0, 4096)
    check_frames_after_start(cluster, names)


def test_zeroed_block_in_each_table_file_beside_a_dead_disk(start_cluster):
    cluster = start_cluster(mount_count=1)
    cluster.set_store_option("memory_bytes", 1 << 20)
    with cluster.kill_temporarily(0):
        pass
    cluster.wait_for_heal()
    names = publish_frames(cluster.mounts[0], "checkpointed", 600) + publish_frames_with_one_copy(cluster)
    for path in get_store_path(cluster, 0, "index").glob("*.sst"):
        last_block_index, last_byte_index = divmod(path.stat().st_size - 1, 4096)
        write_zeros(path, last_block_index * 4096, last_byte_index + 1)
    check_frames_after_start(cluster, names)


def test_unreadable_last_table_block_beside_a_dead_disk(start_cluster):
    cluster = start_cluster(mount_count=1)
    names = publish_frames_with_one_copy(cluster)
    link = cluster.directory / "unreadable"
    link.hardlink_to(get_store_path(cluster, 0, "index/*.sst"))
    cluster.control_server("start", 0, command_prefix=[
        "env", f"LD_PRELOAD={MENDFS_BINARY.with_name('libfailing_read.so')}", f"UNREADABLE_FILE={link}",
        f"UNREADABLE_OFFSET={link.stat().st_size - 1}", f"READ_ERROR_CODE={errno.EIO}",
        "FAIL_PARTIAL_WRITES=1"])
    check_frames_after_start(cluster, names, stopped_indexes=(1, 2))


def make_unreadable_folio_prefix(path, offset):
    return ["env", f"LD_PRELOAD={MENDFS_BINARY.with_name('libfailing_read.so')}", f"UNREADABLE_FILE={path}",
            f"UNREADABLE_OFFSET={offset}", f"READ_ERROR_CODE={errno.EIO}", f"CACHED_FOLIO_BYTES={2 << 20}"]


def create_table_and_stop_server(cluster):
    cluster.stop()
    cluster.set_store_option("memory_bytes", 1 << 20)
    cluster.start()
    run_on_cluster(cluster, "bench", "publish", "--count", 600, "--size", 100, "--threads", 1)
    cluster.wait_for_heal()
    cluster.terminate_server(0)
    path = max(get_store_path(cluster, 0, "index").glob("*.sst"), key=os.path.getsize)
    assert path.stat().st_size > 8192
    return path


def test_table_with_a_sector_that_stays_unreadable_is_copied(start_cluster):
    cluster = start_cluster(mount_count=0)
    link = cluster.directory / "unreadable"
    link.hardlink_to(create_table_and_stop_server(cluster))
    prefix = [*make_unreadable_folio_prefix(link, 4096), "CACHE_WRITES=1"]
    cluster.control_server("start", 0, command_prefix=prefix)

    def is_table_deleted():
        run_on_cluster(cluster, "fsck", check=False)  # Reads every block of the index.
        return link.stat().st_nlink == 1

    wait_until(is_table_deleted, "the table with the unreadable sector is deleted")
    cluster.wait_for_heal()
    log = read_server_log(cluster, 0)
    assert "restored the block" not in log and log.count("to a new file") == 1
    assert set(re.findall(r"without (\d+) unreadable rows", log)) <= {"0"}


def test_table_block_in_an_unreadable_folio_is_restored(start_cluster):
    cluster = start_cluster(mount_count=0)
    path = create_table_and_stop_server(cluster)
    command = [MENDFS_BINARY, "server", "recover-keys", "--config", cluster.config, "--index", 0]
    result = run_command(*make_unreadable_folio_prefix(path, 4096), *command)
    assert result.stdout == run_command(*command).stdout


def test_intact_blob_in_an_unreadable_folio_beside_a_dead_disk(start_cluster):
    cluster = start_cluster(mount_count=0)
    cluster.terminate_server(2)
    run_on_cluster(cluster, "put", cluster.config, "/file")
    cluster.terminate_server(1)
    cluster.terminate_server(0)
    segment, link = get_store_path(cluster, 0, "segments/*"), cluster.directory / "unreadable"
    offset = segment.read_bytes().index(cluster.config.read_bytes()) ^ (1 << 20)
    cluster.control_server("start", 0, command_prefix=make_unreadable_folio_prefix(link, offset))
    link.hardlink_to(segment)
    cluster.control_server("start", 2)
    end_any_wait_for_server(cluster.config, 1)  # No peer answered, so either may be the witness.
    wait_for_states(cluster, "voting", "unreachable", "voting")
    assert run_on_cluster(cluster, "get", "/file", "-").stdout == cluster.config.read_text()
    link.unlink()


def test_damaged_current_file_beside_an_empty_manifest(start_cluster):
    cluster = start_cluster(mount_count=1)
    names = publish_frames_with_one_copy(cluster)
    path = get_store_path(cluster, 0, "index/CURRENT")
    write_zeros(path, 0, path.stat().st_size)
    path.with_name("MANIFEST-900000").touch()  # As after an open on a full disk.
    check_frames_after_start(cluster, names)


def test_damaged_current_file_beside_a_second_manifest(start_cluster):
    cluster = start_cluster(mount_count=1)
    names = publish_frames_with_one_copy(cluster)
    path = get_store_path(cluster, 0, "index/CURRENT")
    # As after an open on a disk with one or two free blocks.
    path.with_name("MANIFEST-900000").write_bytes(path.with_name(path.read_text().strip()).read_bytes())
    write_zeros(path, 0, path.stat().st_size)
    check_frames_after_start(cluster, names)


def test_damaged_current_file_beside_a_torn_and_an_outdated_manifest(start_cluster):
    cluster = start_cluster(mount_count=1)
    cluster.set_store_option("memory_bytes", 1 << 20)
    with cluster.kill_temporarily(0):
        outdated_manifest = get_store_path(cluster, 0, "index/MANIFEST-*").read_bytes()
    cluster.wait_for_heal()
    names = publish_frames(cluster.mounts[0], "checkpointed", 600) + publish_frames_with_one_copy(cluster)
    path = get_store_path(cluster, 0, "index/CURRENT")
    table_names = {table.name for table in path.parent.glob("*.sst")}
    path.with_name("MANIFEST-900000").write_bytes(outdated_manifest)
    path.with_name("MANIFEST-900001").write_bytes(outdated_manifest[:60])
    write_zeros(path, 0, path.stat().st_size)
    command = [MENDFS_BINARY, "server", "recover-keys", "--config", cluster.config, "--index", 0]
    opened_paths = run_command("strace", "-f", "-e", "trace=openat", *command).stderr
    last_open = opened_paths[opened_paths.rindex("/MANIFEST-"):]
    assert not last_open.startswith("/MANIFEST-9") and any(name in last_open for name in table_names)
    check_frames_after_start(cluster, names)


@pytest.mark.parametrize("pattern", ["index/CURRENT", "index/MANIFEST-*", "superblock"])
def test_missing_redundant_file_beside_a_dead_disk(start_cluster, pattern):
    cluster = start_cluster(mount_count=1)
    names = publish_frames_with_one_copy(cluster)
    get_store_path(cluster, 0, pattern).unlink()
    check_frames_after_start(cluster, names)


def test_interrupted_restoration_of_the_last_table_block_is_resumed(start_cluster):
    cluster = start_cluster(mount_count=1)
    names = publish_frames_with_one_copy(cluster)
    path = get_store_path(cluster, 0, "index/*.sst")
    os.truncate(path, (path.stat().st_size - 1) // 4096 * 4096)
    check_frames_after_start(cluster, names)


def test_unreadable_index_identity_is_replaced(start_cluster):
    cluster = start_cluster(mount_count=1)
    names = publish_frames_with_one_copy(cluster)
    path = get_store_path(cluster, 0, "index/IDENTITY")
    old_identity = path.read_bytes()
    run_command("strace", "-f", "-o", os.devnull, "-P", path, "-e", "inject=read,pread64:error=EIO",
                MENDFS_BINARY, "server", "adopt", "--config", cluster.config, "--index", 0,
                "--set-count", 1)
    assert path.read_bytes() not in (b"", old_identity)
    check_frames_after_start(cluster, names)


@pytest.mark.parametrize("crashes", [False, True], ids=["shutdown", "crash"])
def test_damaged_first_unused_log_block_beside_a_dead_disk(start_cluster, crashes):
    cluster = start_cluster(mount_count=1)
    names = publish_frames_with_one_copy(cluster, crashes)
    path = max(path for path in get_store_path(cluster, 0, "segments").glob("*[02468].segment")
               if path.read_bytes().rstrip(b"\0"))
    with path.open("r+b") as file:
        os.pwrite(file.fileno(), b"\xa5" * 4096, (len(file.read().rstrip(b"\0")) + 4095) // 4096 * 4096)
    check_frames_after_start(cluster, names)


@pytest.mark.unrecoverable
def test_two_zeroed_blocks_beside_a_dead_disk_give_an_error(start_cluster):
    """No copy of two batches is left. See journal/destroyed-copies.md."""
    cluster = start_cluster(mount_count=1)
    names = publish_frames_with_one_copy(cluster)
    write_zeros(get_store_path(cluster, 0, "segments/*"), 0, 8192)
    cluster.control_server("start", 0, 1, 2)
    wait_until(lambda: get_status(cluster)["servers"][0]["state"] == "damaged", "the refusal of the store")
    result = run_on_cluster(cluster, "get", f"/{names[0]}", "-", check=False)
    assert result.returncode == 1 and result.stdout == "" and "Read-only file system" in result.stderr
    assert get_status(cluster)["servers"][0]["state"] == "damaged"
    cluster.control_server("kill", 2)
    result = run_on_cluster(cluster, "server", "recover", "--index", 2, check=False)
    assert "--accept-data-loss" in result.stderr


def test_recover_prints_since_when_the_survivor_lags(start_cluster):
    start_time = datetime.now(UTC).replace(microsecond=0)
    cluster = start_cluster(mount_count=0)
    with get_store_path(cluster, 2, "segments/*").open("rb", buffering=0) as segment:
        wait_until(lambda: b"complete until" in os.pread(segment.fileno(), 4 << 20, 0),
                   "the first stored time", timeout_seconds=60)
    cluster.terminate_server(2)
    stop_time = datetime.now(UTC)
    run_on_cluster(cluster, "put", cluster.config, "/missed")
    cluster.control_server("kill", 0, 1)
    cluster.control_server("wipe", 0, 1)
    cluster.control_server("start", 0, 1)
    wait_until(lambda: all(server["state"] != "unreachable" for server in get_status(cluster)["servers"][:2]),
               "the start of the empty servers")
    output = run_on_cluster(cluster, "server", "recover", "--index", 2, "--accept-data-loss").stdout
    printed_time = datetime.fromisoformat(re.search(r"up to date at (.{19}) UTC", output)[1] + "Z")
    assert start_time <= printed_time <= stop_time


def zero_checkpointed_data_beside_a_dead_disk(cluster, byte_count, offsets=(0, 16 << 10, 32 << 10)):
    """Returns the content of the damaged file /shot/file, and the names of the frames that followed it."""
    cluster.stop()
    cluster.set_store_option("memory_bytes", 1 << 20)
    cluster.start()
    cluster.terminate_server(2)
    content, path = random.Random(0).randbytes(48 << 10), cluster.mounts[0] / "shot/file"
    path.parent.mkdir()
    with path.open("wb", buffering=0) as file:
        for offset in offsets:
            os.pwrite(file.fileno(), content[offset:offset + (16 << 10)], offset)
    names = publish_frames(cluster.mounts[0], "checkpointed", 600)
    cluster.control_server("kill", 1)
    cluster.control_server("wipe", 1)
    cluster.terminate_server(0)
    for segment in get_store_path(cluster, 0, "segments").iterdir():
        if (offset := segment.read_bytes().find(content[24 << 10:][:64])) >= 0:
            write_zeros(segment, offset // byte_count * byte_count, byte_count)
    cluster.control_server("start", 0, 1, 2)
    wait_for_states(cluster, "voting", "voting", "voting")
    return content, names


def test_zeroed_sector_of_checkpointed_data_beside_a_dead_disk_is_restored(start_cluster):
    cluster = start_cluster(mount_count=1)
    content, names = zero_checkpointed_data_beside_a_dead_disk(cluster, 512)
    assert (cluster.mounts[0] / "shot/file").read_bytes() == content
    assert find_damaged_frames(cluster.mounts[0], names) == []
    cluster.wait_for_heal()
    run_on_cluster(cluster, "fsck")
    assert get_status(cluster)["servers"][0]["damaged_blob_count"] == 1


@pytest.mark.unrecoverable
def test_zeroed_block_of_checkpointed_data_beside_a_dead_disk_gives_an_error(start_cluster):
    """No copy of the block is left. See journal/destroyed-copies.md."""
    cluster = start_cluster(mount_count=1)
    # Each of these writes has its own blob.
    _, names = zero_checkpointed_data_beside_a_dead_disk(cluster, 4096, (32 << 10, 16 << 10, 0))
    path = cluster.mounts[0] / "shot/file"
    result = run_on_cluster(cluster, "get", "/shot/file", "-", check=False)
    assert result.returncode == 1 and "Input/output error" in result.stderr
    assert find_damaged_frames(cluster.mounts[0], names) == []
    descriptor = os.open(path, os.O_RDONLY)
    try:
        assert get_error_code(lambda: os.pread(descriptor, 4096, 24 << 10)) == errno.EIO
    finally:
        os.close(descriptor)
    result = run_on_cluster(cluster, "fsck", check=False)
    assert result.returncode == 1
    assert [line for line in result.stdout.splitlines() if line.endswith("are lost")] == [
        f'"/shot/file" (inode {path.stat().st_ino}): bytes 16384 to 32767 are lost']


@pytest.mark.unrecoverable
def test_zeroed_block_beside_a_dead_disk_spares_the_neighboring_writes(start_cluster):
    cluster = start_cluster(mount_count=1)
    content, _ = zero_checkpointed_data_beside_a_dead_disk(cluster, 4096)
    path = cluster.mounts[0] / "shot/file"
    with path.open("rb", buffering=0) as file:
        assert get_error_code(lambda: os.pread(file.fileno(), 4096, 24 << 10)) == errno.EIO
        for offset in (0, 32 << 10):
            assert os.pread(file.fileno(), 16 << 10, offset) == content[offset:offset + (16 << 10)]
    result = run_on_cluster(cluster, "fsck", check=False)
    assert [line for line in result.stdout.splitlines() if line.endswith("are lost")] == [
        f'"/shot/file" (inode {path.stat().st_ino}): bytes 16384 to 32767 are lost']


def test_log_sector_that_stays_unreadable_beside_a_dead_disk(start_cluster):
    cluster = start_cluster(mount_count=1)
    names = publish_frames_with_one_copy(cluster)
    link = cluster.directory / "unreadable"  # The bad sector stays with this inode.
    link.hardlink_to(get_store_path(cluster, 0, "segments/*"))
    cluster.control_server("start", 0, command_prefix=make_unreadable_folio_prefix(link, 8192))
    check_frames_after_start(cluster, names, stopped_indexes=(1, 2))
    assert link.stat().st_nlink == 1
