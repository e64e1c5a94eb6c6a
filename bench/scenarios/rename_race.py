"""20 mounts rename onto one name while two others look up, open and list it.

Renaming mounts and servers are killed and frozen at random instants.
"""

import errno
import os
import random
import signal
import time
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path

from host_probe import format_time
from latency_trace import list_lease_waits
from local_cluster import kill_processes
from scenario import MAX_LATENCY_MS, Scenario
from workers import repeat_in_threads

OBSERVER_COUNT = 2
RENAMER_COUNT = 20
ID_BYTES = 32
FINAL_NAME = "frame.exr"
SHARED_NAME = "shared.tmp"
# The frames of private temporary names race in one directory, and those of one shared name in the other.
PRIVATE, SHARED = "private", "shared"


def make_content(frame_id: str) -> bytes:
    return frame_id.encode().ljust(ID_BYTES) * 128


def read_frame_id(path: Path) -> str:
    """Returns an empty id for an empty file."""
    content = path.read_bytes()
    frame_id = content[:ID_BYTES].decode().strip()
    assert content == (make_content(frame_id) if frame_id else b""), f"{path} is not one whole frame"
    return frame_id


class Race:
    def __init__(self, scenario: Scenario) -> None:
        self.scenario = scenario
        self.mounts = scenario.cluster.mounts
        self.acknowledged_ids: set[str] = set()
        self.observed_ids: set[str] = set()
        self.observer_calls: list[tuple[str, float, float]] = []  # The operation, its start and its end.
        # By mount. Odd while the mount is dead; an error is excused only if it was odd or has changed.
        self.kill_counts = [0] * len(self.mounts)

    def rename_frame(self, mount_index: int) -> None:
        kill_count = self.kill_counts[mount_index]
        frame_id = f"{mount_index}-{random.getrandbits(64):x}"
        try:
            self.publish_private_frame(self.mounts[mount_index] / PRIVATE, frame_id)
            self.publish_shared_frame(self.mounts[mount_index] / SHARED, frame_id)
        except OSError:
            if kill_count % 2 == 0 and kill_count == self.kill_counts[mount_index]:
                raise
            time.sleep(0.02)

    def publish_private_frame(self, directory: Path, frame_id: str) -> None:
        (directory / frame_id).write_bytes(make_content(frame_id))
        (directory / frame_id).rename(directory / FINAL_NAME)
        self.acknowledged_ids.add(frame_id)
        assert not (directory / frame_id).exists(), f"the source {frame_id} remains"

    @staticmethod
    def publish_shared_frame(directory: Path, frame_id: str) -> None:
        descriptor = os.open(directory / SHARED_NAME, os.O_WRONLY | os.O_CREAT)
        try:
            os.write(descriptor, make_content(frame_id))
        finally:
            os.close(descriptor)
        try:
            (directory / SHARED_NAME).rename(directory / FINAL_NAME)
        except OSError as error:
            if error.errno != errno.ENOENT:  # Another client has renamed the shared source.
                raise

    @contextmanager
    def measure_call(self, operation: str) -> Iterator[None]:
        start_time = time.time()
        yield
        self.observer_calls.append((operation, start_time, time.time()))

    def report_observer_calls(self) -> None:
        """A call counts as a wait for a lease if it outlasts one that covers half of its duration."""
        lease_waits = list_lease_waits(self.scenario.read_trace(0))
        with_lease_wait: list[float] = []
        without_lease_wait: list[float] = []
        for operation, start_time, end_time in self.observer_calls:
            latency_ms = 1000 * (end_time - start_time)
            waited_ms = max((1000 * (end - max(start, start_time)) for start, end in lease_waits
                             if start_time < end <= end_time), default=0)
            (with_lease_wait if waited_ms >= latency_ms / 2 else without_lease_wait).append(latency_ms)
            if latency_ms > MAX_LATENCY_MS:
                self.scenario.log_event(f"an observer's {operation} from {format_time(start_time)} took "
                                        f"{latency_ms:.0f} ms, and a lease wait {waited_ms:.0f} ms of those")
        for name, latencies in (("observers_with_lease_wait", with_lease_wait),
                                ("observers_without_lease_wait", without_lease_wait)):
            self.scenario.record(name, {"operation_count": len(latencies),
                                        "slow_count": sum(latency > MAX_LATENCY_MS for latency in latencies),
                                        "max_ms": round(max(latencies, default=0), 1)})
            self.scenario.check_latency(name, max(latencies, default=0), waits_for_failed_clients=True)

    def observe_name(self, mount: Path, mode: str) -> None:
        path = mount / mode / FINAL_NAME
        with self.measure_call(f"stat in {mode}"):
            path.stat()
        with self.measure_call(f"read in {mode}"):
            frame_id = read_frame_id(path)
        with self.measure_call(f"listing of {mode}"):
            names = os.listdir(path.parent)
        assert names.count(FINAL_NAME) == 1, names
        if mode == PRIVATE:
            assert frame_id and frame_id not in names, f"the source of the winner {frame_id!r} remains"
            self.observed_ids.add(frame_id)

    def inject_fault(self, fault_index: int) -> None:
        cluster = self.scenario.cluster
        mount_index = random.randrange(OBSERVER_COUNT, len(self.mounts))
        server_index = random.randrange(cluster.server_count)
        mount_id = cluster.get_process_id("mount", mount_index)
        server_id = cluster.get_process_id("server", server_index)
        time.sleep(random.uniform(0, 0.1))
        if fault_index % 8 == 0:
            self.scenario.log_event(f"kill of server {server_index}")
            kill_processes([server_id])
            cluster.start()
        elif fault_index % 2 == 0:
            self.kill_counts[mount_index] += 1
            self.scenario.log_event(f"kill of mount {mount_index}")
            kill_processes([mount_id])
            cluster.start()
            self.kill_counts[mount_index] += 1
        else:
            # Starts no process meanwhile: it would block when it closes the descriptors of a frozen mount.
            process_id = server_id if fault_index % 8 == 1 else mount_id
            name = f"server {server_index}" if process_id == server_id else f"mount {mount_index}"
            seconds = random.uniform(0, 0.4)
            self.scenario.log_event(f"freeze of {name} for {1000 * seconds:.0f} ms")
            os.kill(process_id, signal.SIGSTOP)
            time.sleep(seconds)
            os.kill(process_id, signal.SIGCONT)

    def check_outcome(self) -> None:
        for mode in (PRIVATE, SHARED):
            paths = [mount / mode / FINAL_NAME for mount in self.mounts]
            assert len({(path.stat().st_ino, read_frame_id(path)) for path in paths}) == 1
        remaining_names = set(os.listdir(self.mounts[0] / PRIVATE)) - {FINAL_NAME}
        assert not remaining_names & (self.acknowledged_ids | self.observed_ids)
        assert len(remaining_names) <= sum(self.kill_counts) // 2


def run_scenario(scenario: Scenario) -> None:
    cluster = scenario.start_cluster(scenario.choose(2, 1), OBSERVER_COUNT + RENAMER_COUNT)
    scenario.calibrate_load()
    race = Race(scenario)
    for mode in (PRIVATE, SHARED):
        (cluster.mounts[0] / mode).mkdir()
        (cluster.mounts[0] / mode / FINAL_NAME).write_bytes(make_content("first"))
    fault_count = scenario.choose_amount(40, 240)
    operations = [partial(race.rename_frame, OBSERVER_COUNT + index) for index in range(RENAMER_COUNT)]
    operations += [partial(race.observe_name, mount, mode)
                   for mount in cluster.mounts[:OBSERVER_COUNT] for mode in (PRIVATE, SHARED)]
    with scenario.run_load("racing"), repeat_in_threads(operations):
        for fault_index in range(fault_count):
            race.inject_fault(fault_index)
    scenario.record("fault_count", fault_count)
    scenario.record("acknowledged_rename_count", len(race.acknowledged_ids))
    scenario.record("observed_winner_count", len(race.observed_ids))
    race.report_observer_calls()
    race.check_outcome()
    for mode in (PRIVATE, SHARED):
        for path in list((cluster.mounts[0] / mode).iterdir()):
            path.unlink()
        (cluster.mounts[0] / mode).rmdir()
    scenario.check_cluster()
