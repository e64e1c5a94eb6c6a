"""1,024 clients publish and unlink 4 KiB frames for 10 minutes, and the used space must stay level."""

import statistics
from concurrent.futures import ThreadPoolExecutor, wait

from scenario import MIB, Scenario

MIN_PUBLISHES_PER_SECOND = 100_000
MAX_SPACE_GROWTH = 1.2
SAMPLE_COUNT = 24
# At the target rate, for the frames that await deletion and the log that awaits a checkpoint.
FULL_DISK_BYTES = 32 << 30


def run_scenario(scenario: Scenario) -> None:
    seconds = scenario.choose_amount(3, 600)
    scenario.require_disk_space(scenario.choose(1 << 30, FULL_DISK_BYTES))
    scenario.start_cluster(set_count=scenario.choose(1, 4), mount_count=0)
    samples = []
    with ThreadPoolExecutor() as executor:
        load = executor.submit(scenario.measure_publishing, "load", "--unlink", "--duration", seconds,
                               "--clients", scenario.choose(32, 1024))
        while wait([load], seconds / SAMPLE_COUNT).not_done:
            samples.append(scenario.measure_disk_bytes() // MIB)
    scenario.check_target(load.result()["publishes_per_second"] >= MIN_PUBLISHES_PER_SECOND,
                          f"{MIN_PUBLISHES_PER_SECOND} publishes/s")
    scenario.record("disk_mib", samples)
    scenario.record("peak_memory_mib", scenario.read_server_memory_mib("VmHWM"))
    # The first third includes the time until the servers delete the first frames and tombstones.
    third = len(samples) // 3
    growth = statistics.mean(samples[-third:]) / statistics.mean(samples[third:-third])
    scenario.record("space_growth", growth)
    scenario.check_target(growth <= MAX_SPACE_GROWTH, f"space growth of at most {MAX_SPACE_GROWTH}")
    scenario.check_cluster()
