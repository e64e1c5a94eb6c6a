"""Controls a cluster of real processes through the mendfs command. Used by tests and benchmarks."""

import json
import os
import re
import select
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Any, Literal

REPOSITORY = Path(__file__).resolve().parents[2]
MENDFS_BINARY = Path(os.environ.get("MENDFS_BINARY", REPOSITORY / "build/mendfs")).resolve()
COMMAND_TIMEOUT_SECONDS = 120
CRASH_PATTERN = re.compile(r"Sanitizer|runtime error:|invariant violated|terminate called")
# With 16777216, a level of the index has several table files from 2 MiB on.
TEST_MEMORY_BYTES = os.environ.get("MENDFS_TEST_MEMORY_BYTES")

ServerAction = Literal["kill", "start", "pause", "resume", "wipe"]


def run_command(*arguments: object, check: bool = True,
                timeout_seconds: float = COMMAND_TIMEOUT_SECONDS) -> subprocess.CompletedProcess[str]:
    """Captures the output. With check, a nonzero exit status raises an error that includes the output."""
    command = [str(argument) for argument in arguments]
    result = subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, text=True,
                            timeout=timeout_seconds)
    if check and result.returncode != 0:
        raise RuntimeError(f"{command} exited with {result.returncode}:\n{result.stdout}{result.stderr}")
    return result


def run_mendfs(*arguments: object, check: bool = True,
               timeout_seconds: float = COMMAND_TIMEOUT_SECONDS) -> subprocess.CompletedProcess[str]:
    return run_command(MENDFS_BINARY, *arguments, check=check, timeout_seconds=timeout_seconds)


def parse_report(result: subprocess.CompletedProcess[str]) -> dict[str, Any]:
    """Parses the JSON object on the last line of the output."""
    report: dict[str, Any] = json.loads(result.stdout.splitlines()[-1])
    return report


def wait_until(condition: Callable[[], object], description: str, timeout_seconds: float = 60,
               interval_seconds: float = 0.05) -> None:
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"not reached within {timeout_seconds} s: {description}")
        time.sleep(interval_seconds)


@contextmanager
def run_until_exit(workers: Sequence[Callable[[threading.Event], object]]) -> Iterator[None]:
    """Runs each worker in a thread. The exit sets their event, joins them and raises their exceptions."""
    stop_event = threading.Event()
    with ThreadPoolExecutor(len(workers)) as executor:
        futures = [executor.submit(worker, stop_event) for worker in workers]
        try:
            yield
        finally:
            stop_event.set()
    for future in futures:
        future.result()


def get_error_code(operation: Callable[[], object]) -> int:
    """Returns the errno of the operation, or 0 if it succeeds."""
    try:
        operation()
    except OSError as error:
        return error.errno or -1
    return 0


def list_child_ids(process_id: int) -> list[int]:
    return [int(word) for word in Path(f"/proc/{process_id}/task/{process_id}/children").read_text().split()]


def kill_processes(process_ids: list[int], kill_signal: signal.Signals = signal.SIGKILL) -> None:
    """Sends kill_signal to all processes and then waits until each has exited, and a mount's child too."""
    child_ids = [child_id for process_id in process_ids for child_id in list_child_ids(process_id)]
    descriptors = [os.pidfd_open(process_id) for process_id in process_ids + child_ids]
    for descriptor in descriptors[:len(process_ids)]:
        signal.pidfd_send_signal(descriptor, kill_signal)
    for descriptor in descriptors:
        poller = select.poll()
        poller.register(descriptor, select.POLLIN)
        has_exited = poller.poll(COMMAND_TIMEOUT_SECONDS * 1000)
        os.close(descriptor)
        if not has_exited:
            raise TimeoutError(f"one of the processes {process_ids} did not exit after {kill_signal.name}")


def write_store_option(config: Path, name: str, value: int) -> None:
    config.write_text(re.sub(rf"(?m)^{name} = .*", f"{name} = {value}", config.read_text()))


def apply_test_memory_bytes(config: Path) -> None:
    if TEST_MEMORY_BYTES:
        write_store_option(config, "memory_bytes", int(TEST_MEMORY_BYTES))


class Cluster:
    """A context manager around `mendfs cluster up` and `down`. It does not delete the directory."""

    def __init__(self, directory: Path, set_count: int = 1, mount_count: int = 1,
                 mount_options: str = "rw") -> None:
        self.mount_options = mount_options
        self.directory = directory
        self.initial_set_count = set_count
        self.set_count = set_count
        self.server_count = 3 * set_count
        self.config = directory / "cluster.toml"
        # Whether a process was controlled, or its id was requested in order to signal or trace it.
        self.has_had_fault = False
        self._stopped_server_indexes: set[int] = set()
        self.mounts = [directory / "mounts" / str(index) for index in range(mount_count)]

    def __enter__(self) -> "Cluster":
        try:
            self.start()
        except BaseException:
            run_mendfs("cluster", "down", self.directory, check=False)
            raise
        return self

    def __exit__(self, *exception: object) -> None:
        self.stop()

    def start(self) -> None:
        if TEST_MEMORY_BYTES and not self.config.exists():
            run_mendfs("cluster", "up", self.directory, "--sets", self.set_count, "--mounts", 0)
            self.stop()
            apply_test_memory_bytes(self.config)
        run_mendfs("cluster", "up", self.directory, "--sets", self.initial_set_count,
                   "--mounts", len(self.mounts), "-o", self.mount_options)
        self._stopped_server_indexes.clear()

    def stop(self) -> None:
        run_mendfs("cluster", "down", self.directory)
        self._stopped_server_indexes.update(range(self.server_count))

    def add_set(self) -> None:
        run_mendfs("cluster", "add-set", self.directory)
        self.set_count += 1
        self.server_count += 3

    def control_server(self, action: ServerAction, *server_indexes: int,
                       command_prefix: Sequence[object] = ()) -> None:
        """command_prefix is a wrapper such as env or setpriv, whose settings a started server inherits."""
        self.has_had_fault = True
        for server_index in server_indexes:
            run_command(*command_prefix, MENDFS_BINARY, "cluster", action, self.directory, server_index)
        if action in ("kill", "pause"):
            self._stopped_server_indexes.update(server_indexes)
        elif action != "wipe":
            self._stopped_server_indexes.difference_update(server_indexes)

    def terminate_server(self, server_index: int) -> None:
        """Sends SIGTERM and waits until the server has exited. Requires that it is running."""
        kill_processes([self.get_process_id("server", server_index)], signal.SIGTERM)
        self._stopped_server_indexes.add(server_index)

    @contextmanager
    def kill_temporarily(self, *server_indexes: int) -> Iterator[None]:
        self.control_server("kill", *server_indexes)
        yield
        self.control_server("start", *server_indexes)

    def get_process_id(self, kind: Literal["server", "mount"], index: int) -> int:
        """Requires that the process is running."""
        self.has_had_fault = True
        return int((self.directory / "run" / f"{kind}-{index}.pid").read_text())

    def list_process_ids(self) -> list[int]:
        """Requires that every server and mount is running."""
        return ([self.get_process_id("server", index) for index in range(self.server_count)]
                + [self.get_process_id("mount", index) for index in range(len(self.mounts))])

    def get_server_directory(self, server_index: int) -> Path:
        return self.directory / "servers" / str(server_index)

    def set_store_option(self, name: str, value: int) -> None:
        """Takes effect when a server next starts."""
        write_store_option(self.config, name, value)

    def get_server_address(self, server_index: int) -> tuple[str, int]:
        host, port = re.findall(r"(127\.[\d.]+):(\d+)", self.config.read_text())[server_index]
        return host, int(port)

    def wait_for_heal(self, timeout_seconds: float = COMMAND_TIMEOUT_SECONDS) -> None:
        try:
            run_mendfs("heal", "wait", "--config", self.config, timeout_seconds=timeout_seconds)
        except subprocess.TimeoutExpired as error:
            error.add_note(run_mendfs("heal", "status", "--config", self.config, check=False).stdout)
            raise

    def check_consistency(self) -> None:
        """Starts or resumes the servers that the test stopped, waits for the repair, and runs fsck."""
        self.control_server("start", *self._stopped_server_indexes)
        self.wait_for_heal()
        run_mendfs("fsck", "--config", self.config)

    def get_heal_status(self) -> dict[str, Any]:
        return parse_report(run_mendfs("heal", "status", "--config", self.config, "--json"))

    def get_rebalance_status(self) -> dict[str, Any]:
        return parse_report(run_mendfs("rebalance", "status", "--config", self.config, "--json"))

    def wait_for_rebalance(self, timeout_seconds: float = COMMAND_TIMEOUT_SECONDS) -> None:
        run_mendfs("rebalance", "wait", "--config", self.config, timeout_seconds=timeout_seconds)

    def run_frame_load(self, duration_seconds: float, *options: object) -> dict[str, Any]:
        """Runs frame_load on all mounts. A verification failure or a blocked thread raises an error."""
        return parse_report(run_command(
            MENDFS_BINARY.with_name("frame_load"), "--duration", duration_seconds, *options, *self.mounts,
            timeout_seconds=duration_seconds + COMMAND_TIMEOUT_SECONDS))

    def run_publish_benchmark(self, client_count: int, size: int, duration_seconds: float) -> dict[str, Any]:
        return parse_report(run_mendfs(
            "bench", "publish", "--config", self.config, "--clients", client_count, "--size", size,
            "--duration", duration_seconds, "--json",
            timeout_seconds=duration_seconds + COMMAND_TIMEOUT_SECONDS))

    def read_logs(self) -> dict[str, str]:
        return {path.name: path.read_text(errors="replace") for path in sorted(self.directory.glob("logs/*"))}

    def find_crashes(self) -> list[str]:
        """Returns the names of the logs that hold a sanitizer report or a violated invariant."""
        return [name for name, text in self.read_logs().items() if CRASH_PATTERN.search(text)]
