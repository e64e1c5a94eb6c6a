"""The content of the data directories in fixtures/, and the program that writes a new one.

After a change of the disk or replica format, add a fixture and keep the old ones:

    python3 tests/cluster/released_format.py tests/cluster/fixtures/format-N-spare-interrupted.tar.xz
"""

import os
import stat
import sys
import tempfile
import time
from pathlib import Path

from interrupted_changes import start_interrupted_changes
from local_cluster import Cluster, kill_processes, run_command, run_mendfs

FRAME_COUNT = 300
PIECE_COUNT = 100
PIECE_STRIDE = 1 << 30
REPLACED_SERVER_INDEX = 4
SPARE_INDEX = 9
MISSED_FILE_COUNT = 40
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
    assert sorted(name for name in os.listdir(root) if name not in ("interrupted", "missed")) == [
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


def write_fixture(archive: Path) -> None:
    """Leaves rows in the index and in the log, a spare as a member, missed logs, and an unclean shutdown."""
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(Path(directory) / "cluster", set_count=3, mount_count=2)
        run_mendfs("cluster", "up", cluster.directory, "--sets", 3, "--spares", 1, "--mounts", 0)
        cluster.stop()
        cluster.set_store_option("memory_bytes", 1 << 20)
        with cluster:
            write_tree(cluster.mounts[0])
            run_mendfs("server", "replace", "--config", cluster.config, "--index", REPLACED_SERVER_INDEX)
            cluster.wait_for_heal()
            process_ids = cluster.list_process_ids() + [cluster.get_process_id("server", SPARE_INDEX)]
            kill_processes([process_ids.pop(index) for index in (8, 5, 2)])
            write_owed_changes(cluster.mounts[0])
            write_missed_files(cluster.mounts[0] / "missed")
            time.sleep(5)  # The digests move these records to the missed logs.
            with start_interrupted_changes([mount / "interrupted" for mount in cluster.mounts]):
                kill_processes(process_ids)
        run_command("tar", "--create", "--xz", "--sparse", "--exclude=LOG*", "--file", archive.resolve(),
                    "--directory", cluster.directory, "cluster.toml", "servers")


if __name__ == "__main__":
    write_fixture(Path(sys.argv[1]))
