"""Makes the test tree a project with a trash, and checks usage, trash and quota against the record."""

import json
import stat
import time
from collections import Counter
from pathlib import Path

from call_log import Call
from local_cluster import Cluster, run_mendfs
from tree_layout import FULL_PROJECT, QUOTA_FILE, TREE_NAME
from verdict import Verdict, group_by

# The documented lag of the usage, and that of a dead client's last change.
USAGE_LAG_SECONDS = 5 + 10
QUOTA_BYTES = 1000


def create_projects(cluster: Cluster) -> None:
    """The second project is at both of its limits from the start."""
    (cluster.mounts[0] / FULL_PROJECT).mkdir()
    (cluster.mounts[0] / FULL_PROJECT / QUOTA_FILE).write_bytes(b"q" * QUOTA_BYTES)
    run_mendfs("project", "set", "--config", cluster.config, f"/{FULL_PROJECT}", "--max-files=1",
               f"--max-bytes={QUOTA_BYTES}")
    run_mendfs("project", "set", "--config", cluster.config, f"/{TREE_NAME}", "--trash-seconds=86400",
               "--trash-replaced", "--max-bytes=1TB")


def check_usage(cluster: Cluster, verdict: Verdict) -> None:
    """Requires that no client runs. Holes count no bytes, so files with cells give only an upper bound."""
    time.sleep(USAGE_LAG_SECONDS)
    for name in (TREE_NAME, FULL_PROJECT):
        usage = json.loads(run_mendfs("project", "usage", "--config", cluster.config, f"/{name}",
                                      "--json").stdout)
        attributes = {path: path.lstat() for path in (cluster.mounts[0] / name).rglob("*")}
        files = {value.st_ino: (path, value.st_size) for path, value in attributes.items()
                 if stat.S_ISREG(value.st_mode)}
        directory_count = sum(stat.S_ISDIR(value.st_mode) for value in attributes.values())
        total_bytes = sum(size for _, size in files.values())
        sparse_bytes = sum(size for path, size in files.values() if path.suffix == ".cells")
        verdict.require((usage["file_count"], usage["directory_count"]) == (len(files), directory_count)
                        and abs(usage["used_bytes"] - total_bytes) <= sparse_bytes, "project_usage",
                        f"{name} has {len(files)} files, {directory_count} directories and {total_bytes} "
                        f"bytes, {sparse_bytes} of them in sparse files, but its usage is {usage}")


def list_trash(cluster: Cluster) -> list[tuple[str, bool]]:
    """Returns each item's path relative to the tree, and whether a rename replaced it."""
    result = run_mendfs("trash", "list", "--config", cluster.config, f"/{TREE_NAME}", "--json")
    return [(str(Path(item["path"]).relative_to(f"/{TREE_NAME}")), item["was_replaced"])
            for item in json.loads(result.stdout)["items"]]


def check_trash(calls: list[Call], items: list[tuple[str, bool]], verdict: Verdict) -> None:
    """Each acknowledged removal has one item, and no item lacks a removal that may have applied."""
    item_counts = Counter(items)
    removals = group_by(
        (call for call in calls if call.may_have_applied() and (
            call.operation in ("unlink", "rmdir")
            or call.arguments.get("destination", "").endswith((".exr", "/frame.shared")))),
        lambda call: (call.arguments.get("destination", call.path), call.operation == "rename"))
    for key in removals.keys() | item_counts.keys():
        path, was_replaced = key
        path_calls = removals.get(key, [])
        # The first rename to a name replaces nothing.
        minimum = sum(not call.error for call in path_calls) - was_replaced
        maximum = len(path_calls) - was_replaced
        verdict.require(minimum <= item_counts[key] <= maximum, "trash",
                        f"the trash has {item_counts[key]} items for {path} (was_replaced={was_replaced}), "
                        f"expected {minimum} to {maximum}", *path_calls[:3])
