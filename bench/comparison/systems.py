"""Starts and stops the compared file systems, each with 12 servers and 4 mounts."""

import os
import shutil
import subprocess
from abc import ABC, abstractmethod
from pathlib import Path
from typing import Literal

REPOSITORY = Path(__file__).resolve().parents[2]
SET_COUNT = 4
MOUNT_COUNT = 4
CONTROL_TIMEOUT_SECONDS = 180

Role = Literal["server", "client"]
ROLES: tuple[Role, ...] = ("server", "client")


def run_control_command(*arguments: object) -> str:
    command = [str(argument) for argument in arguments]
    result = subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, text=True,
                            timeout=CONTROL_TIMEOUT_SECONDS)
    if result.returncode != 0:
        raise RuntimeError(f"{' '.join(command)} exited with {result.returncode}: {result.stderr[-500:]}")
    return result.stdout


def read_cpu_seconds(process_ids: list[int]) -> float:
    """Sums the user and system time of the processes that still exist."""
    tick_count = 0
    for process_id in process_ids:
        try:
            fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
        except (FileNotFoundError, ProcessLookupError):
            continue
        tick_count += int(fields[11]) + int(fields[12])
    return tick_count / os.sysconf("SC_CLK_TCK")


class System(ABC):
    """A context manager around a new cluster. It deletes `directory` on exit."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.mounts = [directory / "mounts" / str(index) for index in range(MOUNT_COUNT)]
        self.process_ids: dict[Role, list[int]] = {}

    def __enter__(self) -> "System":
        try:
            self.start()
            self.refresh_process_ids()
        except BaseException:
            if self.directory.exists():
                self.__exit__()
            raise
        return self

    def __exit__(self, *exception: object) -> None:
        self.control("down")
        # One deletion at a time takes minutes for the many small directories of GlusterFS.
        for process in [subprocess.Popen(["rm", "-r", path]) for path in self.directory.glob("servers/*")]:
            process.wait()
        shutil.rmtree(self.directory)
        os.sync()  # Keeps this cluster's dirty pages out of the next measurement.

    def refresh_process_ids(self) -> None:
        self.process_ids = {role: self.list_process_ids(role) for role in ROLES}

    def get_cpu_seconds(self) -> dict[Role, float]:
        return {role: read_cpu_seconds(self.process_ids[role]) for role in ROLES}

    @abstractmethod
    def start(self) -> None: ...

    @abstractmethod
    def control(self, action: str, *arguments: object) -> str:
        """Runs `down`, `kill SERVER_INDEX` or `start SERVER_INDEX`."""

    @abstractmethod
    def list_process_ids(self, role: Role) -> list[int]: ...


class Mendfs(System):
    def __init__(self, directory: Path, executable: Path, *up_options: str, encrypts: bool = True,
                 config_lines: str = "") -> None:
        super().__init__(directory)
        self.executable = executable.resolve()
        self.up_options = up_options
        self.encrypts = encrypts
        self.config_lines = config_lines  # For the top level of cluster.toml. Requires `encrypts`.

    def start(self) -> None:
        if self.encrypts:  # `cluster up` creates a cluster without encryption.
            self.control("up", "--sets", SET_COUNT, "--mounts", 0)
            self.control("down")
            config = self.directory / "cluster.toml"
            config.write_text(self.config_lines
                              + config.read_text().replace("encryption = false", "encryption = true"))
        self.control("up", "--sets", SET_COUNT, "--mounts", MOUNT_COUNT, *self.up_options)

    def control(self, action: str, *arguments: object) -> str:
        return run_control_command(self.executable, "cluster", action, self.directory, *arguments)

    def list_process_ids(self, role: Role) -> list[int]:
        pattern = "run/server-*.pid" if role == "server" else "run/mount-*.pid"
        return [int(path.read_text()) for path in self.directory.glob(pattern)]


class Peer(System):
    def __init__(self, directory: Path, script_name: str, profile: str) -> None:
        super().__init__(directory)
        self.script = REPOSITORY / "bench/peers" / script_name
        self.profile = profile

    def start(self) -> None:
        self.control("up", self.profile)

    def control(self, action: str, *arguments: object) -> str:
        return run_control_command(self.script, action, self.directory, *arguments)

    def list_process_ids(self, role: Role) -> list[int]:
        return [int(word) for word in self.control("pids", role).split()]
