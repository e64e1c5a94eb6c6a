"""Kills, freezes and wipes the processes of a local cluster, one fault after another."""

import os
import random
import signal
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from call_log import get_time
from fault_log import Fault, FaultLog
from local_cluster import Cluster, kill_processes

# Longer than the quorum timeout, so that calls are refused, and than the lifetime of an orphan.
OUTAGE_SECONDS = 13


def get_recorder_id(mount_index: int) -> str:
    return f"mount{mount_index}"


class FaultDriver:
    def __init__(self, cluster: Cluster, fault_log: FaultLog, seed: int, long_fault_seconds: float) -> None:
        self._cluster = cluster
        self._log_fault = fault_log.log_fault
        self._append_fault = fault_log.append_fault
        self._random = random.Random(seed)
        self._long_fault_seconds = long_fault_seconds

    def run_faults(self, duration_seconds: float) -> None:
        """Runs shuffled rounds of all faults, at least one, and leaves every process running."""
        deadline = time.monotonic() + duration_seconds
        for index, inject_fault in enumerate(self._generate_faults()):
            if index >= len(self._list_faults()) and time.monotonic() >= deadline:
                return
            self._wait_between_faults()
            inject_fault()

    def kill_everything(self) -> None:
        with self._log_fault("quorum", "kill every server"), self._log_fault("client", "kill every mount"):
            kill_processes(self._cluster.list_process_ids())
            self._cluster.start()

    def _list_faults(self) -> list[Callable[[], None]]:
        return [self._kill_minority, self._freeze_minority, self._wipe_minority, self._restart_in_turn,
                self._stop_one_quorum, self._stop_every_quorum, self.kill_everything, self._kill_mount,
                self._freeze_mount]

    def _generate_faults(self) -> Iterator[Callable[[], None]]:
        """Yields shuffled rounds of all faults, without an end."""
        faults = self._list_faults()
        while True:
            yield from self._random.sample(faults, len(faults))

    def _wait_between_faults(self) -> None:
        time.sleep(self._random.uniform(2, 2 + self._long_fault_seconds / 4))

    def _wait_randomly(self) -> None:
        time.sleep(self._long_fault_seconds * self._random.choice([0.03, 0.1, 0.3, 1]))

    def _choose_servers(self, count_per_set: int) -> list[int]:
        return [3 * set_index + member for set_index in range(self._cluster.set_count)
                for member in self._random.sample(range(3), count_per_set)]

    @contextmanager
    def _stop_servers(self, servers: list[int], freezes: bool) -> Iterator[None]:
        """Returns once the servers vote again, which can be before they are repaired."""
        self._cluster.control_server("pause" if freezes else "kill", *servers)
        start_time = get_time()
        yield
        end_time = get_time()
        if freezes:
            self._cluster.control_server("resume", *servers)
        self._cluster.start()
        stopped_counts = Counter(server // 3 for server in servers)
        is_unavailable = any(count > 1 and self._owns_slots(index) for index, count in stopped_counts.items())
        self._append_fault(Fault("unavailable" if is_unavailable else "degraded", start_time, end_time,
                                 description=f"servers {servers} are stopped"))

    def _owns_slots(self, set_index: int) -> bool:
        """Once false for a set, it stays false. Such a set needs no quorum."""
        return True

    def _kill_minority(self) -> None:
        servers = self._choose_servers(1)
        with self._log_fault("server", f"kill servers {servers}"):
            with self._stop_servers(servers, freezes=False):
                self._wait_randomly()
            self._cluster.wait_for_heal()

    def _freeze_minority(self) -> None:
        servers = self._choose_servers(1)
        with self._log_fault("server", f"freeze servers {servers}"):
            with self._stop_servers(servers, freezes=True):
                self._wait_randomly()

    def _wipe_minority(self) -> None:
        servers = self._choose_servers(1)
        with self._log_fault("server", f"wipe servers {servers}"):
            with self._stop_servers(servers, freezes=False):
                self._cluster.control_server("wipe", *servers)
            self._cluster.wait_for_heal()

    def _restart_in_turn(self) -> None:
        """Each quorum includes a server that has just missed changes."""
        with self._log_fault("server", "restart the members of each set in turn"):
            for member in self._random.sample(range(3), 3):
                with self._stop_servers(list(range(member, self._cluster.server_count, 3)), freezes=False):
                    time.sleep(0.5)

    def _stop_one_quorum(self) -> None:
        set_index = self._random.randrange(self._cluster.set_count)
        servers, freezes = self._choose_servers(2)[2 * set_index:][:2], self._random.random() < 0.5
        kind = "quorum" if self._owns_slots(set_index) else "server"
        with self._log_fault(kind, f"stop servers {servers}, freezes={freezes}"):
            with self._stop_servers(servers, freezes):
                self._wait_randomly()

    def _stop_every_quorum(self) -> None:
        servers, freezes = self._choose_servers(2), self._random.random() < 0.5
        with self._log_fault("quorum", f"stop servers {servers}, freezes={freezes}"):
            with self._stop_servers(servers, freezes), self._log_fault("outage", "no set has a quorum"):
                time.sleep(OUTAGE_SECONDS)

    def _kill_mount(self) -> None:
        index = self._random.randrange(len(self._cluster.mounts))
        with self._log_fault("client", f"kill mount {index}", [get_recorder_id(index)]):
            kill_processes([self._cluster.get_process_id("mount", index)])
            self._wait_randomly()
            self._cluster.start()

    def _freeze_mount(self) -> None:
        index = self._random.randrange(len(self._cluster.mounts))
        process_id = self._cluster.get_process_id("mount", index)
        with self._log_fault("freeze", f"freeze mount {index}", [get_recorder_id(index)]):
            os.kill(process_id, signal.SIGSTOP)
            try:
                self._wait_randomly()
            finally:
                os.kill(process_id, signal.SIGCONT)
