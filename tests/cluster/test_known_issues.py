"""docs/known-issues.md names exactly the tests that are expected to fail, and the README counts its rows."""

import ast
import re
from collections import Counter

import pytest

from local_cluster import REPOSITORY

KNOWN_ISSUES_PATH = REPOSITORY / "docs/known-issues.md"


def parse_table_rows(text):
    """Returns the cells of each body row of the only Markdown table in `text`."""
    lines = [line for line in text.splitlines() if line.startswith("|")]
    return [[cell.strip() for cell in line.strip("|").split("|")] for line in lines[2:]]


@pytest.mark.quick
def test_known_issues_list_every_expected_failure():
    expected_names = set()
    for path in REPOSITORY.glob("tests/*/test_*.py"):
        expected_names.update(
            node.name for node in ast.parse(path.read_text()).body if isinstance(node, ast.FunctionDef)
            and any("expect_failure(" in ast.unparse(decorator) for decorator in node.decorator_list))
    for path in REPOSITORY.glob("tests/unit/*.cc"):
        expected_names.update(re.findall(r"TEST\w*\(\w+,\s+(KnownIssue\w+)\)", path.read_text()))
    assert set(re.findall(r"`((?:test_|KnownIssue)\w+)", KNOWN_ISSUES_PATH.read_text())) == expected_names


@pytest.mark.quick
def test_readme_counts_the_known_issues_of_each_class():
    readme_section = (REPOSITORY / "README.md").read_text().split("## Known issues")[1].split("\n## ")[0]
    readme_rows = parse_table_rows(readme_section)
    open_bugs, impossible_cases = KNOWN_ISSUES_PATH.read_text().split("\n## Impossible")
    for column_index, section in ((1, open_bugs), (2, impossible_cases)):
        readme_counts = {row[0]: int(row[column_index]) for row in readme_rows if row[column_index] != "0"}
        assert readme_counts == Counter(row[0] for row in parse_table_rows(section))
