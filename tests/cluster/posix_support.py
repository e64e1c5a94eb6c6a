"""Shared by the test_posix modules."""

import os
import re
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

import pytest

MIB = 1 << 20
KERNEL_VERSION = tuple(int(number) for number in re.findall(r"\d+", os.uname().release)[:2])

requires_shared_mappings = pytest.mark.skipif(
    KERNEL_VERSION < (6, 6), reason="FUSE_DIRECT_IO_ALLOW_MMAP needs Linux 6.6")
requires_cached_sendfile = pytest.mark.skipif(KERNEL_VERSION < (7, 3), reason="sendfile reads directly")
requires_large_requests = pytest.mark.skipif(
    KERNEL_VERSION < (6, 13), reason="a FUSE request of over 256 pages needs Linux 6.13")
with_cached_paths = pytest.mark.parametrize("cluster", ["cached_paths"], indirect=True)
with_and_without_cached_paths = pytest.mark.parametrize("cluster", ["rw", "cached_paths"], indirect=True)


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


@contextmanager
def switch_user(user_id: int, supplementary_groups: Sequence[int] = ()) -> Iterator[None]:
    """The primary group id equals user_id."""
    original_groups = os.getgroups()
    os.setgroups(supplementary_groups)
    os.setresgid(user_id, user_id, 0)
    os.setresuid(user_id, user_id, 0)
    try:
        yield
    finally:
        os.setresuid(0, 0, 0)
        os.setresgid(0, 0, 0)
        os.setgroups(original_groups)
