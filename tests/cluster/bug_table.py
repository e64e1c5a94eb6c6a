"""Reads the lists of bugs. As a program, it rewrites the table of the README's known issues from them."""

from dataclasses import dataclass
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
README_PATH = REPOSITORY / "README.md"
KNOWN_ISSUES_PATH = REPOSITORY / "docs/known-issues.md"
REPRODUCER_DIRECTORY = REPOSITORY / "tests/reproducers"
README_TABLE_HEADER = "| class | known issue |\n|---|---|\n"
# The worst come first.
BUG_CLASSES = ("loss", "wrong answer", "stale name", "crash", "hang", "security", "latency", "memory",
               "error", "no repair")


@dataclass(frozen=True)
class Bug:
    """A row of tests/reproducers/README.md, which describes the columns."""

    is_open: bool
    bug_class: str
    load: str
    duration_seconds: int
    is_race: bool
    scripts: list[str]
    description: str


def parse_table_rows(text: str) -> list[list[str]]:
    """Returns the cells of each body row of the only Markdown table in `text`."""
    lines = [line for line in text.splitlines() if line.startswith("|")]
    return [[cell.strip() for cell in line.strip("|").split("|")] for line in lines[2:]]


def read_bugs() -> list[Bug]:
    return [Bug({"open": True, "fixed": False}[state], bug_class, load, int(seconds),
                {"race": True, "always": False}[repeatability], scripts.split(), description)
            for state, bug_class, load, seconds, repeatability, scripts, description
            in parse_table_rows((REPRODUCER_DIRECTORY / "README.md").read_text())]


def summarize_known_issues(section: str, suffix: str = "") -> list[tuple[str, str]]:
    """Returns the class and the bold summary of each row in a section of docs/known-issues.md."""
    return [(row[0], row[1].split("**")[1] + suffix) for row in parse_table_rows(section)]


def format_readme() -> str:
    """Returns the README with the current table, which is its last part."""
    open_section, limit_section = KNOWN_ISSUES_PATH.read_text().split("\n## Limits of")
    rows = [(bug.bug_class, bug.description) for bug in read_bugs() if bug.is_open]
    rows += summarize_known_issues(open_section) + summarize_known_issues(limit_section, " †")
    rows.sort(key=lambda row: BUG_CLASSES.index(row[0]))
    table = "".join(f"| {bug_class} | {description} |\n" for bug_class, description in rows)
    return README_PATH.read_text().split(README_TABLE_HEADER)[0] + README_TABLE_HEADER + table


if __name__ == "__main__":
    README_PATH.write_text(format_readme())
