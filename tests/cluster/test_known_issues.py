"""docs/known-issues.md names exactly the tests that are expected to fail, and the README every bug."""

import ast
import re

import pytest

from bug_table import (BUG_CLASSES, KNOWN_ISSUES_PATH, README_PATH, REPOSITORY, REPRODUCER_DIRECTORY,
                       format_readme, read_bugs)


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
def test_readme_has_one_line_for_each_known_issue():
    assert README_PATH.read_text() == format_readme(), "run ./dev format"


@pytest.mark.quick
def test_each_reproducer_is_in_one_row_of_the_table():
    bugs = read_bugs()
    paths = list(REPRODUCER_DIRECTORY.glob("*/*.py"))
    imported_modules = {module for path in paths
                        for module in re.findall(r"(?m)^(?:from|import) (\w+)", path.read_text())}
    assert sorted(REPRODUCER_DIRECTORY / script for bug in bugs for script in bug.scripts) == sorted(
        path for path in paths if path.stem not in imported_modules)
    assert {bug.bug_class for bug in bugs} <= set(BUG_CLASSES)
