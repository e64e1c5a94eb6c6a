"""A client that holds file locks and open unlinked files through the faults, and uses them all the time."""

import errno
import os
import random
import time
from collections.abc import Callable
from dataclasses import dataclass

from call_log import DISCONNECTION_ERRORS
from recorded_mount import OpenFile, RecordedMount
from tree_layout import PRIVATE_LOCK_SUFFIX, SHARED_LOCK_PATHS

UNLINKED_FILE_COUNT = 4
SHARED_LOCK_LIMIT = 2
MAXIMUM_HOLD_SECONDS = 40
# A descriptor that fails stays open for longer than any fault, so that its loss shows after the fault.
FAILURE_TIMEOUT_SECONDS = 60
PAUSE_SECONDS = 0.2


@dataclass
class HeldFile:
    file: OpenFile
    close_time: float


class HolderWorkload:
    def __init__(self, mount: RecordedMount, create_token: Callable[[], str], generator: random.Random):
        self._mount = mount
        self._create_token = create_token
        self._random = generator
        self._held_files: dict[str, HeldFile] = {}
        self._keys = [*map(str, range(UNLINKED_FILE_COUNT)), PRIVATE_LOCK_SUFFIX, *SHARED_LOCK_PATHS]

    def run_step(self) -> None:
        """Uses or acquires each file once. Raises OSError only if the mount is disconnected."""
        for key in self._random.sample(self._keys, len(self._keys)):
            try:
                if key in self._held_files:
                    self._use_file(key)
                else:
                    self._acquire_file(key)
            except OSError as error:
                if errno.errorcode[error.errno] in DISCONNECTION_ERRORS:
                    raise
        time.sleep(PAUSE_SECONDS)

    def close_files(self) -> None:
        for held_file in self._held_files.values():
            self._mount.close_file(held_file.file)

    def _acquire_file(self, key: str) -> None:
        is_shared, is_private = key in SHARED_LOCK_PATHS, key == PRIVATE_LOCK_SUFFIX
        path = key if is_shared else f"holds/{self._create_token()}{key if is_private else '.cells'}"
        is_at_limit = is_shared and len(self._held_files.keys() & SHARED_LOCK_PATHS) >= SHARED_LOCK_LIMIT
        file = self._mount.open_file("open_shared", path, os.O_RDWR | os.O_CREAT)
        try:
            if is_shared or is_private:
                self._mount.lock_file(file)
            else:
                self._mount.unlink_file(path)
        except OSError:
            self._mount.close_file(file)
            raise
        hold_seconds = 0 if is_at_limit else self._random.uniform(0, MAXIMUM_HOLD_SECONDS)
        self._held_files[key] = HeldFile(file, time.monotonic() + hold_seconds)
        self._use_file(key)

    def _use_file(self, key: str) -> None:
        held_file = self._held_files[key]
        is_due = time.monotonic() >= held_file.close_time
        try:
            for is_write in self._random.sample([False, True], 2):
                if is_write:
                    self._mount.write_cells(held_file.file, self._create_token(), 0, 1)
                else:
                    self._mount.read_cells(held_file.file)
        except OSError:
            is_due = time.monotonic() >= held_file.close_time + FAILURE_TIMEOUT_SECONDS
            raise
        finally:
            if is_due:
                self._mount.close_file(self._held_files.pop(key).file)
