"""Marks the tests in docs/known-issues.md as expected to fail."""

import pytest


class BrokenPromiseError(AssertionError):
    """The only failure that expect_failure accepts, so an error of a test's set-up still fails the test."""


def check_promise(is_kept: object, message: object) -> None:
    if not is_kept:
        raise BrokenPromiseError(message)


def expect_failure(reason: str, is_race: bool = False) -> pytest.MarkDecorator:
    """The test must raise BrokenPromiseError. With is_race it may also pass."""
    return pytest.mark.xfail(reason=reason, raises=BrokenPromiseError, strict=not is_race)
