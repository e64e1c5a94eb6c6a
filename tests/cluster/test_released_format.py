"""Every release opens, whole, what any earlier release has stored, and can change it."""

import os
import secrets
import shutil
import time
from pathlib import Path

import pytest

from interrupted_changes import check_interrupted_changes
from local_cluster import Cluster, run_command, run_mendfs, wait_until
from operator_support import get_status
from released_format import (ADDED_SERVER_INDEXES, FRAME_COUNT, PIECE_STRIDE, REPLACED_SERVER_INDEX,
                             SPARE_INDEX, check_missed_files, check_project, check_tree, make_content,
                             write_owed_changes, write_tree)

FIXTURE_DIRECTORY = Path(__file__).parent / "fixtures"
SET_COUNTS = {"format-1": 1, "format-2": 1, "format-2-interrupted": 3, "format-3-interrupted": 3,
              "format-3-spare-interrupted": 3, "release-0.2.2-spare-interrupted": 3,
              "release-0.3.0-grown-spare-interrupted": 3}
SLOT_COUNT = 16384


def start_grown_servers(cluster, member_count):
    """An adopted member of a grown cluster serves no slot until it has asked all other sets."""
    def count_serving_members():
        return sum("the gates of this set agree" in text for text in cluster.read_logs().values())

    try:
        run_mendfs("cluster", "up", cluster.directory, "--mounts", 0)
        wait_until(lambda: count_serving_members() == member_count, "each member has checked its gates")
    except BaseException:
        cluster.stop()
        raise


def change_stored_files(root):
    stored_time = (root / "shot").stat().st_mtime_ns
    assert stored_time >= (root / "shot" / "1.exr").stat().st_mtime_ns
    (root / "shot" / "new").touch()
    assert (root / "shot").stat().st_mtime_ns != stored_time
    assert (root / "shot").stat().st_mtime == pytest.approx(time.time(), abs=30)
    for index in range(3, FRAME_COUNT, 10):
        with open(root / "shot" / f"{index}.exr", "ab") as file:
            file.write(b"appended")
        os.rename(root / "shot" / f"{index}.exr", root / "shot" / f"{index + 1}.exr")
        assert (root / "shot" / f"{index + 1}.exr").read_bytes() == (
            make_content(f"frame {index}", 100 + index) + b"appended")
    with open(root / "sparse", "r+b", buffering=0) as file:
        for index in range(40):
            os.pwrite(file.fileno(), b"new", index * PIECE_STRIDE + 1)
        assert os.pread(file.fileno(), 8, 39 * PIECE_STRIDE) == b"pnewe 39"
    for path in root.iterdir():
        if path.is_dir():
            shutil.rmtree(path)
        else:
            path.unlink()
    assert os.listdir(root) == []


@pytest.mark.parametrize("fixture_name", [
    pytest.param(name, marks=() if "grown" in name else pytest.mark.quick) for name in SET_COUNTS])
def test_released_format_opens(work_directory, fixture_name):
    run_command("tar", "--extract", "--file", FIXTURE_DIRECTORY / f"{fixture_name}.tar.xz",
                "--directory", work_directory)
    for key_name in ("client.key", "admin.key"):
        (work_directory / key_name).touch(0o600)
        (work_directory / key_name).write_text(secrets.token_hex(32))
    cluster = Cluster(work_directory, SET_COUNTS[fixture_name])
    root = cluster.mounts[0]
    has_spare = "spare" in fixture_name
    has_grown = "grown" in fixture_name
    set_count = cluster.set_count + has_grown
    for server_index in range(3 * set_count + has_spare):
        run_mendfs("server", "adopt", "--config", cluster.config, "--index", server_index,
                   "--set-count", set_count)
    if has_grown:
        start_grown_servers(cluster, 3 * set_count)
    with cluster:
        check_tree(root)
        if fixture_name.endswith("interrupted"):
            check_interrupted_changes(root / "interrupted")
        # An adopted set deletes no file until `repair`, which must find nothing.
        wait_until(lambda: sum("mendfs repair" in note for note in get_status(cluster)["notes"])
                   == set_count, "each set awaits `repair`")
        assert run_mendfs("repair", "--config", cluster.config).stdout == "Repaired 0 problems.\n"
        cluster.check_consistency()
        with cluster.kill_temporarily(0):
            check_tree(root)
        if has_spare:
            assert get_status(cluster)["servers"][REPLACED_SERVER_INDEX]["index"] == SPARE_INDEX
            cluster.wait_for_heal()
            # Each quorum then needs the member that had missed the files, and one needs the spare.
            with cluster.kill_temporarily(0, 3, 6, *ADDED_SERVER_INDEXES[:has_grown]):
                check_missed_files(root / "missed")
        if has_grown:
            cluster.wait_for_heal()
            slot_counts = [row["slot_count"] for row in cluster.get_rebalance_status()["sets"]]
            assert slot_counts == [SLOT_COUNT // set_count] * set_count
            check_project(cluster)
        change_stored_files(root)
        write_tree(root)
        write_owed_changes(root)
    with cluster:
        check_tree(root)
        cluster.check_consistency()
        assert not any("rebuil" in text for text in cluster.read_logs().values())
    # Earlier releases refuse a later version before they read the log.
    assert {path.read_bytes()[8] for path in work_directory.glob("servers/*/mendfs-store/superblock")} == {3}
