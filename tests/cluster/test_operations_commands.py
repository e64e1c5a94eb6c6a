"""status, heal status, locate, and the commands that work on files without a mount."""

import os
import pty
import random
import re
import subprocess
import time

import pytest

from frames import generate_content, publish_frames
from local_cluster import MENDFS_BINARY, parse_report, run_command, wait_until
from operator_support import expect_failure, get_status, run_on_cluster

pytestmark = pytest.mark.sanitized

HOSTILE_NAMES = [b"\x1b]0;title\x07\x1b[2J", b"two\nlines", b"invalid\xff\xc3", b"csi\xc2\x9b31m",
                 "reversed\u202egpj.exe".encode(), b"$(reboot) `id`", b"--help", b"{} %s", b"x" * 255]


def read_terminal_until(command, expected_text, standard_input=subprocess.DEVNULL):
    """Starts the command with a terminal as its standard error, and returns it with what it has drawn."""
    controller, terminal = pty.openpty()
    process = subprocess.Popen([MENDFS_BINARY, *command], stdin=standard_input, stderr=terminal)
    os.close(terminal)
    if process.stdin:
        process.stdin.write(bytes(3 << 20))
        process.stdin.flush()
    output = b""
    while expected_text not in output:
        output += os.read(controller, 4096)
    return process, controller


def test_status_reports_health_and_backlog(start_cluster):
    cluster = start_cluster(1, 1)
    assert run_on_cluster(cluster, "status").stdout.startswith("Health:    healthy\n")
    cluster.control_server("kill", 1)
    names = publish_frames(cluster.mounts[0], "frame", 50)
    byte_count = sum(len(generate_content(name)) for name in names)
    result = run_on_cluster(cluster, "status", check=False)
    assert result.returncode == 3 and "server 1 is unreachable" in result.stdout
    backlog = cluster.get_heal_status()["servers"][1]
    assert backlog["pending_records"] >= 2 * len(names) and backlog["pending_bytes"] == byte_count
    assert {peer["index"]: peer["bytes"] for peer in backlog["pending_by_peer"]} == {0: byte_count,
                                                                                     2: byte_count}
    peer_column = rf"2: \d+ \({byte_count / 1e6:.1f} MB\), 0: \d+ \({byte_count / 1e6:.1f} MB\)"
    assert re.search(peer_column, run_on_cluster(cluster, "heal", "status").stdout)
    wait_until(lambda: cluster.get_heal_status()["single_copy_bytes"] == 0, "two copies of everything")

    cluster.control_server("kill", 2)
    result = run_on_cluster(cluster, "status", "--json", check=False)
    report = parse_report(result)
    assert (result.returncode, report["health"]) == (4, "unavailable")
    assert report["sets"][0]["single_copy_bytes"] == byte_count
    process, terminal = read_terminal_until(["heal", "wait", "--config", cluster.config], b"0% 1/3 vote")
    cluster.control_server("start", 1, 2)
    assert process.wait() == 0
    os.close(terminal)
    wait_until(lambda: get_status(cluster)["health"] == "healthy", "healthy status")


def test_backlog_of_a_peer_does_not_exceed_its_data(start_cluster):
    """The missed log holds a version of the file for each append."""
    cluster = start_cluster(1, 1)
    cluster.control_server("kill", 1)
    byte_count = 1 << 20
    with open(cluster.mounts[0] / "frame", "wb", buffering=0) as output:
        for _ in range(4):
            output.write(os.urandom(byte_count // 4))
            time.sleep(1)
    backlog = cluster.get_heal_status()["servers"][1]
    assert [peer["bytes"] for peer in backlog["pending_by_peer"]] == [byte_count, byte_count]


def test_heal_wait_draws_the_progress_of_a_copy(start_cluster):
    """The returning server has space for a part of its backlog, which holds the bar between its ends."""
    cluster = start_cluster(1, 1)
    cluster.control_server("kill", 2)
    for index in range(128):
        (cluster.mounts[0] / f"frame{index}").write_bytes(os.urandom(1 << 20))
    cluster.set_store_option("capacity_bytes", (256 + 64) << 20)
    process, terminal = read_terminal_until(["heal", "wait", "--config", cluster.config], b"0% 2/3 vote")
    cluster.control_server("start", 2)
    output = b""
    while not re.search(rb"\[#{4,16} +\] +[2-8]\d% 3/3 vote, \d+ repairs", output):
        output += os.read(terminal, 4096)
    for path in list(cluster.mounts[0].iterdir()):
        path.unlink()
    assert process.wait() == 0
    os.close(terminal)


def test_locate_shows_entry_and_data(start_cluster):
    def locate(path):
        return parse_report(run_on_cluster(cluster, "locate", path, "--json"))

    cluster = start_cluster(2, 1)
    (cluster.mounts[0] / "0").write_bytes(bytes(3 << 20))
    data_set = locate("/0")["data"]["set"]
    number = 0
    while locate(f"/{number}")["entry"]["set"] == data_set:
        run_on_cluster(cluster, "mv", f"/{number}", f"/{number + 1}")
        number += 1
    cluster.wait_for_heal()
    cluster.control_server("kill", 3 * data_set)
    report = locate(f"/{number}")
    assert report["file_id"] == (cluster.mounts[0] / str(number)).stat().st_ino
    assert report["data"]["set"] == data_set and report["data"]["checked_blob_count"] >= 3
    assert [(replica["state"], replica["missing_blob_count"]) for replica in report["data"]["replicas"]] == [
        ("unreachable", None), ("current", 0), ("current", 0)]
    assert "Entry: set" in expect_failure(cluster, "No such file", "locate", "/absent")


@pytest.mark.parametrize("size", [0, 1, 1 << 20, (37 << 20) + 5])
def test_put_and_get_one_file(start_cluster, work_directory, size):
    cluster = start_cluster(1, 1)
    content = random.Random(size).randbytes(size)
    (work_directory / "source").write_bytes(content)
    run_on_cluster(cluster, "put", work_directory / "source", "/")
    assert (cluster.mounts[0] / "source").read_bytes() == content
    run_on_cluster(cluster, "get", "/source", work_directory / "copy")
    assert (work_directory / "copy").read_bytes() == content
    config = ["--config", cluster.config]
    subprocess.run([MENDFS_BINARY, "put", "-", "/piped", *config], input=content, check=True)
    assert subprocess.check_output([MENDFS_BINARY, "get", "/piped", "-", *config]) == content


def test_put_shows_progress_and_publishes_at_the_end(start_cluster):
    cluster = start_cluster(1, 0)
    process, terminal = read_terminal_until(["put", "-", "/slow", "--config", cluster.config], b"3.1 MB",
                                            subprocess.PIPE)
    assert run_on_cluster(cluster, "ls").stdout == ""
    process.stdin.close()
    assert process.wait() == 0
    os.close(terminal)
    assert f" {3 << 20} " in run_on_cluster(cluster, "ls", "-l", "/slow").stdout


def test_tree_with_hostile_names(start_cluster, work_directory):
    cluster = start_cluster(2, 0)
    tree = work_directory / "tree"
    (tree / "many/empty").mkdir(parents=True)
    for name in HOSTILE_NAMES:
        (tree / os.fsdecode(name)).write_bytes(name)
    for index in range(2500):
        (tree / f"many/{index}").write_text(str(index))
    (tree / "link").symlink_to("\x1b[31m")
    (tree / "bild-åäö.exr").write_bytes(generate_content("frame") * 200)
    for _ in range(2):
        run_on_cluster(cluster, "put", "-r", tree, "/")

    for options in [[], ["-l"]]:
        lines = run_on_cluster(cluster, "ls", "/tree", *options).stdout.splitlines()
        assert len(lines) == len(os.listdir(tree)) and all(line.isprintable() for line in lines)
        assert any(line.endswith("bild-åäö.exr") for line in lines)
    raw_names = subprocess.check_output([MENDFS_BINARY, "ls", "--null", "/tree", "--config", cluster.config])
    assert raw_names.split(b"\0")[:-1] == sorted(os.listdir(os.fsencode(tree)))
    for command in [["ls"], ["get"], ["rm"], ["locate"], ["mv", "/tree"], ["put", cluster.config]]:
        result = run_on_cluster(cluster, *command, "/\x1b[2J/\x07", check=False)
        assert result.returncode == 1 and result.stderr[:-1].isprintable(), result

    run_on_cluster(cluster, "mv", "/tree", "/moved")
    run_on_cluster(cluster, "get", "-r", "/moved", work_directory / "copy")
    run_command("diff", "-r", "--no-dereference", tree, work_directory / "copy")
    run_on_cluster(cluster, "rm", "-r", "/moved")
    assert run_on_cluster(cluster, "ls").stdout == ""


def test_errors_name_the_cause(start_cluster, work_directory):
    cluster = start_cluster(1, 1)
    (cluster.mounts[0] / "directory").mkdir()
    for name in ["first", "second", "directory/file"]:
        (cluster.mounts[0] / name).write_text(name)
    expect_failure(cluster, "/absent (No such file", "put", "/absent", "/file")
    expect_failure(cluster, "the destination exists", "put", "-n", cluster.config, "/first")
    expect_failure(cluster, "Not a directory", "put", cluster.config, "/first/")
    expect_failure(cluster, "--recursive", "put", work_directory, "/")
    expect_failure(cluster, "--recursive", "get", "/directory", work_directory)
    expect_failure(cluster, "No space left", "get", "/first", "/dev/full")
    expect_failure(cluster, "File exists", "mv", "-n", "/first", "/second")
    expect_failure(cluster, "--recursive", "rm", "/directory")
    expect_failure(cluster, "cannot be removed", "rm", "-r", "/")
    expect_failure(cluster, "File name too long", "locate", "/" + "x" * 256)
    assert (cluster.mounts[0] / "first").read_text() == "first"

    (work_directory / "directory").mkdir()
    (work_directory / "directory/file").symlink_to(work_directory / "outside")
    expect_failure(cluster, "symbolic links", "get", "-r", "/directory", work_directory)
    assert not (work_directory / "outside").exists()
