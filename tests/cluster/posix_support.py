"""Shared by the test_posix modules."""

import os
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest

MIB = 1 << 20


@contextmanager
def expect_errno(expected_errno: int) -> Iterator[None]:
    with pytest.raises(OSError) as raised:
        yield
    assert raised.value.errno == expected_errno, raised.value


@contextmanager
def open_descriptor(path: Path | str, extra_flags: int = 0) -> Iterator[int]:
    """Opens for reading and writing, and creates the file if it is absent."""
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT | extra_flags, 0o644)
    try:
        yield descriptor
    finally:
        os.close(descriptor)
