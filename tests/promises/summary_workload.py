"""A client that changes and reads what may lag: a file's link count and a directory's times."""

import random
import time
from collections import defaultdict, deque
from collections.abc import Callable
from dataclasses import dataclass, field

from recorded_mount import RecordedMount
from tree_layout import INDEXES, LINKED_FILE, SUMMARY_DIRECTORIES, is_change_window

OWN_NAME_LIMIT = 2
PAUSE_SECONDS = 0.02
# Opening a directory refreshes the mount's attributes, which would hide a lag if it were frequent.
OPEN_PROBABILITY = 0.01


@dataclass
class SummaryWorkload:
    _mount: RecordedMount
    _create_token: Callable[[], str]
    _random: random.Random
    # By the file that they link to, or by their directory.
    _own_names: dict[str, deque[str]] = field(default_factory=lambda: defaultdict(deque))

    def run_step(self) -> None:
        """Raises the OSError of the first call that fails."""
        time.sleep(PAUSE_SECONDS)
        index = self._random.choice(INDEXES)
        path = LINKED_FILE if self._random.random() < 0.2 else SUMMARY_DIRECTORIES[index]
        if is_change_window(0 if path == LINKED_FILE else index):
            self._change_names(path)
        self._mount.get_summary(path, opens=path != LINKED_FILE and self._random.random() < OPEN_PROBABILITY)

    def close_files(self) -> None:
        """It keeps no file open."""

    def _change_names(self, path: str) -> None:
        names = self._own_names[path]
        if len(names) > self._random.randrange(OWN_NAME_LIMIT):
            remove_name = self._mount.unlink_file if path == LINKED_FILE else self._mount.remove_directory
            remove_name(names.popleft())
            return
        name = f"{path}{'.' if path == LINKED_FILE else '/'}{self._create_token()}"
        if path == LINKED_FILE:
            self._mount.link_file(path, name)
        else:
            self._mount.make_directory(name)
        names.append(name)
