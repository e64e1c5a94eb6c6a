"""Grows a local cluster and shrinks it again, while the faults of FaultDriver continue."""

import subprocess
import time
from collections.abc import Callable, Sequence

from fault_driver import FaultDriver
from fault_log import FaultLog
from local_cluster import MENDFS_BINARY, Cluster, kill_processes, run_mendfs
from verdict import Verdict

ADDED_SET_COUNT = 3
# The first has the root. The slots of the second move twice.
DRAINED_SET_INDEXES = (0, 3)
REBALANCE_TIMEOUT_SECONDS = 1200
MAX_SLOTS_BETWEEN_FAULTS = 1500
MOVE_TIMEOUT_SECONDS = 10
# The reports of a killed mount's open files, which delay a release, do not expire under continuous faults.
MAX_RELEASING_FAULT_COUNT = 10


class GrowthDriver(FaultDriver):
    def __init__(self, cluster: Cluster, fault_log: FaultLog, seed: int, long_fault_seconds: float,
                 verdict: Verdict, kills_mounts: bool) -> None:
        """The open files of a killed mount delay the release of their slots by 5.5 minutes."""
        super().__init__(cluster, fault_log, seed, long_fault_seconds)
        self._verdict = verdict
        self._kills_mounts = kills_mounts
        self._faults = self._generate_faults()
        self._draining_set_indexes: Sequence[int] = ()

    def run_growth(self) -> None:
        """Leaves every process running."""
        with self._log_fault("server", "add sets"):
            for _ in range(ADDED_SET_COUNT):
                self._cluster.add_set()
        self._inject_faults_until_rebalanced("growth", empty_set_indexes=())
        for set_index in DRAINED_SET_INDEXES:
            run_mendfs("set", "drain", "--config", self._cluster.config, set_index)
        self._draining_set_indexes = DRAINED_SET_INDEXES
        self._inject_faults_until_rebalanced("drain", DRAINED_SET_INDEXES)
        with self._log_fault("server", "remove the drained sets"):
            for set_index in DRAINED_SET_INDEXES:
                run_mendfs("set", "remove", "--config", self._cluster.config, set_index)
            self._wait_between_faults()

    def _list_faults(self) -> list[Callable[[], None]]:
        omitted_faults = [] if self._kills_mounts else [self._kill_mount, self.kill_everything]
        faults = [fault for fault in super()._list_faults() if fault not in omitted_faults]
        return [*faults, self._kill_all_servers]

    def _owns_slots(self, set_index: int) -> bool:
        return (set_index not in self._draining_set_indexes
                or self._cluster.get_rebalance_status()["sets"][set_index]["slot_count"] != 0)

    def _kill_all_servers(self) -> None:
        with self._log_fault("quorum", "kill every server"):
            kill_processes(self._cluster.list_process_ids()[:self._cluster.server_count])
            self._cluster.start()

    def _wait_for_moves(self) -> bool:
        """Returns true once a random number of slots has moved, or false after a delay if none moves."""
        status = self._cluster.get_rebalance_status()
        expected_count = status["slots_to_move"] - self._random.randint(1, MAX_SLOTS_BETWEEN_FAULTS)
        deadline = time.monotonic() + MOVE_TIMEOUT_SECONDS
        while status["slots_to_move"] > max(expected_count, 0) and time.monotonic() < deadline:
            time.sleep(0.05)
            status = self._cluster.get_rebalance_status()
        if status["moving_count"] > 0:
            return True
        self._wait_between_faults()
        return False

    def _inject_faults_until_rebalanced(self, phase: str, empty_set_indexes: Sequence[int]) -> None:
        start_time = time.monotonic()
        moving_fault_count = 0
        releasing_fault_count = 0
        command = [str(MENDFS_BINARY), "rebalance", "wait", "--config", str(self._cluster.config)]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as wait_process:
            try:
                while wait_process.poll() is None and releasing_fault_count < MAX_RELEASING_FAULT_COUNT:
                    if time.monotonic() > start_time + REBALANCE_TIMEOUT_SECONDS:
                        raise TimeoutError(f"the {phase} did not end: {self._cluster.get_rebalance_status()}")
                    with self._log_fault("server", f"slots move in the {phase}"):
                        moving_fault_count += self._wait_for_moves()
                        releasing_fault_count += self._cluster.get_rebalance_status()["slots_to_move"] == 0
                    next(self._faults)()
                with self._log_fault("server", f"slots are released in the {phase}"):
                    wait_process.wait(start_time + REBALANCE_TIMEOUT_SECONDS - time.monotonic())
            finally:
                wait_process.kill()
        self._verdict.require(wait_process.returncode == 0, "rebalance",
                              f"`rebalance wait` exited with {wait_process.returncode} in the {phase}")
        self._verdict.require(moving_fault_count > 0, "coverage", f"no fault met a move of the {phase}")
        slot_counts = [entry["slot_count"] for entry in self._cluster.get_rebalance_status()["sets"]]
        self._verdict.require([index for index, count in enumerate(slot_counts) if count == 0]
                              == list(empty_set_indexes), "rebalance",
                              f"the slot counts are {slot_counts} after the {phase}")
        self._verdict.figures[phase] = {"seconds": round(time.monotonic() - start_time),
                                        "faults_during_moves": moving_fault_count, "slot_counts": slot_counts}
