"""The workloads. Each one works in a top-level directory of its own name, and verifies the answers."""

import time
from abc import ABC, abstractmethod
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from .measurement import Execution, Sample, WorkloadError, execute, make_sample
from .systems import System

KIB, MIB = 1 << 10, 1 << 20
TIMEOUT_SECONDS = 120
SLOWEST_FILES_PER_SECOND = 100  # Extends the timeout of programs that process every file.


@dataclass
class Settings:
    tool_directory: Path
    duration_seconds: float
    max_bytes: int
    idle_seconds: float


@dataclass
class Workload(ABC):
    name: str
    unit: str  # Lower is better for "ms", and higher for all other units.

    def prepare(self, system: System, settings: Settings) -> None:
        """Creates the input. Not timed."""

    @abstractmethod
    def measure(self, system: System, settings: Settings) -> Sample: ...


@dataclass
class Publish(Workload):
    frame_bytes: int
    thread_count: int
    options: str = ""
    # The rsync style lets GlusterFS hash the temporary name to the set of the final name.
    temporary_style: str = "rsync"

    def publish_frames(self, system: System, settings: Settings, *options: object) -> Execution:
        max_frame_count = max(settings.max_bytes // self.frame_bytes, 1)
        return execute(
            system, TIMEOUT_SECONDS, settings.tool_directory / "frame_load", "--run-name",
            f"{self.name}-{time.time_ns()}", "--frame-size", self.frame_bytes, "--threads", self.thread_count,
            "--directories", 1 if "--hot-names" in self.options else 16, "--temporary-style",
            self.temporary_style, "--max-frames", max_frame_count, "--verify-after",
            max_frame_count * self.thread_count, *self.options.split(), *options, *system.mounts)

    def measure(self, system: System, settings: Settings) -> Sample:
        execution = self.publish_frames(system, settings, "--duration", settings.duration_seconds)
        report = execution.parse_report()
        value = report["mb_per_s" if self.unit == "MB/s" else "frames_per_s"]
        return make_sample(value, execution, report["frames"], report)


class PublishDuringFailure(Publish):
    """The p99 latency at 70% of the peak rate, if a server dies after 1 s and restarts 1 s later."""

    def measure(self, system: System, settings: Settings) -> Sample:
        rate = 0.7 * self.publish_frames(system, settings, "--duration", 1).parse_report()["frames_per_s"]
        healthy = self.publish_frames(system, settings, "--duration", 1, "--rate", rate).parse_report()
        with ThreadPoolExecutor() as executor:
            load = executor.submit(self.publish_frames, system, settings, "--duration", 5, "--rate", rate)
            for action in ("kill", "start"):
                time.sleep(1)
                try:
                    system.control(action, 0)
                except RuntimeError as error:
                    raise WorkloadError(f"failed to {action} server 0: {error}") from error
            report = load.result().parse_report()
        system.refresh_process_ids()
        if report["unstarted_frames"] > 0:
            raise WorkloadError(f"{report['unstarted_frames']} scheduled frames never started")
        return Sample(report["p99_ms"], details=report | {"healthy_p99_ms": healthy["p99_ms"]})


@dataclass
class FileWorkload(Workload):
    """Has `file_count` files at path depth 6."""

    file_count: int
    file_bytes: int

    def get_directories(self, system: System) -> list[Path]:
        return [mount / self.name / "show/sequence/shot/layer" for mount in system.mounts]

    def get_timeout_seconds(self) -> float:
        return TIMEOUT_SECONDS + self.file_count / SLOWEST_FILES_PER_SECOND

    def run_file_load(self, system: System, settings: Settings, *arguments: object) -> Execution:
        return execute(system, self.get_timeout_seconds(), settings.tool_directory / "file_load", "--files",
                       self.file_count, "--size", self.file_bytes, *arguments)

    def prepare(self, system: System, settings: Settings) -> None:
        execute(system, TIMEOUT_SECONDS, "mkdir", "-p", self.get_directories(system)[0])
        self.create_files(system, settings)

    def create_files(self, system: System, settings: Settings) -> None:
        """Leaves the caches of the last mount cold."""
        directories = self.get_directories(system)[:-1]
        self.run_file_load(system, settings, "--threads", 12, "create", *directories).parse_report()


@dataclass
class FileOperation(FileWorkload):
    operation: str
    options: str = ""

    def measure(self, system: System, settings: Settings) -> Sample:
        execution = self.run_file_load(system, settings, "--duration", settings.duration_seconds,
                                       *self.options.split(), self.operation,
                                       *reversed(self.get_directories(system)))
        report = execution.parse_report()
        scale = self.file_bytes / 1e6 if self.unit == "MB/s" else 1
        value = scale * report["operations"] / report["seconds"]
        return make_sample(value, execution, report["operations"], report)


class MakeDirectories(FileOperation):
    def create_files(self, system: System, settings: Settings) -> None:
        pass


class ListDirectory(FileWorkload):
    def measure(self, system: System, settings: Settings) -> Sample:
        execution = execute(system, self.get_timeout_seconds(), "ls", "-l", self.get_directories(system)[-1])
        rows = [line.split() for line in execution.lines[1:]]
        expected_rows = sorted([f"file{index}", str(self.file_bytes)] for index in range(self.file_count))
        if sorted(row[-1:] + row[4:5] for row in rows) != expected_rows:
            raise WorkloadError(f"wrong listing: {len(rows)} rows for {self.file_count} files")
        return make_sample(self.file_count / execution.seconds, execution, self.file_count, {})


class RemoveTree(FileWorkload):
    def measure(self, system: System, settings: Settings) -> Sample:
        mount = system.mounts[-1]
        execution = execute(system, self.get_timeout_seconds(), "rm", "-r", mount / self.name)
        if execution.lines or self.name in execute(system, TIMEOUT_SECONDS, "ls", mount).lines:
            raise WorkloadError(f"errors from rm -r: {execution.lines[:3]}")
        return make_sample(self.file_count / execution.seconds, execution, self.file_count, {})


# In the order of execution: large files fill the disk, and the race deadlocks GlusterFS.
WORKLOADS: list[Workload] = [
    Publish("4k-x1", "frames/s", 4 * KIB, 1),
    Publish("4k-x64", "frames/s", 4 * KIB, 64),
    Publish("4k-farm-rate", "frames/s", 4 * KIB, 64, "--rate 1250"),
    Publish("4k-x1-random", "frames/s", 4 * KIB, 1, temporary_style="random"),
    Publish("4k-x64-random", "frames/s", 4 * KIB, 64, temporary_style="random"),
    Publish("4k-x64-zipf", "frames/s", 4 * KIB, 64, "--zipf 1", temporary_style="random"),
    FileOperation("stat", "calls/s", 500, 4 * KIB, "stat", "--repeat"),
    FileOperation("stat-missing", "calls/s", 100, 0, "stat-missing", "--repeat"),
    ListDirectory("ls-20k", "names/s", 20_000, 0),
    ListDirectory("ls-1m", "names/s", 1_000_000, 0),
    MakeDirectories("mkdir", "calls/s", 100_000, 0, "mkdir"),
    RemoveTree("rm-r", "files/s", 500, 4 * KIB),
    FileOperation("read-small-files", "files/s", 2000, 4 * KIB, "read"),
    FileOperation("read-sequential", "MB/s", 2, 256 * MIB, "read"),
    FileOperation("read-pieces", "frames/s", 16, 3000 * 4 * KIB, "read", "--read-size 4K"),
    FileOperation("read-texture", "MB/s", 1, 16 * MIB, "read", "--repeat --threads 16 --read-size 64K"),
    Publish("write-pieces", "frames/s", 3000 * 4 * KIB, 1, "--write-size 4K"),
    Publish("frames-x32", "frames/s", 1280 * KIB, 32, "--write-size 8K"),
    Publish("8m-x1", "frames/s", 8 * MIB, 1),
    Publish("1m-x64", "MB/s", MIB, 64),
    Publish("8m-x64", "MB/s", 8 * MIB, 64),
    Publish("70m-x16", "MB/s", 70_000_000, 16),
    PublishDuringFailure("server-failure", "ms", 4 * KIB, 64),
    Publish("race", "renames/s", 4 * KIB, 20, "--hot-names 1 --readers 8 --grace 3"),
]
OPTIONAL_WORKLOAD_NAMES = {"4k-farm-rate", "ls-1m", "server-failure"}
