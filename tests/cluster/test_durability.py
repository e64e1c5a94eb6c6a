"""Acknowledged changes survive process crashes, and deleted data releases its disk space."""

import os
from contextlib import suppress

import pytest

from frames import PublishLoad, find_damaged_frames, generate_content, publish_frames
from local_cluster import kill_processes, wait_until

MEBIBYTE = 1 << 20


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


def test_other_clients_finish_the_work_of_a_killed_mount(start_cluster):
    cluster = start_cluster(4, 2)
    load = PublishLoad()
    with load.run_threads(cluster.mounts[:1], "frame", thread_count=32):
        load.wait_for_frames(300)
        kill_processes([cluster.get_process_id("mount", 0)])
    mount = cluster.mounts[1]
    assert find_damaged_frames(mount, load.acknowledged_names) == []
    for path in list(mount.iterdir()):
        assert generate_content(path.name.removesuffix(".tmp")).startswith(path.read_bytes())
        path.unlink()
    assert os.listdir(mount) == []


def test_frame_checker_detects_wrong_content(work_directory):
    names = publish_frames(work_directory, "frame", 3)
    (work_directory / names[1]).write_bytes(b"")
    (work_directory / f"{names[2]}.tmp").touch()
    assert find_damaged_frames(work_directory, names) == names[1:]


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
