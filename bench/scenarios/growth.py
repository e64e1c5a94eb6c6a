"""80 sets grow to 100 under load: the duration, the bytes that move, the balance and the slowest call."""

import time

from frames import find_damaged_frames, publish_frames
from local_cluster import parse_report, run_mendfs, wait_until
from scenario import MIB, TIMEOUT_SECONDS, Scenario

SLOT_COUNT = 16384
FILE_BYTES = 64 << 10
# Three copies on the source and, until the release, three on the destination.
DISK_BYTES_PER_FILE = 5 * FILE_BYTES
# The names of one directory use at most 64 slots, so an even balance needs many directories.
DIRECTORY_COUNT = 2000
MAX_IMBALANCE = 0.05
MAX_MOVED_RATIO = 1.1


def get_data_bytes_by_set(scenario: Scenario) -> list[int]:
    """Returns the median of each set's three servers."""
    report = parse_report(run_mendfs("status", "--config", scenario.cluster.config, "--json"))
    return [sorted(server["data_bytes"] for server in report["servers"] if server["set"] == index)[1]
            for index in range(scenario.cluster.set_count)]


def compute_imbalance(amounts: list[int]) -> float:
    """Returns the largest relative deviation from the mean."""
    return max(abs(amount * len(amounts) / sum(amounts) - 1) for amount in amounts)


def add_sets(scenario: Scenario, set_count: int) -> None:
    """Plans once for all new sets, as one `set add` with all addresses does."""
    cluster = scenario.cluster
    run_mendfs("rebalance", "pause", "--config", cluster.config)
    while cluster.set_count < set_count:
        cluster.add_set()
    scenario.server_count = cluster.server_count


def move_slots(scenario: Scenario) -> None:
    cluster = scenario.cluster
    start_time = time.monotonic()
    run_mendfs("rebalance", "resume", "--config", cluster.config)
    wait_until(lambda: cluster.get_rebalance_status()["slots_to_move"] == 0, "the move of all slots",
               TIMEOUT_SECONDS, interval_seconds=1)
    scenario.record("move_seconds", time.monotonic() - start_time)


def check_balance(scenario: Scenario, initial_set_count: int, initial_bytes: int) -> None:
    slot_counts = [entry["slot_count"] for entry in scenario.cluster.get_rebalance_status()["sets"]]
    assert sum(slot_counts) == SLOT_COUNT and compute_imbalance(slot_counts) <= MAX_IMBALANCE, slot_counts
    scenario.record("slot_imbalance", compute_imbalance(slot_counts))
    data_bytes = get_data_bytes_by_set(scenario)
    scenario.record("data_imbalance", compute_imbalance(data_bytes))
    scenario.check_target(compute_imbalance(data_bytes) <= MAX_IMBALANCE,
                          f"data_imbalance of at most {MAX_IMBALANCE}")
    moved_bytes = sum(data_bytes[initial_set_count:])
    scenario.record("moved_mib", moved_bytes // MIB)
    moved_ratio = moved_bytes / initial_bytes / (1 - initial_set_count / len(data_bytes))
    scenario.record("moved_share_of_minimum", moved_ratio)
    scenario.check_target(moved_ratio <= MAX_MOVED_RATIO, f"at most {MAX_MOVED_RATIO} times the new share")
    # The sources have erased what they gave away.
    assert sum(data_bytes) <= 1.05 * initial_bytes, f"{sum(data_bytes)} bytes; expected {initial_bytes}"


def run_scenario(scenario: Scenario) -> None:
    initial_set_count, set_count = scenario.choose((2, 3), (80, 100))
    file_count = scenario.choose_amount(2000, 100_000)
    scenario.require_disk_space(file_count * DISK_BYTES_PER_FILE)
    cluster = scenario.start_cluster(initial_set_count)
    directory = cluster.mounts[0] / "frames"
    directory.mkdir()
    names = publish_frames(directory, "old", scenario.choose(100, 1000))
    scenario.measure_publishing("filling", "--count", file_count, "--size", FILE_BYTES, "--raced-share", 0,
                                "--directories", scenario.choose(20, DIRECTORY_COUNT), "--clients", 64)
    scenario.wait_for_heal()
    initial_bytes = sum(get_data_bytes_by_set(scenario))
    scenario.record("initial_mib", initial_bytes // MIB)
    with scenario.run_load("healthy"):
        time.sleep(scenario.choose(1, 15))

    add_sets(scenario, set_count)
    with scenario.run_load("moving"):
        move_slots(scenario)
    assert find_damaged_frames(directory, names) == []
    start_time = time.monotonic()
    with scenario.run_load("releasing"):
        cluster.wait_for_rebalance(TIMEOUT_SECONDS)
    scenario.record("release_seconds", time.monotonic() - start_time)

    assert scenario.check_cluster()["file_count"] >= file_count
    check_balance(scenario, initial_set_count, initial_bytes)
    assert find_damaged_frames(directory, names) == []
