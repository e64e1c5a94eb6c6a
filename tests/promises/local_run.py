"""Records a local cluster under faults, and checks the record and the cluster's final state."""

import os
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path

from call_log import load_calls
from client_workload import read_back_tree
from fault_driver import FaultDriver, get_recorder_id
from fault_log import load_faults
from local_cluster import Cluster, run_mendfs
from record_check import check_record
from tree_layout import create_tree
from verdict import Verdict

TREE_NAME = "promises"
RECORDER_EXIT_TIMEOUT_SECONDS = 60
LAST_FAULTS_TIMEOUT_SECONDS = 600


@dataclass
class RunSize:
    set_count: int
    mount_count: int
    clients_per_mount: int
    duration_seconds: float
    long_fault_seconds: float
    asserts_latency: bool


def record_under_faults(cluster: Cluster, driver: FaultDriver, record_directory: Path, size: RunSize,
                        seed: int) -> None:
    create_tree(cluster.mounts[0] / TREE_NAME, "driver")
    command = [sys.executable, str(Path(__file__).with_name("check_promises.py")), "record",
               f"--tree={TREE_NAME}", f"--records={record_directory}", f"--clients={size.clients_per_mount}",
               f"--seed={seed}"]
    maximum_duration = str(size.duration_seconds + LAST_FAULTS_TIMEOUT_SECONDS)
    recorders = [subprocess.Popen([*command, str(mount), get_recorder_id(index), maximum_duration])
                 for index, mount in enumerate(cluster.mounts)]
    try:
        driver.run_faults(size.duration_seconds)
    finally:
        (record_directory / "stop").touch()
    for recorder in recorders:
        if recorder.wait(RECORDER_EXIT_TIMEOUT_SECONDS) != 0:
            raise RuntimeError(f"{recorder.args!r} exited with {recorder.returncode}")


def run_locally(directory: Path, size: RunSize, seed: int) -> Verdict:
    """Leaves the records, the fault intervals and the cluster's directory in `directory`."""
    record_directory, fault_path = directory / "records", directory / "faults.jsonl"
    record_directory.mkdir(parents=True)
    with Cluster(directory / "cluster", size.set_count, size.mount_count) as cluster:
        driver = FaultDriver(cluster, fault_path, seed, size.long_fault_seconds)
        record_under_faults(cluster, driver, record_directory, size, seed)
        load_average = os.getloadavg()[0]
        driver.kill_everything()
        read_back_tree(cluster.mounts[-1] / TREE_NAME, record_directory)
        cluster.wait_for_heal()
        fsck = run_mendfs("fsck", "--config", cluster.config, check=False, timeout_seconds=300)
    calls = load_calls(record_directory.glob("*.calls"), clock_offset=0)
    verdict = check_record(calls, load_faults(fault_path), size.asserts_latency)
    verdict.require(fsck.returncode == 0, "fsck", fsck.stdout[-2000:] + fsck.stderr[-500:])
    verdict.require(not cluster.find_crashes(), "no_crash", f"see the logs {cluster.find_crashes()}")
    verdict.figures.update(seed=seed, load_average=round(load_average))
    return verdict
