"""The README's known issues name exactly the tests that are expected to fail."""

import ast
import re

import pytest

from local_cluster import REPOSITORY


@pytest.mark.quick
def test_readme_lists_every_expected_failure():
    expected_names = set()
    for path in REPOSITORY.glob("tests/*/test_*.py"):
        expected_names.update(
            node.name for node in ast.parse(path.read_text()).body if isinstance(node, ast.FunctionDef)
            and any("expect_failure(" in ast.unparse(decorator) for decorator in node.decorator_list))
    for path in REPOSITORY.glob("tests/unit/*.cc"):
        expected_names.update(re.findall(r"TEST\w*\(\w+,\s+(KnownIssue\w+)\)", path.read_text()))
    section = (REPOSITORY / "README.md").read_text().split("## Known issues")[1].split("\n## ")[0]
    assert set(re.findall(r"`((?:test_|KnownIssue)\w+)", section)) == expected_names
