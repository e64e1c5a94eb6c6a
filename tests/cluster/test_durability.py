"""Acknowledged changes survive process crashes, and deleted data releases its disk space."""

import os
import re
import struct
from contextlib import suppress

import pytest

from frames import PublishLoad, find_damaged_frames, generate_content, publish_frames
from local_cluster import MENDFS_BINARY, kill_processes, run_command, run_mendfs, wait_until
from store_files import delete_redundancy
from sync_trace import classify_acknowledgments, trace_server

MEBIBYTE = 1 << 20
SEALED_LOG_STATE, ADOPTED_LOG_STATE = 4, 5


@pytest.mark.sanitized
def test_acknowledged_frames_survive_sigkill_of_every_process(start_cluster):
    cluster = start_cluster(4, 4)
    names = []
    for crash_index in range(3):
        load = PublishLoad()
        with load.run_threads(cluster.mounts, f"crash{crash_index}-", thread_count=16):
            load.wait_for_frames(300)
            kill_processes(cluster.list_process_ids())
        names += load.acknowledged_names
        cluster.start()
        assert find_damaged_frames(cluster.mounts[crash_index], names) == []

    # An unacknowledged rename may have been applied, but only with its whole content.
    final_names = [name for name in os.listdir(cluster.mounts[3]) if name.endswith(".exr")]
    assert set(final_names) >= set(names)
    assert find_damaged_frames(cluster.mounts[3], list(set(final_names) - set(names))) == []
    cluster.wait_for_heal()
    assert not any("is not a torn write" in text for text in cluster.read_logs().values())


def list_batches(directory):
    """Returns the path, the offset, and the bytes of blobs and records of each batch of the log."""
    batches = []
    for path in sorted(directory.glob("mendfs-store/segments/*[02468].segment")):
        content, offset = path.read_bytes(), 0
        while any(header := content[offset:offset + 40]):
            size = sum(struct.unpack_from("<II", header, 24))
            batches.append((path, offset, size))
            has_parity = header[36]
            offset += -(-(len(header) + size + 512 * has_parity) // 4096) * 4096
    return batches


def test_sigterm_under_load_seals_the_log(cluster):
    load = PublishLoad()
    with load.run_threads(cluster.mounts, "frame", thread_count=8):
        load.wait_for_frames(100)
        cluster.terminate_server(0)
    assert "stopped by a signal" in cluster.read_logs()["server-0.log"]
    *_, previous_size, last_size = (size for _, _, size in list_batches(cluster.get_server_directory(0)))
    assert previous_size > 0 and last_size == 0
    _, boot_id, log_state, witness_index = read_watermark(cluster.get_server_directory(0))
    assert (boot_id, log_state, witness_index) == (0, SEALED_LOG_STATE, 1)


def test_offline_command_leaves_a_final_watermark(cluster):
    cluster.terminate_server(0)
    run_mendfs("server", "adopt", "--config", cluster.config, "--index", 0)
    _, boot_id, log_state, _ = read_watermark(cluster.get_server_directory(0))
    assert (boot_id, log_state) == (0, ADOPTED_LOG_STATE)


def read_watermark(directory):
    return struct.unpack_from("<QQII", (directory / "mendfs-store/watermark").read_bytes())


def kill_server_under_load(cluster):
    """Kills server 0, and returns the names of the acknowledged frames."""
    load = PublishLoad()
    with load.run_threads(cluster.mounts, "frame", thread_count=8):
        load.wait_for_frames(100)
        kill_processes([cluster.get_process_id("server", 0)])
    return load.acknowledged_names


def test_zeroed_last_batch_after_sigkill_causes_a_rebuild(cluster):
    names = kill_server_under_load(cluster)
    directory = cluster.get_server_directory(0)
    delete_redundancy(cluster, 0)
    position, *_ = read_watermark(directory)
    batches = list_batches(directory)
    assert position in (len(batches) - 1, len(batches))
    for path, offset, size in batches[position - 1:]:
        with path.open("r+b") as segment:
            os.pwrite(segment.fileno(), bytes(size + 4096), offset)
    cluster.start()
    cluster.wait_for_heal()
    assert f"batch {position} was durable" in cluster.read_logs()["server-0.log"]
    cluster.control_server("kill", 1)
    assert find_damaged_frames(cluster.mounts[1], names) == []


@pytest.mark.parametrize("has_watermark", [True, False])
def test_restarted_server_waits_for_its_peers_only_without_a_watermark(cluster, has_watermark):
    kill_server_under_load(cluster)
    if not has_watermark:
        (cluster.get_server_directory(0) / "mendfs-store/watermark").unlink()
    cluster.start()
    log = cluster.read_logs()["server-0.log"]
    assert ("may lack confirmed writes" in log) != has_watermark
    assert "rebuil" not in log


def test_other_clients_finish_the_work_of_a_killed_mount(start_cluster):
    cluster = start_cluster(4, 2)
    load = PublishLoad()
    with load.run_threads(cluster.mounts[:1], "frame", thread_count=32):
        load.wait_for_frames(300)
        kill_processes([cluster.get_process_id("mount", 0)])
    mount = cluster.mounts[1]
    assert find_damaged_frames(mount, load.acknowledged_names) == []
    listed_names = os.listdir(mount)
    assert len(listed_names) == len(set(listed_names))
    # A create or a rename that had reached only one replica may take effect during or after the listing.
    contents = {}
    for name in listed_names:
        try:
            content = (mount / name).read_bytes()
            assert generate_content(name.removesuffix(".tmp")).startswith(content)
            (mount / name).unlink()
            contents[name] = content
        except FileNotFoundError:
            assert name.endswith(".tmp") and name.removesuffix(".tmp") in load.unacknowledged_renames
    late_names = os.listdir(mount)
    assert len(late_names) == len(set(late_names))
    for name in late_names:
        assert name not in listed_names
        contents[name] = (mount / name).read_bytes()
        if name not in load.unacknowledged_renames:
            assert name in load.unacknowledged_creates
            assert contents[name] == b""
    # The file of an interrupted rename is complete, and has exactly one of its two names.
    for name in load.unacknowledged_renames:
        [found_name] = contents.keys() & {name, f"{name}.tmp"}
        assert contents[found_name] == generate_content(name)


def test_frame_checker_detects_wrong_content(work_directory):
    names = publish_frames(work_directory, "frame", 3)
    (work_directory / names[1]).write_bytes(b"")
    (work_directory / f"{names[2]}.tmp").touch()
    assert find_damaged_frames(work_directory, names) == names[1:]


def test_no_accept_is_acknowledged_before_its_write_is_durable(cluster, work_directory):
    mount = cluster.mounts[0]
    publish_frames(mount, "connect", 1)
    cluster.wait_for_heal()
    with trace_server(cluster.get_process_id("server", 0), work_directory / "trace"):
        for index, size in enumerate([100] * 40 + [200_000] * 5):
            (mount / "frame.tmp").write_bytes(os.urandom(size))
            (mount / "frame.tmp").rename(mount / f"frame{index}")
        publish_frames(mount, "concurrent", 40)
        cluster.wait_for_heal()
    trace = (work_directory / "trace").read_text()
    counts = classify_acknowledgments(trace)
    assert set(counts) == {"io_submit", "pwritev"}
    assert counts.total() >= 300

    for pattern in ["RWF_DSYNC", "fdatasync", "io_getevents"]:
        assert classify_acknowledgments(trace.replace(pattern, "removed"))["premature"] > 0
    # The syncs complete, but only after the replies.
    lines = sorted(trace.splitlines(), key=lambda line: bool(re.search("fdatasync|io_getevents", line)))
    assert set(classify_acknowledgments("\n".join(lines))) == {"premature"}


def test_durability_check_detects_a_lost_operation(cluster, work_directory):
    log_path = work_directory / "operations.log"
    command = [MENDFS_BINARY.with_name("durability_check"), "--config", cluster.config, "--log", log_path]
    run_command(*command, "record", "--threads", 4, "--duration", 2)
    kill_processes(cluster.list_process_ids())
    cluster.start()
    assert "; 0 files are wrong" in run_command(*command, "verify").stdout

    path = next((cluster.mounts[0] / "durability/0").iterdir())
    os.truncate(path, path.stat().st_size - 1)
    result = run_command(*command, "verify", check=False)
    assert result.returncode == 1
    assert f"file {path.name}:" in result.stdout and "; 1 files are wrong" in result.stdout


def measure_disk_usage(directory):
    usage = 0
    for parent, _, names in os.walk(directory):
        for name in names:
            with suppress(FileNotFoundError):
                usage += os.stat(os.path.join(parent, name)).st_blocks * 512
    return usage


def wait_for_usage_below(cluster, limit):
    directories = [cluster.get_server_directory(index) for index in range(cluster.server_count)]
    wait_until(lambda: max(map(measure_disk_usage, directories)) < limit,
               f"disk usage below {limit} bytes on each server", timeout_seconds=120)


def test_space_returns_after_overwrite(cluster):
    path = cluster.mounts[0] / "cache"
    with path.open("wb", buffering=0) as file:
        for _ in range(64):
            content = os.urandom(8 * MEBIBYTE)
            assert os.pwrite(file.fileno(), content, 0) == len(content)
    cluster.wait_for_heal()
    wait_for_usage_below(cluster, 256 * MEBIBYTE)
    assert (cluster.mounts[1] / "cache").read_bytes() == content


def test_space_returns_after_unlink(cluster):
    paths = [cluster.mounts[0] / f"frame{index}" for index in range(64)]
    kept_names = []
    for path in paths:
        path.write_bytes(os.urandom(8 * MEBIBYTE))
        kept_names += publish_frames(cluster.mounts[0], f"kept-{path.name}-", 1)
    cluster.wait_for_heal()
    assert measure_disk_usage(cluster.get_server_directory(0)) >= 512 * MEBIBYTE
    for path in paths:
        path.unlink()
    wait_for_usage_below(cluster, 256 * MEBIBYTE)
    assert find_damaged_frames(cluster.mounts[1], kept_names) == []
