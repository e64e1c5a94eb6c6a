"""The test tree, which all clients share without knowing each other."""

import errno
import shutil
from pathlib import Path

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


def create_tree(tree: Path, client: str) -> None:
    """Publishes the initial tree with one rename, unless another client has done so."""
    staging_directory = tree.with_name(f"{tree.name}.{client}")
    for path in ["", "shots", "idle", "moved", "modes", "holds"]:
        (staging_directory / path).mkdir()
        (staging_directory / path).chmod(INITIAL_MODE)
    for path in MODE_DIRECTORIES + [first_path for first_path, _ in MOVED_DIRECTORIES]:
        (staging_directory / path).mkdir()
        (staging_directory / path).chmod(INITIAL_MODE)
        (staging_directory / path / "anchor").touch()
    try:
        staging_directory.rename(tree)
    except OSError as error:
        if error.errno != errno.ENOTEMPTY:
            raise
        shutil.rmtree(staging_directory)
