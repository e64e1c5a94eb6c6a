"""The disks fill while one server is down: first up to capacity_bytes, and then as small file systems."""

import errno
import os
import shutil
from itertools import count
from pathlib import Path

from local_cluster import get_error_code, run_command, wait_until
from scenario import MIB, Scenario
from sparse_file import CONTENT_POOL
from workers import Timings

VICTIM = 2
FILE_BYTES = MIB


def get_content(name: str) -> bytes:
    start = int(name.removeprefix("moved"))
    return CONTENT_POOL[start:start + FILE_BYTES]


def fill_directory(directory: Path) -> list[str]:
    """Returns the names of the files that were written before ENOSPC."""
    names = []
    for name in map(str, count()):
        if error_code := get_error_code(lambda: (directory / name).write_bytes(get_content(name))):
            assert error_code == errno.ENOSPC, os.strerror(error_code)
            (directory / name).unlink(missing_ok=True)
            break
        names.append(name)
    return names


def fill_and_free(scenario: Scenario, phase: str) -> None:
    cluster = scenario.cluster
    directory = cluster.mounts[0] / phase
    directory.mkdir()
    with cluster.kill_temporarily(VICTIM):
        names = fill_directory(directory)
    timings = Timings()
    for index, name in enumerate(names):
        with timings.measure():
            names[index] = (directory / name).rename(directory / f"moved{name}").name
    scenario.wait_for_heal()
    with cluster.kill_temporarily(0):
        with timings.measure():
            assert sorted(os.listdir(directory)) == sorted(names)
        assert all((directory / name).read_bytes() == get_content(name) for name in names)
    scenario.wait_for_heal()
    for name in names:
        with timings.measure():
            (directory / name).unlink()
    scenario.record(phase, {"stored_mib": len(names), **vars(timings)})
    scenario.check_latency(phase, timings.max_ms)

    def refill_half() -> None:
        with (directory / "refill").open("wb", buffering=0) as file:
            for name in names[::2]:
                file.write(get_content(name))

    wait_until(lambda: get_error_code(refill_half) == 0, "free space for half of the data", 120, 3)
    shutil.rmtree(directory)


def move_to_small_file_system(scenario: Scenario, server_index: int, size: int) -> None:
    """Replaces the server's disk with a loop device. The server rebuilds itself there."""
    cluster = scenario.cluster
    image = scenario.directory / f"disk{server_index}.img"
    cluster.control_server("kill", server_index)
    cluster.control_server("wipe", server_index)
    run_command("mkfs.ext4", "-q", "-m", 0, image, f"{size // MIB}M")
    run_command("mount", "-o", "loop", image, cluster.get_server_directory(server_index))
    scenario.start_server(server_index)
    scenario.wait_for_heal()


def run_scenario(scenario: Scenario) -> None:
    # A store that was created on a large disk reserves 512 MiB of it.
    capacity_bytes = (512 + scenario.choose_amount(192, 1024)) * MIB
    cluster = scenario.start_cluster()
    unlimited_config = cluster.config.read_text()
    cluster.stop()
    cluster.set_store_option("capacity_bytes", capacity_bytes)
    cluster.start()
    fill_and_free(scenario, "capacity_bytes")
    scenario.check_cluster()

    cluster.config.write_text(unlimited_config)
    for server_index in range(cluster.server_count):
        move_to_small_file_system(scenario, server_index, capacity_bytes + 64 * MIB)
    fill_and_free(scenario, "file_system")
    scenario.check_cluster()
