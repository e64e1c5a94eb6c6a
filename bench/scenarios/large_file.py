"""A 200 GB sparse file heals, first alone and then while clients write, append, truncate and read it."""

import json
import os
import random
import time
from contextlib import closing

from local_cluster import run_command, wait_until
from scenario import MIB, TIMEOUT_SECONDS, Scenario, read_process_counter
from sparse_file import SparseFile
from workers import Timings, repeat_in_threads

FILE_BYTES = 200 * 10**9 // MIB * MIB
BLOCK_BYTES = 4096
BLOCKS_PER_MIB = 4
VICTIM = 2
# The share of the data that is copied before the restart, without any other load.
IDLE_SHARE = 0.4


def measure_disk_bandwidth(scenario: Scenario, pattern: str) -> float:
    """Returns the bytes per second of the sequential direct writes in a fio pattern."""
    result = run_command("fio", "--name=bandwidth", f"--directory={scenario.directory}", f"--rw={pattern}",
                         "--bs=1M", "--size=2G", "--direct=1", "--ioengine=libaio", "--iodepth=16",
                         "--unlink=1", "--end_fsync=1", "--output-format=json")
    return float(json.loads(result.stdout)["jobs"][0]["write"]["bw_bytes"])


def measure_idle_copy(scenario: Scenario, byte_count: int) -> float:
    """Starts the server, and returns its bytes per second once it has written byte_count bytes."""
    scenario.start_server(VICTIM)
    process_id = scenario.cluster.get_process_id("server", VICTIM)

    def wait_for_bytes(expected_bytes: int) -> tuple[float, int]:
        def get_written_bytes() -> int:
            return read_process_counter(process_id, "io", "write_bytes")
        wait_until(lambda: get_written_bytes() >= expected_bytes, "the copy", TIMEOUT_SECONDS, 0.002)
        return time.monotonic(), get_written_bytes()

    start_time, start_bytes = wait_for_bytes(byte_count // 20)
    end_time, end_bytes = wait_for_bytes(byte_count)
    return (end_bytes - start_bytes) / (end_time - start_time)


def measure_copy_alone(scenario: Scenario, byte_count: int) -> None:
    copy_bandwidth = measure_idle_copy(scenario, byte_count)
    scenario.cluster.control_server("kill", VICTIM)
    scenario.record("idle_copy_mb_per_second", copy_bandwidth / 1e6)
    if scenario.is_full:
        disk_bandwidth = measure_disk_bandwidth(scenario, "write")
        scenario.record("disk_mb_per_second", disk_bandwidth / 1e6)
        # The three servers share one disk, which also has to read every byte that the copy writes.
        scenario.record("disk_copy_mb_per_second", measure_disk_bandwidth(scenario, "readwrite") / 1e6)
        scenario.check_target(copy_bandwidth >= disk_bandwidth / 2, "half the disk's bandwidth")


def heal_under_load(scenario: Scenario, file: SparseFile, read_offsets: list[int],
                    write_offsets: list[int]) -> None:
    timings = Timings()

    def write_block() -> None:
        with timings.measure():
            file.write_range(random.choice(write_offsets), BLOCK_BYTES)
        time.sleep(0.002)

    def read_range() -> None:
        with timings.measure():
            file.check_range(random.choice(read_offsets))
        time.sleep(0.02)

    def append_and_truncate() -> None:
        with open(scenario.cluster.mounts[1] / "large", "ab", buffering=0) as appender:
            with timings.measure():
                appender.write(bytes(BLOCK_BYTES))
            assert os.fstat(file.descriptor).st_size == FILE_BYTES + BLOCK_BYTES
            with timings.measure():
                appender.truncate(FILE_BYTES)
        time.sleep(0.01)

    with scenario.run_load("healing"), repeat_in_threads([write_block, read_range, append_and_truncate]):
        start_time = time.monotonic()
        scenario.start_server(VICTIM)
        scenario.wait_for_heal()  # Runs as the second healer.
        scenario.record("loaded_heal_seconds", time.monotonic() - start_time)
    scenario.record("file_operations", vars(timings))
    scenario.check_latency("file operations", timings.max_ms)


def run_scenario(scenario: Scenario) -> None:
    mebibyte_count = scenario.choose_amount(256, 7600)
    scenario.require_disk_space(3.5 * mebibyte_count * MIB)
    cluster = scenario.start_cluster(mount_count=2)
    scenario.calibrate_load()
    offsets = [index * MIB for index in random.sample(range(FILE_BYTES // MIB),
                                                      (1 + BLOCKS_PER_MIB) * mebibyte_count)]
    range_offsets, block_offsets = offsets[:mebibyte_count], offsets[mebibyte_count:]
    with closing(SparseFile(cluster.mounts[0] / "large")) as file:
        cluster.control_server("kill", VICTIM)
        os.ftruncate(file.descriptor, FILE_BYTES)
        file.write_ranges(sorted(range_offsets), MIB)
        file.write_ranges(block_offsets, BLOCK_BYTES)
        data_bytes = file.count_data_bytes()
        scenario.record("data_bytes", data_bytes)

        measure_copy_alone(scenario, round(IDLE_SHARE * data_bytes))
        heal_under_load(scenario, file, range_offsets, block_offsets)
        status = scenario.get_server_status(VICTIM)
        scenario.record("bytes_copied_after_restart", status["healed_bytes"])
        scenario.record("ranges_skipped_by_second_healer", status["skipped_range_count"])
        assert status["healed_bytes"] < (1 - IDLE_SHARE / 2) * data_bytes, "the restart lost the progress"
        scenario.check_target(status["skipped_range_count"] > 0, "the second healer met a locked range")
        with cluster.kill_temporarily(0):
            file.check_content()
    scenario.check_cluster()
