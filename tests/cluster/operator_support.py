"""Runs the operator's commands against a local cluster."""

import json
import re
import subprocess
import urllib.request
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from local_cluster import MENDFS_BINARY, Cluster, parse_report, run_command, run_mendfs, wait_until


def run_on_cluster(cluster: Cluster, *arguments: object,
                   check: bool = True) -> subprocess.CompletedProcess[str]:
    return run_mendfs(*arguments, "--config", cluster.config, check=check)


def expect_failure(cluster: Cluster, expected_text: str, *arguments: object) -> str:
    """Returns the standard output."""
    result = run_on_cluster(cluster, *arguments, check=False)
    assert result.returncode == 1 and expected_text in result.stderr, result
    return result.stdout


def make_recover_command(survivor_index: int, *destroyed_indexes: int) -> list[object]:
    options = [word for index in destroyed_indexes for word in ("--destroyed-server", index)]
    return ["server", "recover", "--index", survivor_index, "--accept-data-loss", *options]


def recover_from(cluster: Cluster, survivor_index: int, *destroyed_indexes: int) -> str:
    """Returns the standard output."""
    return run_on_cluster(cluster, *make_recover_command(survivor_index, *destroyed_indexes)).stdout


def get_status(cluster: Cluster) -> dict[str, Any]:
    return parse_report(run_on_cluster(cluster, "status", "--json", check=False))


def wait_for_states(cluster: Cluster, *expected_states: str) -> None:
    """Compares the states of the first servers."""
    def get_states() -> tuple[str, ...]:
        return tuple(server["state"] for server in get_status(cluster)["servers"][:len(expected_states)])

    wait_until(lambda: get_states() == expected_states, f"server states {expected_states}")


def end_wait_for_server(cluster: Cluster, server_index: int) -> None:
    """Runs `server replace` once `status` advises it."""
    command = f"`mendfs server replace --index {server_index} --accept-data-loss`"
    wait_until(lambda: command in str(get_status(cluster)["problems"]), "the advice of status")
    run_on_cluster(cluster, "server", "replace", "--index", server_index, "--accept-data-loss")


def end_any_wait_for_server(config: Path, server_index: int) -> None:
    """Runs `server replace` whenever `status` advises it, until two servers vote."""
    def has_quorum() -> bool:
        status = run_mendfs("status", "--config", config, "--json", check=False).stdout
        if f"`mendfs server replace --index {server_index} --accept-data-loss`" in status:
            run_mendfs("server", "replace", "--config", config, "--index", server_index, "--accept-data-loss",
                       check=False)
        return [server["state"] for server in json.loads(status)["servers"]].count("voting") >= 2

    wait_until(has_quorum, "a quorum")


def wait_for_io(process: subprocess.Popen[bytes], field: str, byte_count: int) -> None:
    def read_count() -> int:
        with open(f"/proc/{process.pid}/io") as file:
            return int(dict(line.split(":") for line in file)[field])

    wait_until(lambda: read_count() >= byte_count, f"{field} reaches {byte_count}", interval_seconds=0.001)


@contextmanager
def run_in_background(log_path: Path, *arguments: object) -> Iterator[subprocess.Popen[bytes]]:
    with log_path.open("wb") as log:
        process = subprocess.Popen([MENDFS_BINARY, *map(str, arguments)], stdout=log, stderr=log)
    try:
        yield process
    finally:
        process.terminate()
        process.wait(60)


@contextmanager
def run_monitor(config: Path, log_path: Path) -> Iterator[str]:
    """Yields the URL of the status page."""
    def find_urls() -> list[str]:
        return re.findall(r"http://\S+/", log_path.read_text())

    with run_in_background(log_path, "monitor", "--config", config, "--listen", "127.0.0.1:0",
                           "--interval", 1) as process:
        wait_until(lambda: find_urls() or process.poll() is not None, "the monitor listens")
        assert find_urls(), log_path.read_text()
        yield find_urls()[0]
    assert process.returncode == 0, log_path.read_text()


def fetch_url(url: str, body: bytes | None = None) -> str:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(url, body, timeout=30) as response:
        return str(response.read().decode())


def back_up(cluster: Cluster, server_indexes: Sequence[int], backup_directory: Path) -> None:
    cluster.wait_for_heal()
    with cluster.kill_temporarily(*server_indexes):
        for index in server_indexes:
            run_command("cp", "-a", cluster.get_server_directory(index), backup_directory / f"backup{index}")
    cluster.wait_for_heal()
