"""Formats the samples as tables."""

from statistics import median

from .measurement import Sample
from .systems import ROLES
from .workloads import Workload

MAX_SUMMARY_CHARACTERS = 1900

Results = dict[str, dict[str, list[Sample]]]  # By workload name, then by system name.


def format_number(value: float) -> str:
    return f"{value:.0f}" if value >= 100 else f"{value:.3g}"


def format_values(workload: Workload, samples: list[Sample]) -> str:
    """Returns "median(worst)". The kind of a failed run stands for the worst value."""
    values = [sample.value for sample in samples if not sample.error]
    failures = [sample.error.split()[0] for sample in samples if sample.error]
    if not values:
        return failures[0] if failures else "-"
    worst = failures[0] if failures else format_number(max(values) if workload.unit == "ms" else min(values))
    return f"{format_number(median(values))}({worst})"


def format_cpu(samples: list[Sample]) -> list[str]:
    cpu_times = [sample.cpu_ms_per_operation for sample in samples if sample.cpu_ms_per_operation]
    return [format_number(median(times[role] for times in cpu_times)) if cpu_times else "-" for role in ROLES]


def format_table(workloads: list[Workload], results: Results) -> str:
    rows = [["workload", "unit", "system", "median(worst)", "server CPU ms/op", "client CPU ms/op", "notes"]]
    for workload in workloads:
        for system_name, samples in results[workload.name].items():
            notes = [sample.error for sample in samples if sample.error][:1]
            for key in ("healthy_p99_ms", "max_ms"):
                if values := [sample.details[key] for sample in samples if key in sample.details]:
                    notes.append(f"{key} {format_number(max(values))}")
            rows.append([workload.name, workload.unit, system_name, format_values(workload, samples),
                         *format_cpu(samples), ", ".join(notes)])
    widths = [max(map(len, column)) for column in zip(*rows)]
    return "\n".join("  ".join(map(str.ljust, row, widths)).rstrip() for row in rows)


def format_summary(workloads: list[Workload], results: Results) -> str:
    """Has one line for each workload. Shows the CPU times of as many leading systems as fit."""
    system_names = list(results[workloads[0].name])
    for cpu_column_count in range(len(system_names), -1, -1):
        lines = ["median(worst) [server/client CPU ms per op]: " + " ".join(system_names)]
        for workload in workloads:
            cells = [format_values(workload, samples)
                     + (f"[{'/'.join(format_cpu(samples))}]" if index < cpu_column_count else "")
                     for index, samples in enumerate(results[workload.name].values())]
            lines.append(f"{workload.name} {workload.unit} {' '.join(cells)}")
        summary = "\n".join(lines)
        if len(summary) < MAX_SUMMARY_CHARACTERS:
            break
    return summary[:MAX_SUMMARY_CHARACTERS - 1]
