"""Records a local cluster under faults, and checks the record and the cluster's final state."""

import os
import subprocess
from collections.abc import Sequence
from contextlib import AbstractContextManager
from dataclasses import dataclass
from pathlib import Path

from call_log import load_calls
from client_workload import read_back_tree
from disk_cluster import DiskCluster
from fault_driver import FaultDriver, get_recorder_id
from fault_log import FaultLog, load_faults
from growth_driver import REBALANCE_TIMEOUT_SECONDS, GrowthDriver
from local_cluster import MENDFS_BINARY, Cluster, run_mendfs
from month_cluster import OUTAGE_TIMEOUT_SECONDS, MonthCluster
from month_driver import EVENTS, MONTH_EVENTS, MonthDriver
from partial_fault_driver import FAULTS, PartialFaultDriver
from project_checks import check_trash, check_usage, create_projects, list_trash
from record_check import check_record
from recorder_commands import make_recorder_command, run_recorders
from tree_layout import TREE_NAME, create_tree
from verdict import Verdict

LAST_FAULTS_TIMEOUT_SECONDS = 1800
MONTH_SPARE_COUNT = 3


@dataclass
class RunSize:
    set_count: int
    mount_count: int
    clients_per_mount: int
    duration_seconds: float
    long_fault_seconds: float
    asserts_latency: bool
    day_count: int = 0


class LocalRun:
    """Leaves the records, the fault intervals and the cluster's logs in `directory`."""

    def __init__(self, directory: Path, size: RunSize, seed: int, uses_features: bool,
                 mount_options: str) -> None:
        self._cluster_directory = directory / "cluster"
        self._record_directory = directory / "records"
        self._fault_path = directory / "faults.jsonl"
        self._size = size
        self._seed = seed
        self._uses_features = uses_features
        self._mount_options = mount_options
        self._trash_items: list[tuple[str, bool]] | None = None
        self._maximum_duration_seconds = size.duration_seconds + LAST_FAULTS_TIMEOUT_SECONDS
        self._verdict = Verdict()
        self._record_directory.mkdir(parents=True)

    def run_process_faults(self) -> Verdict:
        size = self._size
        with self._create_cluster() as cluster:
            driver = FaultDriver(cluster, FaultLog(self._fault_path), self._seed, size.long_fault_seconds)
            self._create_trees(cluster)
            with self._record_with_status(cluster):
                driver.run_faults(size.duration_seconds)
            self._verdict.figures["load_average"] = round(os.getloadavg()[0])
            driver.kill_everything()
            self._check_final_state(cluster)
        return self._check_record(cluster.find_crashes())

    def run_growth(self, kills_mounts: bool) -> Verdict:
        size = self._size
        self._maximum_duration_seconds += 2 * REBALANCE_TIMEOUT_SECONDS
        with self._create_cluster() as cluster:
            driver = GrowthDriver(cluster, FaultLog(self._fault_path), self._seed, size.long_fault_seconds,
                                  self._verdict, kills_mounts)
            self._create_trees(cluster)
            try:
                with self._record_with_status(cluster):
                    driver.run_growth()
                self._verdict.figures["load_average"] = round(os.getloadavg()[0])
                driver.kill_everything()
                self._check_final_state(cluster)
            except (OSError, RuntimeError, subprocess.TimeoutExpired) as error:
                self._verdict.require(False, "recovery", f"the run ended early: {error!r}")
        return self._check_record(cluster.find_crashes())

    def run_partial_faults(self, names: Sequence[str]) -> Verdict:
        """Without `names`, it runs every fault."""
        size = self._size
        if unknown_names := set(names) - set(FAULTS):
            raise ValueError(f"the faults {sorted(unknown_names)} are not among {list(FAULTS)}")
        with DiskCluster(self._cluster_directory, size.set_count, size.mount_count, mtu=9000) as cluster:
            cluster.start()
            driver = PartialFaultDriver(cluster, FaultLog(self._fault_path), self._record_directory,
                                        self._seed, size.long_fault_seconds, self._verdict)
            create_tree(cluster.mounts[0] / TREE_NAME, "driver")
            try:
                with run_recorders(self._make_commands(cluster.mounts), self._record_directory):
                    driver.run_faults(names or list(FAULTS), size.duration_seconds)
                self._verdict.figures["load_average"] = round(os.getloadavg()[0])
                driver.kill_everything()
                read_back_tree(cluster.mounts[-1] / TREE_NAME, self._record_directory)
                cluster.wait_for_heal()
                self._check_fsck(cluster.run_mendfs("admin", "fsck", check=False, timeout_seconds=300))
            except (OSError, RuntimeError, subprocess.TimeoutExpired) as error:
                self._verdict.require(False, "recovery", f"the run ended early: {error!r}")
        return self._check_record(cluster.find_crashes())

    def run_month(self, names: Sequence[str]) -> Verdict:
        """Without `names`, it runs every event of the month."""
        size = self._size
        if unknown_names := set(names) - set(EVENTS):
            raise ValueError(f"the events {sorted(unknown_names)} are not among {list(EVENTS)}")
        cluster = MonthCluster(self._cluster_directory, size.set_count, size.mount_count, MONTH_SPARE_COUNT)
        with cluster.run_on_loop_disks():
            driver = MonthDriver(cluster, FaultLog(self._fault_path), self._seed, size.long_fault_seconds,
                                 self._verdict)
            create_tree(cluster.mounts[0] / TREE_NAME, "driver")
            try:
                with self._record_with_status(cluster):
                    driver.run_month(names or MONTH_EVENTS, size.day_count)
                self._verdict.figures["load_average"] = round(os.getloadavg()[0])
                driver.kill_everything()
                self._check_final_state(cluster)
            except (OSError, RuntimeError, subprocess.TimeoutExpired) as error:
                self._verdict.require(False, "recovery", f"the run ended early: {error!r}")
        return self._check_record(cluster.find_crashes(), OUTAGE_TIMEOUT_SECONDS)

    def _create_cluster(self) -> Cluster:
        return Cluster(self._cluster_directory, self._size.set_count, self._size.mount_count,
                       self._mount_options)

    def _create_trees(self, cluster: Cluster) -> None:
        create_tree(cluster.mounts[0] / TREE_NAME, "driver")
        if self._uses_features:
            create_projects(cluster)

    def _record_with_status(self, cluster: Cluster) -> AbstractContextManager[None]:
        status_command = make_recorder_command(
            "record-status", self._record_directory, self._maximum_duration_seconds, cluster.config,
            f"--mendfs={MENDFS_BINARY}")
        return run_recorders([*self._make_commands(cluster.mounts), status_command], self._record_directory)

    def _check_final_state(self, cluster: Cluster) -> None:
        read_back_tree(cluster.mounts[-1] / TREE_NAME, self._record_directory)
        cluster.wait_for_heal()
        if self._uses_features:
            check_usage(cluster, self._verdict)
            self._trash_items = list_trash(cluster)
        self._check_fsck(run_mendfs("fsck", "--config", cluster.config, check=False, timeout_seconds=300))

    def _make_commands(self, mounts: Sequence[Path]) -> list[list[str]]:
        return [make_recorder_command(
            "record", self._record_directory, f"--clients={self._size.clients_per_mount}",
            f"--seed={self._seed}", f"--mount-options={self._mount_options}",
            *(["--features"] if self._uses_features else []), mount, get_recorder_id(index),
            self._maximum_duration_seconds)
            for index, mount in enumerate(mounts)]

    def _check_fsck(self, fsck: subprocess.CompletedProcess[str]) -> None:
        self._verdict.require(fsck.returncode == 0, "fsck", fsck.stdout[-2000:] + fsck.stderr[-500:])

    def _check_record(self, crashes: list[str], outage_timeout: float = 0) -> Verdict:
        self._verdict.require(not crashes, "no_crash", f"see the logs {crashes}")
        self._verdict.figures["seed"] = self._seed
        calls = load_calls(self._record_directory.glob("*.calls"), clock_offset=0)
        if self._trash_items is not None:
            check_trash(calls, self._trash_items, self._verdict)
        return check_record(calls, load_faults(self._fault_path), self._size.asserts_latency, self._verdict,
                            outage_timeout)
