"""The random calls of one client, and the final read of the whole tree."""

import errno
import itertools
import os
import random
import time
from collections import deque
from collections.abc import Callable, Collection
from contextlib import suppress
from pathlib import Path

from call_log import DISCONNECTION_ERRORS, READ_BACK_CLIENT, CallLog, get_time
from holder_workload import HolderWorkload
from payload import INVALID_PREFIX
from recorded_mount import CELL_COUNT, LOG_RECORD_SIZE, OpenFile, RecordedMount, open_tree
from summary_workload import SummaryWorkload
from tree_layout import (INDEXES, MODE_DIRECTORIES, MOVED_DIRECTORIES, SHARED_FRAME_SUFFIX, TOGGLE_SUFFIX,
                         is_change_window)

# All clients move to new directories at this interval, which bounds the size of listings and logs.
GENERATION_SECONDS = 15
RECONNECTION_TIMEOUT_SECONDS = 120
MEAN_PAUSE_SECONDS = 0.003
HELD_FILE_LIMIT = 8


class Workload:
    def __init__(self, mount: RecordedMount, create_token: Callable[[], str], generator: random.Random):
        self._mount = mount
        self._create_token = create_token
        self._random = generator
        self._known_directories: set[str] = set()
        self._own_frames: deque[str] = deque(maxlen=200)
        self._listed_frames: list[str] = []
        self._held_frames: list[OpenFile] = []
        self._idle_files: dict[int, OpenFile] = {}
        self._weights = {
            self._publish_hot_frame: 10, self._publish_own_frame: 6, self._publish_shared_name: 4,
            self._read_hot_frame: 12, self._read_listed_frame: 3, self._read_held_frame: 2,
            self._unlink_own_frame: 2, self._list_shot: 1, self._use_cells: 12, self._use_log: 8,
            self._toggle_name: 6, self._use_idle_file: 10, self._use_idle_name: 6, self._use_idle_toggle: 6,
            self._use_moved_directory: 10, self._use_mode_directory: 10}

    def run_step(self) -> None:
        """Raises the OSError of the first call that fails."""
        self._random.choices(list(self._weights), list(self._weights.values()))[0]()

    def close_files(self) -> None:
        for file in [*self._held_frames, *self._idle_files.values()]:
            self._mount.close_file(file)

    def _get_shot(self, index: int = 0) -> str:
        path = f"shots/{int(get_time() // GENERATION_SECONDS)}.{index}"
        if path not in self._known_directories:
            with suppress(FileExistsError):
                self._mount.make_directory(path)
            self._known_directories.add(path)
        return path

    def _choose_shot(self) -> str:
        return self._get_shot(self._random.randrange(6))

    def _choose_hot_name(self) -> str:
        index = self._random.choice([0, 0, 0, 1, 2])
        return f"{self._get_shot(index)}/hot.exr"

    def _publish_frame(self, destination: str) -> None:
        directory, name = destination.rsplit("/", 1)
        token = self._create_token()
        source = self._random.choice([f"{destination}.tmp{token}", f"{directory}/.{name}.{token}",
                                      f"{directory}/{token}", f"{self._choose_shot()}/{token}"])
        size = self._random.randrange(200, self._random.choices([6000, 200_000, 2_500_000], [989, 10, 1])[0])
        self._mount.create_frame(source, source, size, self._random.choice([1, 1, 2, 3]))
        self._mount.rename_path(source, destination, size=size)

    def _read_frame(self, path: str) -> None:
        """A frame's token is its temporary name, which must be gone once the frame is visible."""
        file = self._mount.open_file("open", path, os.O_RDONLY)
        self._held_frames.append(file)
        try:
            token = self._mount.read_frame(file)
        finally:
            if len(self._held_frames) > HELD_FILE_LIMIT:
                # The lower indexes are rarely chosen, so that some files stay open for many seconds.
                weights = [3.0**index for index in range(len(self._held_frames))]
                index = self._random.choices(range(len(weights)), weights)[0]
                self._mount.close_file(self._held_frames.pop(index))
        if "/" in token and not token.startswith(INVALID_PREFIX):
            self._mount.get_size(token)

    def _observe_name(self, path: str) -> None:
        self._random.choice([self._read_frame, self._read_frame, self._mount.get_size])(path)

    def _publish_hot_frame(self) -> None:
        self._publish_frame(self._choose_hot_name())

    def _publish_own_frame(self) -> None:
        path = f"{self._choose_shot()}/{self._create_token()}.exr"
        self._publish_frame(path)
        self._own_frames.append(path)

    def _publish_shared_name(self) -> None:
        directory = self._get_shot(1)
        source = f"{directory}/frame{SHARED_FRAME_SUFFIX}{TOGGLE_SUFFIX}"
        destination = source.removesuffix(TOGGLE_SUFFIX)
        with suppress(FileExistsError):
            self._mount.create_frame(source, self._create_token(), 2000, 1)
        with suppress(FileNotFoundError):
            self._mount.rename_path(source, destination)
        self._read_frame(destination)

    def _read_hot_frame(self) -> None:
        self._observe_name(self._choose_hot_name())

    def _read_listed_frame(self) -> None:
        if self._listed_frames:
            self._observe_name(self._random.choice(self._listed_frames))

    def _read_held_frame(self) -> None:
        if self._held_frames:
            self._mount.read_frame(self._random.choice(self._held_frames))

    def _unlink_own_frame(self) -> None:
        if self._own_frames:
            path = self._random.choice(self._own_frames)
            self._own_frames.remove(path)
            self._mount.unlink_file(path)
            self._mount.get_size(path)

    def _list_shot(self) -> None:
        directory = self._choose_shot()
        self._listed_frames = [f"{directory}/{name}" for name in self._mount.list_directory(directory)
                               if not name.endswith((".cells", ".log", TOGGLE_SUFFIX))]

    def _change_cells(self, file: OpenFile) -> None:
        index = self._random.randrange(CELL_COUNT)
        if self._random.random() < 0.12:
            self._mount.truncate_cells(file, index)
        else:
            count = self._random.randint(1, CELL_COUNT - index)
            self._mount.write_cells(file, self._create_token(), index, count)

    def _use_cells(self) -> None:
        name = self._random.choices(["0.cells", "1.cells", "2.large.cells"], [14, 5, 1])[0]
        with self._mount.use_file("open_shared", f"{self._get_shot(2)}/{name}",
                                  os.O_RDWR | os.O_CREAT) as file:
            for _ in range(2):
                self._random.choice([self._change_cells, self._mount.read_cells])(file)

    def _use_log(self) -> None:
        path = f"{self._get_shot(3)}/shared.log"
        with self._mount.use_file("open_shared", path, os.O_RDWR | os.O_CREAT | os.O_APPEND) as file:
            if self._random.random() < 0.6:
                self._mount.append_record(file, self._create_token())
            else:
                self._mount.read_log(file, max(0, self._mount.get_size(path) // LOG_RECORD_SIZE - 4), 64)

    def _toggle_name(self) -> None:
        mount = self._mount
        file_path, directory_path = (f"{self._get_shot(4)}/{name}{TOGGLE_SUFFIX}" for name in ["file", "dir"])
        actions: list[Callable[[], object]] = [
            lambda: mount.create_frame(file_path, self._create_token(), 200, 1),
            lambda: mount.rename_path(file_path, f"{file_path}.{self._create_token()}{SHARED_FRAME_SUFFIX}"),
            lambda: mount.unlink_file(file_path), lambda: mount.get_size(file_path),
            lambda: mount.make_directory(directory_path), lambda: mount.remove_directory(directory_path),
            lambda: mount.get_size(directory_path)]
        self._random.choice(actions)()

    def _use_idle_file(self) -> None:
        index = self._random.choice(INDEXES)
        if index in self._idle_files and self._random.random() < 0.1:
            self._mount.close_file(self._idle_files.pop(index))
        if index not in self._idle_files:
            self._idle_files[index] = self._mount.open_file("open_shared", f"idle/{index}.cells",
                                                            os.O_RDWR | os.O_CREAT)
        if is_change_window(index) and self._random.random() < 0.3:
            self._change_cells(self._idle_files[index])
        for _ in range(2):
            self._mount.read_cells(self._idle_files[index])
        self._mount.get_size(self._idle_files[index].path)

    def _use_idle_name(self) -> None:
        index = self._random.choice(INDEXES)
        if is_change_window(index) and self._random.random() < 0.3:
            self._publish_frame(f"idle/{index}.exr")
        self._observe_name(f"idle/{index}.exr")

    def _use_idle_toggle(self) -> None:
        index = self._random.choice(INDEXES)
        path = f"idle/{index}{TOGGLE_SUFFIX}"
        if is_change_window(index) and self._random.random() < 0.3:
            try:
                self._mount.unlink_file(path)
            except FileNotFoundError:
                self._mount.create_frame(path, self._create_token(), 200, 1)
        for _ in range(3):
            with suppress(FileNotFoundError):
                self._mount.get_size(path)

    def _use_moved_directory(self) -> None:
        index = self._random.choice(INDEXES)
        paths = self._random.sample(MOVED_DIRECTORIES[index], 2)
        if is_change_window(index) and self._random.random() < 0.4:
            self._mount.rename_path(paths[0], paths[1])
        for path in paths * 2:
            with suppress(FileNotFoundError):
                self._mount.get_size(f"{path}/anchor")

    def _use_mode_directory(self) -> None:
        index = self._random.choice(INDEXES)
        path = MODE_DIRECTORIES[index]
        if is_change_window(index) and self._random.random() < 0.3:
            # The group and the others get the same search permission.
            mode = 0o700 | self._random.randrange(0o100) & 0o066 | self._random.choice([0, 0o011])
            self._mount.set_mode(path, mode)
        self._mount.get_mode(path)
        self._mount.get_size(f"{path}/anchor")
        if os.geteuid() == 0:
            self._mount.search_unprivileged(path)


def run_client(workload_class: type[Workload | HolderWorkload | SummaryWorkload], tree: Path,
               record_directory: Path, client: str, duration_seconds: float, seed: int,
               mount_options: Collection[str]) -> None:
    log = CallLog(record_directory, client)
    generator = random.Random(f"{seed} {client}")
    tokens = (f"{client}.{number}" for number in itertools.count())
    deadline = time.monotonic() + duration_seconds
    while time.monotonic() < deadline:
        root_descriptor = open_tree(tree, RECONNECTION_TIMEOUT_SECONDS)
        mount = RecordedMount(log, root_descriptor, mount_options)
        workload = workload_class(mount, lambda: next(tokens), generator)
        while time.monotonic() < deadline and not (record_directory / "stop").exists():
            try:
                workload.run_step()
            except OSError as error:
                if errno.errorcode[error.errno] in DISCONNECTION_ERRORS:
                    break
            time.sleep(generator.expovariate(1 / MEAN_PAUSE_SECONDS))
        else:
            deadline = 0
        workload.close_files()
        os.close(root_descriptor)


def read_back_file(mount: RecordedMount, path: str) -> None:
    if path.endswith(TOGGLE_SUFFIX):
        mount.get_size(path)
        return
    with mount.use_file("open", path, os.O_RDONLY) as file:
        if path.endswith(".cells"):
            mount.read_cells(file)
        elif path.endswith(".log"):
            limit, first_index = 5000, 0
            while mount.read_log(file, first_index, limit) == limit:
                first_index += limit
        else:
            mount.read_frame(file)


def read_back_tree(tree: Path, record_directory: Path) -> None:
    """Records a read of everything. Run it once, after all clients and faults have ended."""
    root_descriptor = open_tree(tree, RECONNECTION_TIMEOUT_SECONDS)
    mount = RecordedMount(CallLog(record_directory, READ_BACK_CLIENT), root_descriptor)
    for directory in ["idle", "holds", *(f"shots/{name}" for name in mount.list_directory("shots"))]:
        for name in mount.list_directory(directory):
            with suppress(OSError):
                read_back_file(mount, f"{directory}/{name}")
    for path in MODE_DIRECTORIES:
        mount.get_mode(path)
    for path in itertools.chain(*MOVED_DIRECTORIES):
        with suppress(OSError):
            mount.get_size(f"{path}/anchor")
    os.close(root_descriptor)
