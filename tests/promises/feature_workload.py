"""A client for frames in pieces, mapped pages, cached descriptors, ACLs and a full project."""

import errno
import mmap
import os
import random
import time
from collections.abc import Callable
from contextlib import suppress

from call_log import get_time
from client_workload import Workload
from recorded_mount import OpenFile, RecordedMount
from tree_layout import (ACL_DIRECTORIES, CACHED_FILES, CHANGE_WINDOW_SECONDS, FULL_PROJECT, INDEXES,
                         MAPPED_FILES, is_change_window)

PAUSE_SECONDS = 0.01
# Enough for the directory to become busy, so that the kernel caches it.
SEARCH_COUNT = 10
# A mount caches no descriptor of a file for 10 s after a change has ended one.
CACHED_CHANGE_PERIOD_SECONDS = 18


class FeatureWorkload(Workload):
    def __init__(self, mount: RecordedMount, create_token: Callable[[], str], generator: random.Random):
        super().__init__(mount, create_token, generator)
        self._mappings: dict[str, tuple[OpenFile, mmap.mmap]] = {}
        self._cached_files: dict[str, OpenFile] = {}
        self._weights = {self._publish_in_pieces: 1, self._read_in_pieces: 2, self._use_mapped_file: 60,
                         self._use_cached_file: 40, self._use_acl_directory: 30, self._exceed_quota: 2}

    def run_step(self) -> None:
        time.sleep(PAUSE_SECONDS)
        super().run_step()

    def close_files(self) -> None:
        super().close_files()
        for _, mapping in self._mappings.values():
            mapping.close()
        for file in [*(file for file, _ in self._mappings.values()), *self._cached_files.values()]:
            self._mount.close_file(file)

    def _publish_in_pieces(self) -> None:
        source, destination = f"{self._choose_shot()}/{self._create_token()}", f"{self._get_shot(5)}/hot.exr"
        piece_size = self._random.choice([1000, 4096, 8192, 8192, 70_000])
        size = piece_size * self._random.randrange(20, 200 if piece_size < 10_000 else 60) + 77
        self._mount.create_frame_with_table(source, size, piece_size)
        self._mount.rename_path(source, destination, size=size)

    def _read_in_pieces(self) -> None:
        with self._mount.use_file("open", f"{self._get_shot(5)}/hot.exr", os.O_RDONLY) as file:
            self._mount.read_frame(file, first_read_size=self._random.choice([1000, 4096, 65_536]))

    def _write_one_cell(self, path: str) -> None:
        with self._mount.use_file("open_shared", path, os.O_RDWR | os.O_CREAT) as file:
            self._mount.write_cells(file, self._create_token(), self._random.randrange(3), 1)

    def _use_mapped_file(self) -> None:
        index = self._random.choice(INDEXES)
        path = MAPPED_FILES[index]
        if path not in self._mappings:
            file = self._mount.open_file("open_shared", path, os.O_RDWR | os.O_CREAT)
            try:
                self._mappings[path] = file, self._mount.map_cells(file)
            except OSError:
                self._mount.close_file(file)
                raise
        if is_change_window(index) and self._random.random() < 0.5:
            self._write_one_cell(path)
        file, mapping = self._mappings[path]
        self._mount.read_pages(file, mapping if self._random.random() < 0.8 else None)

    def _use_cached_file(self) -> None:
        index = self._random.choice(INDEXES)
        path = CACHED_FILES[index]
        phase_seconds = get_time() + index * CACHED_CHANGE_PERIOD_SECONDS / len(INDEXES)
        if phase_seconds % CACHED_CHANGE_PERIOD_SECONDS < CHANGE_WINDOW_SECONDS:
            self._write_one_cell(path)
        if path in self._cached_files and self._random.random() < 0.03:
            self._mount.close_file(self._cached_files.pop(path))
        if path not in self._cached_files:
            self._cached_files[path] = self._mount.open_file("open_shared", path, os.O_RDONLY | os.O_CREAT)
        try:
            self._mount.read_cells(self._cached_files[path])
        except OSError as error:
            if error.errno == errno.ESTALE:
                self._mount.close_file(self._cached_files.pop(path))
            raise

    def _use_acl_directory(self) -> None:
        index = self._random.choice(INDEXES)
        if is_change_window(index):
            self._mount.set_search_acl(ACL_DIRECTORIES[index], self._random.random() < 0.5)
        for _ in range(SEARCH_COUNT):
            with suppress(PermissionError):
                self._mount.search_unprivileged(ACL_DIRECTORIES[index])

    def _exceed_quota(self) -> None:
        self._mount.exceed_quota(f"../{FULL_PROJECT}", self._create_token(), self._random.random() < 0.5)
