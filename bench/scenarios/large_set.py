"""One set holds 19 million files: its publish rate and memory, a restart after a crash, and an empty disk."""

import time
from pathlib import Path
from tempfile import TemporaryDirectory

from scenario import MIB, Scenario

VICTIM = 2
FILE_BYTES = 256
DISK_BYTES_PER_FILE = 3500
MIN_RATE_RATIO = 0.75
MAX_IDLE_MEMORY_MIB = 50
MAX_MEMORY_MIB = 1024
MAX_RESTART_SECONDS = 10
MAX_REBUILD_SECONDS = 30
# The measured runs are long enough to include the dropping of tombstones, which starts after 30 s.
MEASURED_SECONDS = 60


def publish_files(scenario: Scenario, phase: str, *options: object) -> int:
    report = scenario.measure_publishing(phase, "--size", FILE_BYTES, "--clients", scenario.choose(64, 2048),
                                         *options)
    return int(report["publish_count"])


def measure_rate(scenario: Scenario, phase: str) -> float:
    publish_files(scenario, phase, "--duration", scenario.choose(1, MEASURED_SECONDS))
    return float(scenario.figures[phase]["publishes_per_second"])


def measure_empty_set(scenario: Scenario, phase: str) -> float:
    with (TemporaryDirectory(dir=scenario.directory) as directory,
          Scenario(Path(directory), scenario.is_full, scenario.scale) as empty):
        empty.start_cluster(mount_count=0)
        rate = measure_rate(empty, phase)
    scenario.figures[phase] = empty.figures[phase]
    return rate


def measure_return(scenario: Scenario, name: str, max_seconds: float) -> None:
    start_time = time.monotonic()
    scenario.start_server(VICTIM)
    scenario.wait_until_voting(VICTIM)
    scenario.record(name, time.monotonic() - start_time)
    scenario.check_target(scenario.figures[name] <= max_seconds, f"{name} of at most {max_seconds}")


def check_memory(scenario: Scenario, name: str, counter_name: str, max_mib: int) -> None:
    scenario.record(name, scenario.read_server_memory_mib(counter_name))
    scenario.check_target(scenario.figures[name] < max_mib, f"{name} below {max_mib}")


def run_scenario(scenario: Scenario) -> None:
    target_count = scenario.choose_amount(30_000, 19_000_000)
    scenario.require_disk_space(target_count * DISK_BYTES_PER_FILE)
    cluster = scenario.start_cluster(mount_count=0)
    check_memory(scenario, "idle_memory_mib", "VmRSS", MAX_IDLE_MEMORY_MIB)

    file_count = publish_files(scenario, "filling", "--count", target_count, "--publish-file",
                               "--raced-share", 0)
    scenario.record("published_files", file_count)
    # The speed of a shared machine drifts, so an empty set is measured just before and after the full one.
    empty_rate = measure_empty_set(scenario, "empty_before")
    full_rate = measure_rate(scenario, "full")
    ratio = 2 * full_rate / (empty_rate + measure_empty_set(scenario, "empty_after"))
    scenario.record("rate_ratio", ratio)
    scenario.check_target(ratio >= MIN_RATE_RATIO, f"{MIN_RATE_RATIO} of the empty set's rate")
    check_memory(scenario, "peak_memory_mib", "VmHWM", MAX_MEMORY_MIB)

    cluster.control_server("kill", VICTIM)
    scenario.record("disk_mib", scenario.measure_disk_bytes() // MIB)
    measure_return(scenario, "restart_seconds", MAX_RESTART_SECONDS)

    cluster.control_server("kill", VICTIM)
    cluster.control_server("wipe", VICTIM)
    start_time = time.monotonic()
    measure_return(scenario, "seconds_until_replacement_votes", MAX_REBUILD_SECONDS)
    scenario.wait_for_heal()
    scenario.record("seconds_until_replacement_is_healed", time.monotonic() - start_time)
    check_memory(scenario, "rebuild_peak_memory_mib", "VmHWM", MAX_MEMORY_MIB)
    assert scenario.check_cluster()["file_count"] >= 0.9 * file_count
