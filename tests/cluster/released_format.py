"""The content of the data directories in fixtures/, and the program that writes a new one.

After a change of the disk or replica format, add a fixture and keep the old ones:

    cd tests/cluster && python3 released_format.py fixtures/release-X.Y.Z-grown-spare-interrupted.tar.xz
"""

import os
import shutil
import stat
import sys
import tempfile
import time
from pathlib import Path

from acl_support import DEFAULT_ACL, get_acl, set_acl
from interrupted_changes import start_interrupted_changes
from local_cluster import Cluster, kill_processes, parse_report, run_command, run_mendfs, wait_until

FRAME_COUNT = 300
PIECE_COUNT = 100
PIECE_STRIDE = 1 << 30
REPLACED_SERVER_INDEX = 4
SPARE_INDEX = 9
MISSED_FILE_COUNT = 40
ADDED_SERVER_INDEXES = (10, 11, 12)
GROWN_PIECE_COUNT = 300
PROJECT_FILE_COUNT = 20
PROJECT_MAX_BYTES = 10**12
PROJECT_ACL = "u::rw-,u:1234:rw-,g::r--,m::rw-,o::---"
TRASH_SECONDS = 300_000_000
MODIFICATION_TIME_NS = 1_700_000_000_123_456_789


def make_content(label: str, size: int) -> bytes:
    return (f"{label};".encode() * size)[:size]


def write_tree(root: Path) -> None:
    (root / "shot" / "empty").mkdir(parents=True)
    for index in range(FRAME_COUNT):
        (root / "shot" / f"{index}.tmp").write_bytes(make_content(f"frame {index}", 100 + index))
        (root / "shot" / f"{index}.tmp").rename(root / "shot" / f"{index}.exr")
    with open(root / "sparse", "wb", buffering=0) as file:
        for index in range(PIECE_COUNT):
            os.pwrite(file.fileno(), make_content(f"piece {index}", 64), index * PIECE_STRIDE)
    os.link(root / "shot" / "0.exr", root / "hard link")
    os.symlink("shot/1.exr", root / "symbolic link")
    os.mkfifo(root / "fifo")
    os.setxattr(root / "sparse", "user.color", b"ACEScg")
    os.chown(root / "sparse", 1234, 5678)
    os.chmod(root / "sparse", 0o640)
    os.utime(root / "sparse", ns=(MODIFICATION_TIME_NS, MODIFICATION_TIME_NS))


def write_owed_changes(root: Path) -> None:
    (root / "large").write_bytes(make_content("large", 1_500_000))
    (root / "shot" / "2.exr").unlink()
    (root / "shot" / "empty").rename(root / "moved")


def check_tree(root: Path) -> None:
    assert sorted(name for name in os.listdir(root) if name not in ("interrupted", "missed", "show")) == [
        "fifo", "hard link", "large", "moved", "shot", "sparse", "symbolic link"]
    assert {path.name: path.read_bytes() for path in (root / "shot").iterdir()} == {
        f"{index}.exr": make_content(f"frame {index}", 100 + index)
        for index in range(FRAME_COUNT) if index != 2}
    with open(root / "sparse", "rb", buffering=0) as file:
        for index in range(PIECE_COUNT - 1):
            expected = make_content(f"piece {index}", 64) + bytes(64)
            assert os.pread(file.fileno(), 128, index * PIECE_STRIDE) == expected
    status = (root / "sparse").stat()
    assert (status.st_mode, status.st_uid, status.st_gid) == (stat.S_IFREG | 0o640, 1234, 5678)
    assert status.st_mtime_ns == MODIFICATION_TIME_NS
    assert os.getxattr(root / "sparse", "user.color") == b"ACEScg"
    assert (root / "hard link").samefile(root / "shot" / "0.exr")
    assert os.readlink(root / "symbolic link") == "shot/1.exr"
    assert (root / "fifo").is_fifo()
    assert (root / "large").read_bytes() == make_content("large", 1_500_000)
    assert os.listdir(root / "moved") == []


def write_missed_files(directory: Path) -> None:
    for index in range(MISSED_FILE_COUNT):
        (directory / str(index)).mkdir(parents=True)
        (directory / str(index) / "frame").write_bytes(make_content(f"missed {index}", 200))


def check_missed_files(directory: Path) -> None:
    assert directory.stat().st_nlink == 1
    assert {path.name: (path / "frame").read_bytes() for path in directory.iterdir()} == {
        str(index): make_content(f"missed {index}", 200) for index in range(MISSED_FILE_COUNT)}


def list_pieces(label: str) -> list[bytes]:
    return [make_content(f"{label} {index}", 8192) for index in range(GROWN_PIECE_COUNT)]


def write_in_pieces(path: Path) -> None:
    """Each write extends the file's last blob, up to 1 MiB."""
    with open(path, "wb", buffering=0) as file:
        for piece in list_pieces(path.name):
            file.write(piece)


def write_project(cluster: Cluster) -> None:
    """Leaves /show with a quota, ACLs, a file of grown blobs, and a tree and a replaced file in its trash."""
    project = cluster.mounts[0] / "show"
    (project / "removed").mkdir(parents=True)
    for index in range(PROJECT_FILE_COUNT):
        (project / "removed" / str(index)).write_bytes(make_content(f"removed {index}", 1000))
    run_mendfs("project", "set", "--config", cluster.config, "/show", "--max-bytes", PROJECT_MAX_BYTES,
               "--trash-seconds", TRASH_SECONDS, "--trash-replaced")
    set_acl(project, PROJECT_ACL, DEFAULT_ACL)
    (project / "pieces").write_text("replaced")
    write_in_pieces(project / "temporary")
    (project / "temporary").rename(project / "pieces")
    shutil.rmtree(project / "removed")


def check_project(cluster: Cluster) -> None:
    """Restores the content of the trash."""
    project = cluster.mounts[0] / "show"
    expected_files = {"pieces": b"".join(list_pieces("temporary")), "late": b"".join(list_pieces("late"))}
    assert {path.name: path.read_bytes() for path in project.iterdir()} == expected_files
    assert get_acl(project, DEFAULT_ACL) == get_acl(project / "pieces") == PROJECT_ACL
    expected_usage = {
        "used_bytes": sum(map(len, expected_files.values())), "file_count": len(expected_files),
        "trash_file_count": PROJECT_FILE_COUNT + 1, "max_bytes": PROJECT_MAX_BYTES,
        "trash_seconds": TRASH_SECONDS, "trash_replaced": True}

    def has_expected_usage() -> bool:
        result = run_mendfs("project", "usage", "--config", cluster.config, "/show", "--json", check=False)
        return result.returncode == 0 and expected_usage.items() <= parse_report(result).items()

    wait_until(has_expected_usage, f"the usage {expected_usage}")
    run_mendfs("trash", "restore", "--config", cluster.config, "/show/removed")
    assert {path.name: path.read_bytes() for path in (project / "removed").iterdir()} == {
        str(index): make_content(f"removed {index}", 1000) for index in range(PROJECT_FILE_COUNT)}
    run_mendfs("trash", "restore", "--config", cluster.config, "/show/pieces", "--to", "/show/replaced")
    assert (project / "replaced").read_text() == "replaced"


def write_fixture(archive: Path) -> None:
    """Leaves rows in the index and the log, a spare member, moved slots, missed logs and an unclean stop."""
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(Path(directory) / "cluster", set_count=3, mount_count=2)
        run_mendfs("cluster", "up", cluster.directory, "--sets", 3, "--spares", 1, "--mounts", 0)
        cluster.stop()
        cluster.set_store_option("memory_bytes", 1 << 20)
        with cluster:
            write_tree(cluster.mounts[0])
            write_project(cluster)
            run_mendfs("server", "replace", "--config", cluster.config, "--index", REPLACED_SERVER_INDEX)
            cluster.wait_for_heal()
            process_ids = cluster.list_process_ids() + [cluster.get_process_id("server", SPARE_INDEX)]
            cluster.add_set()
            cluster.wait_for_rebalance()
            process_ids += [cluster.get_process_id("server", index) for index in ADDED_SERVER_INDEXES]
            kill_processes([process_ids.pop(index) for index in (-1, 8, 5, 2)])
            write_in_pieces(cluster.mounts[0] / "show" / "late")
            write_owed_changes(cluster.mounts[0])
            write_missed_files(cluster.mounts[0] / "missed")
            time.sleep(5)  # The digests move these records to the missed logs.
            with start_interrupted_changes([mount / "interrupted" for mount in cluster.mounts]):
                kill_processes(process_ids)
        run_command("tar", "--create", "--xz", "--sparse", "--exclude=LOG*", "--file", archive.resolve(),
                    "--directory", cluster.directory, "cluster.toml", "servers")


if __name__ == "__main__":
    write_fixture(Path(sys.argv[1]))
