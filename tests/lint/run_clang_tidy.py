"""Runs clang-tidy on C++ sources, and caches each clean result under a hash of all its inputs.

Most checks spend their time in headers, so they run once on each batch of the unity build. The others run on
each source by itself, which also shows that it compiles without the rest of its batch.
"""

import argparse
import hashlib
import json
import os
import re
import shlex
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import cache
from pathlib import Path

CLANG_TIDY = "clang-tidy-19"
# These examine only the main file of a translation unit. See journal/build-and-ci-time.md.
MAIN_FILE_CHECKS = (
    "bugprone-suspicious-include",
    "clang-analyzer-*",
    "clang-diagnostic-*",
    "modernize-deprecated-headers",
    "modernize-macro-to-enum",
    "readability-redundant-declaration",
    "readability-redundant-preprocessor",
)
BATCH_FILTER = ",".join(f"-{check}" for check in MAIN_FILE_CHECKS)
# The fuzzers are not in the release preset, and borrow the flags of this directory.
DEFAULT_FLAGS_DIRECTORY = "tests/unit"


@dataclass(frozen=True)
class Job:
    file: Path
    arguments: tuple[str, ...]  # The compiler's, without the input and the output.
    check_filter: str  # Appended to the checks of .clang-tidy.


def capture_output(*command: str | Path) -> str:
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


def make_main_file_filter() -> str:
    """Disables the checks that run on batches, and so enables none that .clang-tidy excludes."""
    checks = capture_output(CLANG_TIDY, "--list-checks", f"--checks={BATCH_FILTER}").split()[2:]
    return ",".join(f"-{check}" for check in checks)


def list_jobs(build_directory: Path, sources: set[Path]) -> list[Job]:
    """Returns the batches first, because they take longest."""
    main_file_filter = make_main_file_filter()
    batch_jobs, source_jobs = [], {}
    for entry in json.loads((build_directory / "compile_commands.json").read_text()):
        file = Path(entry["file"])
        command = shlex.split(entry["command"])
        arguments = tuple(command[:command.index("-o")])
        if file.parent.name != "Unity":
            source_jobs[file] = Job(file, arguments, "")
            continue
        members = [Path(path) for path in re.findall(r'#include "(.*)"', file.read_text())]
        if not sources.isdisjoint(members):
            batch_jobs.append(Job(file, arguments, BATCH_FILTER))
        for member in members:
            source_jobs.setdefault(member, Job(member, arguments, main_file_filter))
    default_job = next(job for job in source_jobs.values() if job.file.parent.match(DEFAULT_FLAGS_DIRECTORY))
    return batch_jobs + [source_jobs.get(source, Job(source, default_job.arguments, ""))
                         for source in sorted(sources)]


def list_dependencies(jobs: list[Job], database_directory: Path) -> dict[Path, list[str]]:
    """Writes the compilation database of `jobs`, and returns the files that each one reads."""
    database = database_directory / "compile_commands.json"
    database_directory.mkdir(exist_ok=True)
    database.write_text(json.dumps([{"directory": str(database_directory), "file": str(job.file),
                                     "arguments": [*job.arguments, "-c", str(job.file)]} for job in jobs]))
    output = capture_output("clang-scan-deps-19", "--compilation-database", database,
                            "--format", "experimental-full")
    return {Path(command["input-file"]): command["file-deps"]
            for unit in json.loads(output)["translation-units"] for command in unit["commands"]}


def make_portable(text: str) -> str:
    """Lets checkouts in different directories share the cache."""
    return text.replace(str(Path.cwd()), ".")


@cache
def hash_file(path: str) -> str:
    text = Path(path).read_text(errors="surrogateescape")
    return hashlib.sha256(make_portable(f"{path}\0{text}").encode(errors="surrogateescape")).hexdigest()


def run_job(job: Job, database_directory: Path, cache_entry: Path) -> bool:
    result = subprocess.run([CLANG_TIDY, "-p", database_directory, "--quiet", "--config-file=.clang-tidy",
                             f"--checks={job.check_filter}", "--extra-arg=-fno-caret-diagnostics", job.file],
                            stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    if result.returncode == 0:
        cache_entry.touch()
    else:
        print(result.stdout, end="", flush=True)
    return result.returncode == 0


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build-directory", type=Path, default="build", help="a configured release preset")
    parser.add_argument("--cache-directory", type=Path, default=Path.home() / ".cache/mendfs/clang-tidy")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    parser.add_argument("sources", type=Path, nargs="+")
    options = parser.parse_args()

    database_directory = options.build_directory.absolute() / "lint"
    jobs = list_jobs(options.build_directory, {source.absolute() for source in options.sources})
    dependencies = list_dependencies(jobs, database_directory)
    tool_inputs = [capture_output(CLANG_TIDY, "--version"), hash_file(".clang-tidy"), hash_file(__file__)]
    options.cache_directory.mkdir(parents=True, exist_ok=True)
    results = []
    with ThreadPoolExecutor(options.jobs) as pool:
        for job in jobs:
            inputs = [*tool_inputs, *job.arguments, job.check_filter, *map(hash_file, dependencies[job.file])]
            key = hashlib.sha256(make_portable("\0".join(inputs)).encode()).hexdigest()
            if not (cache_entry := options.cache_directory / key).exists():
                results.append(pool.submit(run_job, job, database_directory, cache_entry))
    failure_count = sum(not result.result() for result in results)
    print(f"clang-tidy: {len(jobs)} runs, {len(jobs) - len(results)} cached, {failure_count} failed")
    return 1 if failure_count else 0


if __name__ == "__main__":
    sys.exit(main())
