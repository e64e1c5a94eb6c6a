"""All servers restart in turn, and then at once, beside a load from separate client processes."""

import json
import os
import signal
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from operator import sub
from typing import Any

from local_cluster import Cluster, kill_processes, parse_report, run_mendfs, wait_until
from scenario import TIMEOUT_SECONDS, Scenario, read_processor_ticks

PUBLISHES_PER_CLIENT_SECOND = 4
GROUP_COUNT_PER_REPLICA = 4
MAX_RECOVERY_SECONDS = 3
# A second counts as recovered if it has this share of the offered publishes, and no error.
FULL_RATE_SHARE = 0.9

Report = dict[str, Any]


@contextmanager
def run_clients(scenario: Scenario, process_count: int) -> Iterator[list[Report]]:
    """Yields a list that receives the report of each process. Each has one session."""
    command = scenario.make_publish_command(
        "--root", "/frames", "--directories", 16, "--clients", 4, "--threads", 1, "--rate",
        PUBLISHES_PER_CLIENT_SECOND, "--duration", TIMEOUT_SECONDS, "--interval", 0.25,
        "--verified-share", 0, "--log-calls-over", 1000)  # Frames are verified after the run.
    log_path = scenario.cluster.directory / "logs" / "clients.log"
    reports: list[Report] = []
    with ExitStack() as stack:
        log = stack.enter_context(log_path.open("a"))
        initial_count = log_path.read_text().count("Publishing")
        processes = []
        for _ in range(process_count):
            process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log)
            processes.append(stack.enter_context(process))
            stack.callback(process.kill)
            wait_until(lambda: log_path.read_text().count("Publishing") >= initial_count + len(processes) - 8,
                       "the earlier clients have started")
        wait_until(lambda: log_path.read_text().count("Publishing") == initial_count + process_count,
                   "all clients have started")
        yield reports
        for process in processes:
            process.send_signal(signal.SIGINT)
        reports += [json.loads(process.communicate()[0]) for process in processes]
    assert sum(report["verification_failure_count"] for report in reports) == 0


def sum_by_second(reports: Sequence[Report], field: str, start_unix_seconds: float) -> Counter[int]:
    sums: Counter[int] = Counter()
    for report in reports:
        for interval in report["timeline"]:
            second = (report["start_unix_seconds"] + interval["start_seconds"] - start_unix_seconds) // 1
            sums[int(second)] += interval[field]
    return sums


def measure_busy_cores(start_ticks: list[int], elapsed_seconds: float) -> float:
    user, nice, system, _, _, irq, softirq, _ = map(sub, read_processor_ticks(), start_ticks)
    return round(float(user + nice + system + irq + softirq) / os.sysconf("SC_CLK_TCK") / elapsed_seconds, 1)


def stop_servers(cluster: Cluster, server_indexes: Sequence[int], stop_signal: signal.Signals) -> None:
    kill_processes([cluster.get_process_id("server", index) for index in server_indexes], stop_signal)


def start_servers(scenario: Scenario, server_indexes: Sequence[int]) -> None:
    with ThreadPoolExecutor(len(server_indexes)) as executor:
        list(executor.map(scenario.start_server, server_indexes))


def restart_in_turn(scenario: Scenario, process_count: int) -> None:
    """Each group is restarted as soon as `server check-stop` approves it."""
    cluster, stride = scenario.cluster, 3 * min(GROUP_COUNT_PER_REPLICA, scenario.cluster.set_count)
    with run_clients(scenario, process_count) as reports:
        start_time, start_ticks = time.monotonic(), read_processor_ticks()
        # The members of a set follow each other, so that clients still remember the previous failure.
        for first_index in range(stride):
            group = range(first_index, scenario.server_count, stride)
            arguments = ["server", "check-stop", "--config", cluster.config, "--index", *group]
            wait_until(lambda: run_mendfs(*arguments, check=False).returncode == 0, "check-stop approves")
            stop_servers(cluster, group, signal.SIGTERM)
            start_servers(scenario, group)
        scenario.wait_for_heal()
        elapsed_seconds = time.monotonic() - start_time
        busy_cores = measure_busy_cores(start_ticks, elapsed_seconds)
    errors: Counter[str] = sum((Counter(report["error_counts_by_name"]) for report in reports), Counter())
    scenario.record("rolling_restart", {
        "seconds": round(elapsed_seconds), "errors": dict(errors),
        "publish_count": sum(report["publish_count"] for report in reports),
        "max_call_ms": round(max(report["max_call_ms"] for report in reports)),
        "busy_cores": busy_cores})
    assert not errors, f"an approved rolling restart caused the errors {dict(errors)}"


def restart_site(scenario: Scenario, process_count: int) -> None:
    def count_voters() -> int:
        result = run_mendfs("heal", "status", "--config", scenario.cluster.config, "--json", check=False)
        return int(parse_report(result)["voting_count"])

    server_indexes, observed_seconds = range(scenario.server_count), scenario.choose(3, 10)
    outage_seconds = scenario.choose(6, 15)  # Clients refuse calls after 5 s.
    with run_clients(scenario, process_count) as reports:
        stop_servers(scenario.cluster, server_indexes, signal.SIGKILL)
        start_ticks = read_processor_ticks()
        time.sleep(outage_seconds)
        busy_cores = measure_busy_cores(start_ticks, outage_seconds)
        start_unix_seconds = time.time()
        start_servers(scenario, server_indexes)
        wait_until(lambda: count_voters() == scenario.server_count, "all servers vote", TIMEOUT_SECONDS)
        voting_unix_seconds = time.time()
        time.sleep(observed_seconds + 1)
    publish_counts, error_counts = (sum_by_second(reports, field, voting_unix_seconds)
                                    for field in ("publish_count", "error_count"))
    offered_count = process_count * PUBLISHES_PER_CLIENT_SECOND
    slow_seconds = [second for second in range(observed_seconds)
                    if publish_counts[second] < FULL_RATE_SHARE * offered_count or error_counts[second]]
    recovery_seconds = max(slow_seconds, default=-1) + 1
    seconds = range(int(start_unix_seconds - voting_unix_seconds), observed_seconds)
    print("second after all vote, publishes, errors:",
          *((second, publish_counts[second], error_counts[second]) for second in seconds), file=sys.stderr)
    scenario.record("site_restart", {
        "offered_per_second": offered_count,
        "voting_seconds": round(voting_unix_seconds - start_unix_seconds, 1),
        "recovery_seconds": recovery_seconds, "busy_cores_in_outage": busy_cores})
    scenario.check_target(recovery_seconds <= MAX_RECOVERY_SECONDS,
                          f"site_restart: {recovery_seconds} s; expected {MAX_RECOVERY_SECONDS}")


def run_scenario(scenario: Scenario) -> None:
    scenario.start_cluster(set_count=scenario.choose_amount(1, 80), mount_count=0)
    process_count = scenario.choose_amount(4, 120)
    restart_in_turn(scenario, process_count)
    restart_site(scenario, process_count)
    scenario.check_cluster()
