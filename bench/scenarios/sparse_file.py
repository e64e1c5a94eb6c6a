"""A sparse file and a model of its content."""

import errno
import os
import random
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

MIB = 1 << 20
THREAD_COUNT = 16
CONTENT_POOL = random.randbytes(16 * MIB)


class SparseFile:
    """Ranges must be equal or disjoint, and one range belongs to one thread at a time."""

    def __init__(self, path: Path) -> None:
        self.descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
        self.ranges: dict[int, slice] = {}  # By file offset: the content within CONTENT_POOL.

    def close(self) -> None:
        os.close(self.descriptor)

    def count_data_bytes(self) -> int:
        return sum(part.stop - part.start for part in self.ranges.values())

    def write_range(self, offset: int, length: int) -> None:
        start = random.randrange(len(CONTENT_POOL) - length)
        assert os.pwrite(self.descriptor, memoryview(CONTENT_POOL)[start:start + length], offset) == length
        self.ranges[offset] = slice(start, start + length)

    def write_ranges(self, offsets: Iterable[int], length: int) -> None:
        with ThreadPoolExecutor(THREAD_COUNT) as executor:
            list(executor.map(lambda offset: self.write_range(offset, length), offsets))

    def check_range(self, offset: int) -> None:
        expected = CONTENT_POOL[self.ranges[offset]]
        assert os.pread(self.descriptor, len(expected), offset) == expected, f"wrong bytes at offset {offset}"

    def check_content(self) -> None:
        """Compares every range, and requires that all other bytes are holes."""
        with ThreadPoolExecutor(THREAD_COUNT) as executor:
            list(executor.map(self.check_range, self.ranges))
            list(executor.map(self._check_gap, [0] + [offset + part.stop - part.start
                                                      for offset, part in self.ranges.items()]))

    def _check_gap(self, offset: int) -> None:
        try:
            data_offset = os.lseek(self.descriptor, offset, os.SEEK_DATA)
        except OSError as error:
            assert error.errno == errno.ENXIO and offset > max(self.ranges), error
        else:
            assert data_offset in self.ranges, f"data at offset {data_offset}; expected a hole"
