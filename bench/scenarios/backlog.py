"""A server returns under load, and lacks 5 million small files and the renames and unlinks among them."""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from frames import find_damaged_frames, publish_frames
from local_cluster import parse_report, run_command
from scenario import MIB, TIMEOUT_SECONDS, Scenario, read_process_counter

VICTIM = 2
FILE_BYTES = 1024
DISK_BYTES_PER_FILE = 6500
MIN_FILES_PER_SECOND = 50_000
MAX_P99_RATIO = 2
MAX_MEMORY_BYTES = 2048 * MIB
# The shares of the files that are created under their final names, renamed, and renamed and then unlinked.
WORKLOADS = [(0.75, ["--publish-file"]), (0.2, []), (0.05, ["--unlink"])]


def create_backlog(scenario: Scenario, file_count: int) -> None:
    def publish_files(share: float, options: list[str]) -> int:
        command = scenario.make_publish_command("--size", FILE_BYTES, "--count", round(share * file_count),
                                                "--clients", round(share * scenario.choose(64, 1024)),
                                                "--raced-share", 0, "--verified-share", 0, *options)
        return int(parse_report(run_command(*command, timeout_seconds=TIMEOUT_SECONDS))["publish_count"])

    with ThreadPoolExecutor() as executor:
        assert sum(executor.map(publish_files, *zip(*WORKLOADS))) >= file_count - len(WORKLOADS)


def read_cpu_seconds(scenario: Scenario) -> list[float]:
    """Returns the processor time of each server's event loop."""
    process_ids = [scenario.cluster.get_process_id("server", index) for index in range(3)]
    return [int(Path(f"/proc/{each}/schedstat").read_text().split()[0]) / 1e9 for each in process_ids]


def measure_repair(scenario: Scenario, file_count: int) -> None:
    scenario.start_server(VICTIM)
    start_time, start_cpu_seconds = time.monotonic(), read_cpu_seconds(scenario)
    scenario.wait_for_heal()
    seconds = time.monotonic() - start_time
    scenario.record("files_per_second", round(file_count / seconds))
    scenario.record("event_loop_utilization", [round((end - start) / seconds, 2) for start, end
                                               in zip(start_cpu_seconds, read_cpu_seconds(scenario))])
    scenario.check_target(file_count / seconds >= MIN_FILES_PER_SECOND, f"{MIN_FILES_PER_SECOND} files/s")


def run_scenario(scenario: Scenario) -> None:
    file_count = scenario.choose_amount(20_000, 5_000_000)
    scenario.require_disk_space(file_count * DISK_BYTES_PER_FILE)
    cluster = scenario.start_cluster()
    directory = cluster.mounts[0] / "frames"
    directory.mkdir()
    old_names = publish_frames(directory, "old", 400)
    scenario.calibrate_load()
    scenario.wait_for_heal()

    cluster.control_server("kill", VICTIM)
    for name in old_names[:200]:
        (directory / name).unlink()
    (directory / "moved").mkdir()
    for name in old_names[200:]:
        (directory / name).rename(directory / "moved" / name)
    create_backlog(scenario, file_count)
    scenario.record("owed_files", file_count)
    scenario.record("owed_records", cluster.get_heal_status()["servers"][VICTIM]["pending_records"])

    with scenario.run_load("healing"):
        measure_repair(scenario, file_count)
    if scenario.is_full:
        p99_ratio = scenario.figures["healing"]["p99_ms"] / scenario.figures["healthy"]["p99_ms"]
        scenario.record("p99_ratio", p99_ratio)
        scenario.check_target(p99_ratio <= MAX_P99_RATIO, f"p99 within {MAX_P99_RATIO} times the healthy one")
    memory_bytes = [1024 * read_process_counter(cluster.get_process_id("server", index), "status", "VmHWM")
                    for index in range(3)]
    scenario.record("peak_memory_mib", [each // MIB for each in memory_bytes])
    scenario.check_target(max(memory_bytes) <= MAX_MEMORY_BYTES, f"{MAX_MEMORY_BYTES} bytes of memory")

    with cluster.kill_temporarily(0):
        assert os.listdir(directory) == ["moved"]
        assert find_damaged_frames(directory / "moved", old_names[200:]) == []
    assert scenario.check_cluster()["file_count"] >= 0.95 * file_count
