"""80 sets grow to 100 under load: the duration, the bytes that move, the balance and the slowest call."""

import random
import shutil
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from local_cluster import parse_report, run_mendfs, wait_until
from scenario import MIB, TIMEOUT_SECONDS, Scenario

SLOT_COUNT = 16384
FILE_BYTES = 16 << 10
FILES_PER_DIRECTORY = 50
# Three copies and, for the files that move, three more until their release.
DISK_BYTES_PER_FILE = 5 * FILE_BYTES
DISK_BYTES_PER_SERVER = 128 * MIB
MAX_IMBALANCE = 0.05
MAX_MOVED_RATIO = 1.1


def generate_files(directory: Path) -> dict[str, bytes]:
    generator = random.Random(directory.name)
    return {f"{index}.exr": generator.randbytes(FILE_BYTES) for index in range(FILES_PER_DIRECTORY)}


def write_directory(directory: Path) -> None:
    directory.mkdir()
    for name, content in generate_files(directory).items():
        (directory / name).write_bytes(content)


def check_directory(directory: Path) -> None:
    contents = {path.name: path.read_bytes() for path in directory.iterdir()}
    assert contents == generate_files(directory), f"{directory} has wrong names or bytes"


def visit_directories(scenario: Scenario, directory_count: int, visit: Callable[[Path], None]) -> None:
    mounts = scenario.cluster.mounts
    directories = [mounts[index % len(mounts)] / f"shot{index}" for index in range(directory_count)]
    with ProcessPoolExecutor(8 * len(mounts)) as executor:
        list(executor.map(visit, directories))


def get_data_bytes_by_set(scenario: Scenario) -> list[int]:
    """Returns the median of each set's three servers."""
    report = parse_report(run_mendfs("status", "--config", scenario.cluster.config, "--json", check=False))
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
    assert sum(slot_counts) == SLOT_COUNT and min(slot_counts) > 0, slot_counts
    # The planner balances bytes, so the counts of slots may differ more.
    scenario.record("slot_imbalance", compute_imbalance(slot_counts))
    wait_until(lambda: sum(get_data_bytes_by_set(scenario)) <= 1.02 * initial_bytes,
               "the deletion of the moved files at their sources, and of the load's frames", 120,
               interval_seconds=1)
    data_bytes = get_data_bytes_by_set(scenario)
    scenario.record("data_imbalance", compute_imbalance(data_bytes))
    scenario.check_target(compute_imbalance(data_bytes) <= MAX_IMBALANCE,
                          f"data_imbalance of at most {MAX_IMBALANCE}")
    moved_bytes = sum(data_bytes[initial_set_count:])
    scenario.record("moved_mib", moved_bytes // MIB)
    moved_ratio = moved_bytes / initial_bytes / (1 - initial_set_count / len(data_bytes))
    scenario.record("moved_share_of_minimum", moved_ratio)
    scenario.check_target(moved_ratio <= MAX_MOVED_RATIO, f"at most {MAX_MOVED_RATIO} times the new share")


def run_scenario(scenario: Scenario) -> None:
    initial_set_count, set_count = scenario.choose((2, 3), (80, 100))
    directory_count = scenario.choose_amount(40, 2000)
    file_count = directory_count * FILES_PER_DIRECTORY
    scenario.require_disk_space(file_count * DISK_BYTES_PER_FILE + 3 * set_count * DISK_BYTES_PER_SERVER)
    cluster = scenario.start_cluster(initial_set_count, scenario.choose(1, 4))
    visit_directories(scenario, directory_count, write_directory)
    scenario.wait_for_heal()
    data_bytes = get_data_bytes_by_set(scenario)
    scenario.record("initial_mib", sum(data_bytes) // MIB)
    scenario.record("initial_data_imbalance", compute_imbalance(data_bytes))
    with scenario.run_load("healthy"):
        time.sleep(scenario.choose(1, 15))

    add_sets(scenario, set_count)
    with scenario.run_load("moving"):
        move_slots(scenario)
    start_time = time.monotonic()
    with scenario.run_load("releasing"):
        cluster.wait_for_rebalance(TIMEOUT_SECONDS)
    scenario.record("release_seconds", time.monotonic() - start_time)

    for load_directory in cluster.mounts[0].iterdir():
        if not load_directory.name.startswith("shot"):
            shutil.rmtree(load_directory)
    assert scenario.check_cluster()["file_count"] >= file_count
    check_balance(scenario, initial_set_count, sum(data_bytes))
    visit_directories(scenario, directory_count, check_directory)
