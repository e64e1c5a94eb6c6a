"""The test tree, which all clients share without knowing each other."""

import errno
import shutil
from pathlib import Path

from call_log import get_time

TREE_NAME = "promises"
INITIAL_MODE = 0o755
INDEXES = range(3)
# Each directory is renamed back and forth between its two paths. The last one changes its parent.
MOVED_DIRECTORIES = [("moved/0.a", "moved/0.b"), ("moved/1.a", "moved/1.b"), ("moved/2.a", "modes/2.b")]
MODE_DIRECTORIES = [f"modes/{index}" for index in INDEXES]
# Names with this suffix are created exclusively and removed by many clients, again and again.
TOGGLE_SUFFIX = ".toggle"
# The destination of renames from a shared name.
SHARED_FRAME_SUFFIX = ".shared"
# Files that the holders of all mounts try to lock, and the suffix of those that only one of them locks.
SHARED_LOCK_PATHS = [f"holds/{index}.lock.cells" for index in range(8)]
PRIVATE_LOCK_SUFFIX = ".private.cells"
# Clients add and remove subdirectories of these, and hard links to that file.
SUMMARY_DIRECTORIES = [f"summaries/{index}" for index in INDEXES]
LINKED_FILE = "summaries/linked"
# Files whose cells are pages that clients map, and files that they read through read-only descriptors.
MAPPED_FILES = [f"idle/{index}.mapped.cells" for index in INDEXES]
CACHED_FILES = [f"idle/{index}.cached.cells" for index in INDEXES]
# Their ACLs grant or deny the search to one user, and their modes never change.
ACL_DIRECTORIES = [f"modes/{index}.acl" for index in INDEXES]
# A project beside the tree, whose only file uses up its quota.
FULL_PROJECT = "full-project"
QUOTA_FILE = "file"
# Idle objects are read all the time but changed only in a window, so that leases and kernel caches form.
IDLE_PERIOD_SECONDS = 4.5
CHANGE_WINDOW_SECONDS = 0.3


def is_change_window(index: int) -> bool:
    return (get_time() + index * IDLE_PERIOD_SECONDS / len(INDEXES)) % IDLE_PERIOD_SECONDS \
        < CHANGE_WINDOW_SECONDS


def create_tree(tree: Path, client: str) -> None:
    """Publishes the initial tree with one rename, unless another client has done so."""
    staging_directory = tree.with_name(f"{tree.name}.{client}")
    for path in ["", "shots", "idle", "moved", "modes", "holds", "summaries", *SUMMARY_DIRECTORIES]:
        (staging_directory / path).mkdir()
        (staging_directory / path).chmod(INITIAL_MODE)
    for path in MODE_DIRECTORIES + ACL_DIRECTORIES + [first_path for first_path, _ in MOVED_DIRECTORIES]:
        (staging_directory / path).mkdir()
        (staging_directory / path).chmod(INITIAL_MODE)
        (staging_directory / path / "anchor").touch()
    (staging_directory / LINKED_FILE).touch()
    try:
        staging_directory.rename(tree)
    except OSError as error:
        if error.errno != errno.ENOTEMPTY:
            raise
        shutil.rmtree(staging_directory)
