"""Records the calls of clients on real mounts, and checks the promises of mendfs against the record."""

import argparse
import multiprocessing
import re
import sys
from pathlib import Path

from bulk_workload import run_bulk_clients
from call_log import FEATURE_SUFFIX, HOLDER_SUFFIX, SUMMARY_SUFFIX, load_calls
from client_workload import Workload, read_back_tree, run_client
from fault_log import load_faults
from feature_workload import FeatureWorkload
from holder_workload import HolderWorkload
from record_check import check_record, report_verdict
from status_checks import poll_status
from summary_workload import SummaryWorkload
from tree_layout import TREE_NAME, create_tree


def parse_recorder_id(text: str) -> str:
    if not re.fullmatch(r"[A-Za-z0-9_-]{1,24}", text):
        raise argparse.ArgumentTypeError(f"{text!r} is not 1 to 24 characters from A-Z a-z 0-9 _ -")
    return text


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)

    run = commands.add_parser("run", help="check a local cluster whose processes fail; needs root")
    run.set_defaults(function=run_local_check, profile="process")
    partial = commands.add_parser("run-partial", help="check one whose disks and links fail; needs root")
    partial.set_defaults(function=run_local_check, profile="partial")
    month = commands.add_parser("run-month", help="check one with spares through a month; needs root")
    month.set_defaults(function=run_local_check, profile="month")
    growth = commands.add_parser("run-growth", help="check one that grows and shrinks; needs root")
    growth.set_defaults(function=run_local_check, profile="growth", duration=None)
    for command in (partial, month):
        command.add_argument("--only", nargs="+", default=[], metavar="FAULT", help="default: every fault")
    for command in (run, partial):
        command.add_argument("--duration", type=float, help="seconds; every fault occurs at least once")
    month.set_defaults(duration=None)
    for command in (run, partial, month, growth):
        command.add_argument("size", choices=["small", "full"], help="full is longer and asserts latencies")
        command.add_argument("--directory", type=Path, help="a new directory for the records and the logs")

    record = commands.add_parser("record", help="run clients on one mount")
    record.set_defaults(function=record_clients)
    bulk = commands.add_parser("record-bulk", help="saturate the link of a mount that has a recorder")
    bulk.set_defaults(function=record_bulk_clients)
    read_back = commands.add_parser("read-back", help="read the whole tree, once, after all recorders")
    read_back.set_defaults(function=record_read_back)
    status = commands.add_parser("record-status", help="poll mendfs status, on one machine")
    status.set_defaults(function=record_status_polls)
    for command in (record, bulk, read_back):
        command.add_argument("mount_point", type=Path)
        command.add_argument("--tree", default=TREE_NAME, help="a directory name that no earlier run used")
    for command in (record, bulk, read_back, status):
        command.add_argument("--records", type=Path, default=Path("."), help="the output directory")
    for command in (record, bulk):
        command.add_argument("id", type=parse_recorder_id, help="unique among the mounts of a run")
    for command in (record, status):
        command.add_argument("duration", type=float, help="seconds; a file RECORDS/stop ends it earlier")
    record.add_argument("--clients", type=int, default=4, help="processes, besides two for locks and links")
    bulk.add_argument("duration", type=float, help="seconds")
    bulk.add_argument("--threads", type=int, default=64)
    status.add_argument("config", help="the cluster's configuration file")
    status.add_argument("--mendfs", default="mendfs", help="the executable")
    for command in (run, partial, month, growth, record):
        command.add_argument("--seed", type=int, default=1)
        command.set_defaults(features=False, mount_options="rw")
    for command in (run, growth, record):
        command.add_argument("--features", action="store_true",
                             help="add frames in pieces, mapped pages, cached descriptors, ACLs and projects")
        command.add_argument("--mount-options", default="rw", help="such as buffered_writes,cached_reads")

    check = commands.add_parser("check", help="check the merged records")
    check.set_defaults(function=check_directory)
    check.add_argument("records", type=Path, help="searched recursively for *.calls")
    check.add_argument("--clock-offset", type=float, required=True,
                       help="a bound in seconds on the difference between any two recorders' clocks")
    check.add_argument("--faults", type=Path, help="fault intervals, needed to check availability")
    check.add_argument("--assert-latency", action="store_true")
    check.add_argument("--outage-timeout", type=float, default=0, help="the option of all mounts")
    return parser.parse_args()


def run_local_check(arguments: argparse.Namespace) -> int:
    sys.path.append(str(Path(__file__).resolve().parents[1] / "cluster"))
    from local_run import LocalRun, RunSize
    from store_files import create_store_directory

    # The arguments are the counts of sets, mounts and clients per mount, the duration and a long fault's.
    size = {
        ("process", "small"): RunSize(2, 3, 3, 0, 2, asserts_latency=False),
        ("process", "full"): RunSize(3, 4, 5, 300, 13, asserts_latency=True),
        ("partial", "small"): RunSize(2, 3, 2, 0, 6, asserts_latency=False),
        ("partial", "full"): RunSize(2, 4, 4, 0, 20, asserts_latency=True),
        ("month", "small"): RunSize(1, 2, 2, 0, 13, asserts_latency=False),
        ("month", "full"): RunSize(2, 4, 4, 0, 60, asserts_latency=True, day_count=30),
        ("growth", "small"): RunSize(2, 2, 2, 0, 2, asserts_latency=False),
        ("growth", "full"): RunSize(2, 4, 4, 0, 13, asserts_latency=True),
    }[arguments.profile, arguments.size]
    size.duration_seconds = arguments.duration or size.duration_seconds
    with create_store_directory("mendfs-promises-") as directory:
        run = LocalRun((arguments.directory or Path(directory)).resolve(), size, arguments.seed,
                       arguments.features, arguments.mount_options)
        if arguments.profile == "process":
            return report_verdict(run.run_process_faults())
        if arguments.profile == "growth":
            return report_verdict(run.run_growth(kills_mounts=arguments.size == "full"))
        run_faults = run.run_month if arguments.profile == "month" else run.run_partial_faults
        return report_verdict(run_faults(arguments.only))


def record_clients(arguments: argparse.Namespace) -> int:
    tree = arguments.mount_point / arguments.tree
    if not arguments.mount_point.is_mount():
        sys.exit(f"{arguments.mount_point} is not a mount point")
    if not tree.exists():
        create_tree(tree, arguments.id)
    arguments.records.mkdir(parents=True, exist_ok=True)
    workloads = [*((f"-{index}", Workload) for index in range(arguments.clients)),
                 (HOLDER_SUFFIX, HolderWorkload), (SUMMARY_SUFFIX, SummaryWorkload),
                 *([(FEATURE_SUFFIX, FeatureWorkload)] if arguments.features else [])]
    processes = [multiprocessing.Process(target=run_client, args=(
        workload_class, tree, arguments.records, arguments.id + suffix, arguments.duration, arguments.seed,
        arguments.mount_options.split(","))) for suffix, workload_class in workloads]
    for process in processes:
        process.start()
    for process in processes:
        process.join()
    return 1 if any(process.exitcode for process in processes) else 0


def record_bulk_clients(arguments: argparse.Namespace) -> int:
    run_bulk_clients(arguments.mount_point / arguments.tree, arguments.records, arguments.id,
                     arguments.duration, arguments.threads)
    return 0


def record_status_polls(arguments: argparse.Namespace) -> int:
    arguments.records.mkdir(parents=True, exist_ok=True)
    poll_status(arguments.records, [arguments.mendfs, "status", "--json", "--config", arguments.config],
                arguments.duration)
    return 0


def record_read_back(arguments: argparse.Namespace) -> int:
    read_back_tree(arguments.mount_point / arguments.tree, arguments.records)
    return 0


def check_directory(arguments: argparse.Namespace) -> int:
    calls = load_calls(arguments.records.rglob("*.calls"), arguments.clock_offset)
    faults = load_faults(arguments.faults) if arguments.faults else None
    verdict = check_record(calls, faults, arguments.assert_latency, outage_timeout=arguments.outage_timeout)
    verdict.figures["clock_offset"] = arguments.clock_offset
    return report_verdict(verdict)


if __name__ == "__main__":
    parsed_arguments = parse_arguments()
    sys.exit(parsed_arguments.function(parsed_arguments))
