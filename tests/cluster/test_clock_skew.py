"""Wall clocks that are skewed and jump change file times, and nothing else."""

import os
import random
import struct
import time

import pytest

from frames import PublishLoad, find_damaged_frames
from local_cluster import MENDFS_BINARY, kill_processes, run_command

SKEWS_SECONDS = [-10 * 365 * 86400, -86400, -100, 0, 100, 86400, 10 * 365 * 86400]


def set_skew(skew_path, seconds):
    """Overwrites the file in place, because the process has mapped it."""
    skew_path.touch()
    with skew_path.open("r+b") as file:
        file.write(struct.pack("q", seconds))


def restart_with_own_clock(cluster, kind, index, skew_path):
    """The wall clock of the new process follows the offset in skew_path."""
    kill_processes([cluster.get_process_id(kind, index)])
    run_command("env", f"LD_PRELOAD={MENDFS_BINARY.with_name('libskewed_clock.so')}",
                f"CLOCK_SKEW_FILE={skew_path}", MENDFS_BINARY, "cluster", "up", cluster.directory)


def measure_skew(mount):
    (mount / "clock").touch()
    return (mount / "clock").stat().st_mtime - time.time()


def test_clocks_jump_under_load(cluster, work_directory):
    generator = random.Random(1)
    processes = [("server", 0), ("server", 1), ("server", 2), ("mount", 0), ("mount", 1)]
    skew_paths = {process: work_directory / f"{process[0]}{process[1]}.skew" for process in processes}
    for process, skew_path in skew_paths.items():
        set_skew(skew_path, generator.choice(SKEWS_SECONDS))
        restart_with_own_clock(cluster, *process, skew_path)

    load = PublishLoad()
    with load.run_threads(cluster.mounts, "frame", thread_count=4):
        for round_index in range(6):
            skews = dict(zip(processes, generator.sample(SKEWS_SECONDS, len(processes))))
            for process, seconds in skews.items():
                set_skew(skew_paths[process], seconds)
            for index, mount in enumerate(cluster.mounts):
                assert measure_skew(mount) == pytest.approx(skews["mount", index], abs=30)
            # The later write wins, whichever clock is ahead.
            for writer, reader in (cluster.mounts, cluster.mounts[::-1]):
                content = os.urandom(100)
                (writer / "shared").write_bytes(content)
                assert (reader / "shared").read_bytes() == content
            server = ("server", round_index % 3)
            restart_with_own_clock(cluster, *server, skew_paths[server])
            load.wait_for_frames(100)
    assert load.errors == []
    assert find_damaged_frames(cluster.mounts[0], load.acknowledged_names) == []
