"""`get` and `put` with sources and destinations that change, belong to other users, or are slow."""

import ctypes
import os
import random
import re
import stat
import subprocess
import time

import pytest

from local_cluster import MENDFS_BINARY, kill_processes, parse_report, run_command, run_until_exit, wait_until
from operator_support import expect_failure, run_on_cluster, wait_for_io
from posix_support import MIB, switch_user

pytestmark = pytest.mark.sanitized

USER_ID = 61001
AT_FDCWD, RENAME_EXCHANGE = -100, 2
PROGRESS_LINE = re.compile(rb"^\[[# ]{20}\] +\d+% [\d.]+ \w+, [\d.]+ \w+/s\n", re.MULTILINE)


def exchange_paths(first, second):
    assert ctypes.CDLL(None).renameat2(AT_FDCWD, bytes(first), AT_FDCWD, bytes(second), RENAME_EXCHANGE) == 0


def start_command(cluster, *arguments, **options):
    return subprocess.Popen([MENDFS_BINARY, *arguments, "--config", cluster.config], stderr=subprocess.PIPE,
                            **options)


def get_mode(path):
    return stat.S_IMODE(path.lstat().st_mode)


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(1, 1)


def test_get_refuses_its_own_source(cluster):
    mount = cluster.mounts[0]
    (mount / "shot").mkdir()
    content = os.urandom(100_000)
    paths = [mount / "frame", *(mount / f"shot/{index}" for index in range(100))]
    for path in paths:
        path.write_bytes(content)
    expect_failure(cluster, "the same file", "get", "/frame", mount)
    expect_failure(cluster, "the same file", "get", "-r", "/shot", mount)
    assert all(path.read_bytes() == content for path in paths)
    run_on_cluster(cluster, "get", "/frame", mount / "copy")
    assert (mount / "copy").read_bytes() == content
    assert sorted(os.listdir(mount)) == ["copy", "frame", "shot"]


def test_get_stays_in_a_directory_that_is_replaced_by_a_link(cluster, work_directory):
    source = cluster.mounts[0] / "frames"
    private, copy = work_directory / "private", work_directory / "frames"
    for directory in (source, private, copy):
        directory.mkdir()
    for index in range(300):
        (source / str(index)).write_text("source")
        (private / str(index)).write_text("private")
    (work_directory / "link").symlink_to(private)
    with start_command(cluster, "get", "-r", "/frames", work_directory) as process:
        wait_until(lambda: os.listdir(copy), "the first file", interval_seconds=0)
        exchange_paths(work_directory / "link", copy)
        assert process.wait() == 0
    assert [path.read_text() for path in private.iterdir()] == 300 * ["private"]
    assert [path.read_text() for path in (work_directory / "link").iterdir()] == 300 * ["source"]
    expect_failure(cluster, "Not a directory", "get", "-r", "/frames", work_directory)


@pytest.mark.timeout(1200)  # Each of its 51 commands has its own timeout.
@pytest.mark.parametrize("kind", ["file", "directory"])
def test_put_follows_no_link_that_replaces_an_entry(cluster, work_directory, kind):
    source, private = work_directory / "source", work_directory / "private"
    source.mkdir()
    private.mkdir(0o700)
    (private / "frame").write_text("private")
    for index in range(20):
        path = source / f"entry{index}"
        if kind == "directory":
            path.mkdir()
            path /= "frame"
        path.write_text("public")
        (source / f"link{index}").symlink_to(private if kind == "directory" else private / "frame")

    def exchange_entries(stop_event):
        while not stop_event.is_set():
            for index in range(20):
                exchange_paths(source / f"entry{index}", source / f"link{index}")

    with run_until_exit([exchange_entries]):
        for attempt in range(50):
            run_on_cluster(cluster, "put", "-r", source, f"/copy{attempt}", check=False)
    run_on_cluster(cluster, "put", "-r", source, "/undisturbed")
    copies = [path for directory, _, names in os.walk(cluster.mounts[0]) for name in names
              if not (path := cluster.mounts[0] / directory / name).is_symlink()]
    assert {path.read_text() for path in copies} == {"public"}


@pytest.mark.parametrize("change", ["truncate", "overwrite", "append"])
def test_put_of_a_changing_source_publishes_nothing(cluster, work_directory, change):
    (cluster.mounts[0] / "frame").write_text("old")
    with (work_directory / "source").open("wb", buffering=0) as source:
        source.truncate(1 << 40)
        with start_command(cluster, "put", source.name, "/frame") as process:
            try:
                wait_for_io(process, "rchar", 8 * MIB)
                if change == "truncate":
                    source.truncate(0)
                else:
                    os.pwrite(source.fileno(), b"new", 0 if change == "overwrite" else 1 << 40)
                assert process.wait(20) == 1 and b"modified during the copy" in process.stderr.read()
            finally:
                process.kill()
    assert (cluster.mounts[0] / "frame").read_text() == "old"


@pytest.mark.parametrize("interruption", ["truncate", "kill"])
def test_interrupted_get_keeps_the_destination(cluster, work_directory, interruption):
    source, destination = cluster.mounts[0] / "frame", work_directory / "output/frame"
    destination.parent.mkdir()
    destination.write_text("old")
    source.touch()
    os.truncate(source, 64 << 30)
    with start_command(cluster, "get", "/frame", destination) as process:
        try:
            wait_for_io(process, "wchar", 2 * MIB)
            if interruption == "truncate":
                os.truncate(source, 0)
                assert process.wait(20) == 1 and b"modified during the copy" in process.stderr.read()
        finally:
            process.kill()
    assert os.listdir(destination.parent) == ["frame"] and destination.read_text() == "old"


def test_get_reports_a_source_that_was_overwritten(cluster):
    (cluster.mounts[0] / "frame").write_bytes(bytes(4 * MIB))
    with start_command(cluster, "get", "/frame", "-", stdout=subprocess.PIPE) as process:
        process.stdout.read(1)
        with (cluster.mounts[0] / "frame").open("r+b") as file:
            file.write(b"new")
        assert b"modified during the copy" in process.communicate()[1] and process.returncode == 1


def test_get_keeps_a_replaced_file_while_the_consumer_pauses(cluster):
    content = random.Random(1).randbytes(64 * MIB)
    (cluster.mounts[0] / "frame").write_bytes(content)
    with start_command(cluster, "get", "/frame", "-", stdout=subprocess.PIPE, bufsize=0) as process:
        first_byte = process.stdout.read(1)
        run_on_cluster(cluster, "put", "-", "/frame")
        time.sleep(25)
        rest, message = process.communicate()
    assert (process.returncode, PROGRESS_LINE.sub(b"", message)) == (0, b"") and first_byte + rest == content


def test_get_writes_to_streams_and_through_a_named_link(cluster, work_directory):
    (cluster.mounts[0] / "frame").write_text("new")
    fifo, target, link = (work_directory / name for name in ("fifo", "target", "link"))
    os.mkfifo(fifo)
    with start_command(cluster, "get", "/frame", fifo):
        assert fifo.read_text() == "new"
    run_on_cluster(cluster, "get", "/frame", "/dev/null")
    assert run_on_cluster(cluster, "get", "/frame", "/dev/stdout").stdout == "new"
    with target.open("w+") as file:
        with start_command(cluster, "get", "/frame", "/dev/stdout", stdout=file) as process:
            assert process.wait() == 0 and file.read() == "new"

    target.write_text("old content")
    target.chmod(0o640)
    os.chown(target, USER_ID, USER_ID)
    link.symlink_to("target")
    run_on_cluster(cluster, "get", "/frame", link)
    assert link.is_symlink() and target.read_text() == "new"
    assert (get_mode(target), target.stat().st_uid, target.stat().st_gid) == (0o640, USER_ID, USER_ID)
    expect_failure(cluster, "No such file", "get", "/frame", f"{work_directory}/absent/")


def test_get_does_not_append_to_a_file_behind_a_directory_link_in_proc(cluster, work_directory):
    (cluster.mounts[0] / "frame").write_text("new")
    target, link = work_directory / "target", work_directory / "link"
    target.write_text("old")
    link.symlink_to(f"/proc/{os.getpid()}/root{target}")
    expect_failure(cluster, "pass its target", "get", "/frame", link)
    assert target.read_text() == "old"
    run_on_cluster(cluster, "get", "/frame", link.readlink())
    assert target.read_text() == "new"


def test_get_keeps_the_permissions_of_a_new_group(cluster, work_directory):
    (cluster.mounts[0] / "frame").write_text("new")
    target = work_directory / "target"
    for mode, expected_mode in ((0o666, 0o666), (0o664, 0o644), (0o640, 0o600)):
        target.write_text("old")
        os.chown(target, 0, USER_ID)
        target.chmod(mode)
        run_command("setpriv", "--bounding-set=-chown", "--inh-caps=-chown", MENDFS_BINARY, "get", "/frame",
                    target, "--config", cluster.config)
        assert (get_mode(target), target.stat().st_gid) == (expected_mode, os.getegid())


def test_copies_keep_the_sticky_bit_and_streams_get_the_umask(cluster, work_directory):
    (work_directory / "shared").mkdir()
    (work_directory / "shared").chmod(0o1777)
    run_on_cluster(cluster, "put", "-r", work_directory / "shared", "/")
    with start_command(cluster, "get", "-r", "/shared", work_directory / "copy", umask=0) as process:
        assert process.wait() == 0
    assert get_mode(cluster.mounts[0] / "shared") == get_mode(work_directory / "copy") == 0o1777
    for source in ("-", "/dev/null"):
        with start_command(cluster, "put", source, "/secret", stdin=subprocess.DEVNULL,
                           umask=0o077) as process:
            assert process.wait() == 0
        assert get_mode(cluster.mounts[0] / "secret") == 0o600


def test_put_replaces_a_name_by_a_link_atomically(cluster, work_directory):
    (work_directory / "tree").mkdir()
    (work_directory / "tree/latest").symlink_to("frame")
    run_on_cluster(cluster, "put", "-r", work_directory / "tree", "/")

    def check_existence(stop_event):
        while not stop_event.is_set():
            (cluster.mounts[0] / "tree/latest").lstat()

    with run_until_exit([check_existence]):
        for _ in range(20):
            run_on_cluster(cluster, "put", "-r", work_directory / "tree", "/")
    assert os.listdir(cluster.mounts[0] / "tree") == ["latest"]


def test_links_of_other_users_in_sticky_directories_are_not_followed(cluster):
    mount = cluster.mounts[0]
    (mount / "private").mkdir(0o700)
    (mount / "private/frame").write_text("private")
    (mount / "own").symlink_to("private/frame")
    with switch_user(USER_ID):
        (mount / "file").symlink_to("private/frame")
        (mount / "directory").symlink_to("private")
        (mount / "home").mkdir()
        (mount / "home").chmod(0o1777)
        (mount / "home/file").symlink_to("../private/frame")
    for arguments in (["get", "/file", "-"], ["put", "/dev/null", "/directory"],
                      ["mv", "/own", "/directory"]):
        assert expect_failure(cluster, f"symbolic link of user {USER_ID}", *arguments) == ""
    for path in ("/own", "/home/file"):
        assert run_on_cluster(cluster, "get", path, "-").stdout == "private"
    run_command("chmod", "-t", mount)
    assert run_on_cluster(cluster, "get", "/file", "-").stdout == "private"


def test_get_keeps_its_destination_if_the_source_directory_is_replaced(cluster, tmp_path):
    def is_source_deleted():
        report = parse_report(run_on_cluster(cluster, "fsck", "--json", check=False))
        return (report["directory_count"], report["orphan_count"]) == (1, 0)

    source, destination = cluster.mounts[0] / "shot", tmp_path / "copy"
    source.mkdir()
    # The delay lasts until the tracer is killed. With -D, the command is the child of the test.
    tracer = ["strace", "-D", "-f", "-o", os.devnull, "-e", "trace=mkdirat",
              "-e", "inject=mkdirat:delay_exit=200s"]
    command = [MENDFS_BINARY, "get", "-r", "/shot", destination, "--config", cluster.config]
    with subprocess.Popen([*tracer, *command]) as process:
        wait_until(destination.exists, "get has created the destination")
        source.rmdir()
        wait_until(is_source_deleted, "the servers have deleted the source's inode", 120, interval_seconds=1)
        source.mkdir()
        (source / "frame").write_bytes(b"frame")
        with open(f"/proc/{process.pid}/status") as file:
            kill_processes([int(dict(line.split(":", 1) for line in file)["TracerPid"])])
    assert process.returncode == 0
    assert os.listdir(destination) == ["frame"]
