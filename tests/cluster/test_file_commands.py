"""`rm`, `ls`, `mv`, `get` and `put` with odd arguments and streams, and in trees that change meanwhile."""

import glob
import mmap
import os
import signal
import stat
import struct
import subprocess
import time
from contextlib import contextmanager, suppress

import pytest

from local_cluster import MENDFS_BINARY, run_command, wait_until
from operator_support import expect_failure, run_on_cluster, wait_for_io
from posix_support import MIB

# Servers delete a replaced inode after 10 s.
PAUSE_SECONDS = 15


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(1, 1)


@contextmanager
def start_command(cluster, *arguments, **options):
    with subprocess.Popen([MENDFS_BINARY, *arguments, "--config", cluster.config], stdout=subprocess.PIPE,
                          stderr=subprocess.PIPE, **options) as process:
        try:
            yield process
        finally:
            process.kill()


@contextmanager
def pause_process(process):
    process.send_signal(signal.SIGSTOP)
    yield
    process.send_signal(signal.SIGCONT)


def write_frames(directory, frame_count):
    directory.mkdir(parents=True)
    for index in range(frame_count):
        (directory / f"{index:05}").write_text("content")


def overwrite_keeping_times(path, content):
    status = path.stat()
    with path.open("r+b") as file:
        file.write(content)
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))


def test_rm_leaves_a_directory_that_was_moved_out_of_the_tree(cluster, work_directory):
    frame_count, mount = 2000, cluster.mounts[0]
    shots = [mount / f"scratch/shot{index}" for index in range(6)]
    for shot in shots:
        write_frames(work_directory / "scratch" / shot.name, frame_count)
    run_on_cluster(cluster, "put", "-r", work_directory / "scratch", "/")
    (mount / "final").mkdir()
    with start_command(cluster, "rm", "-r", "/scratch") as remover:
        wait_until(lambda: not all((shot / "00000").exists() for shot in shots), "a removal",
                   interval_seconds=0)
        with pause_process(remover):
            untouched = [shot for shot in shots if len(glob.glob(f"{shot}/*")) == frame_count]
            if len(untouched) < 2:
                pytest.skip("rm was paused too late")
            for shot in untouched:
                shot.rename(mount / "final" / shot.name)
        assert remover.wait(120) == 0
    counts = sorted(len(os.listdir(mount / "final" / shot.name)) for shot in untouched)
    # rm may have entered one of the shots, and then has up to 512 unlinks after its last check of the name.
    assert counts[1:] == [frame_count] * (len(untouched) - 1) and counts[0] >= frame_count - 512
    assert os.listdir(mount) == ["final"]


def test_rm_stops_below_a_directory_that_was_moved_out_of_the_tree(cluster, work_directory):
    frame_count, mount = 6000, cluster.mounts[0]
    write_frames(work_directory / "scratch/shot/frames", frame_count)
    run_on_cluster(cluster, "put", "-r", work_directory / "scratch", "/")
    with start_command(cluster, "rm", "-r", "/scratch") as remover:
        probes = [mount / f"scratch/shot/frames/{index:05}" for index in range(8)]
        wait_until(lambda: not all(path.exists() for path in probes), "a removal", interval_seconds=0)
        with pause_process(remover):
            remaining_count = len(glob.glob(f"{mount}/scratch/shot/frames/*"))
            if remaining_count < 1000:
                pytest.skip("rm was paused too late")
            (mount / "scratch/shot").rename(mount / "final")
        assert remover.wait(120) == 0
    assert len(os.listdir(mount / "final/frames")) >= remaining_count - 512


def test_rm_keeps_files_that_were_created_after_their_ancestor_left_the_tree(cluster, work_directory):
    layer_count, mount = 100, cluster.mounts[0]
    for index in range(layer_count):
        write_frames(work_directory / f"scratch/shot/layers/{index}", 1)
    run_on_cluster(cluster, "put", "-r", work_directory / "scratch", "/")
    created_paths = []
    with start_command(cluster, "rm", "-r", "/scratch") as remover:
        wait_until(lambda: len(glob.glob(f"{mount}/scratch/shot/layers/*")) < layer_count, "a removal",
                   interval_seconds=0)
        with pause_process(remover):
            try:
                (mount / "scratch/shot").rename(mount / "final")
            except FileNotFoundError:
                pytest.skip("rm was paused too late")
            for index in range(layer_count):
                with suppress(FileNotFoundError):
                    (mount / f"final/layers/{index}/contract").write_text("signed")
                    created_paths.append(mount / f"final/layers/{index}/contract")
        remover.wait(120)
    if not created_paths:
        pytest.skip("rm was paused too late")
    assert [path for path in created_paths if not path.exists()] == []


def test_get_copies_a_directory_that_was_renamed_after_the_listing(cluster, work_directory):
    frame_count, mount, copy = 500, cluster.mounts[0], work_directory / "copy"
    names = [f"shot{index}" for index in range(6)]
    for name in names:
        write_frames(work_directory / "show" / name, frame_count)
    run_on_cluster(cluster, "put", "-r", work_directory / "show", "/")
    with start_command(cluster, "get", "-r", "/show", copy) as getter:
        wait_until(lambda: copy.is_dir() and os.listdir(copy), "the first shot", interval_seconds=0)
        with pause_process(getter):
            for name in names:
                (mount / "show" / name).rename(mount / "show" / f"{name}.final")
        assert getter.wait(120) == 0
    assert all(len(glob.glob(f"{copy}/{name}*/*")) >= frame_count for name in names)


def test_get_does_not_enter_a_directory_that_was_moved_out_of_the_tree(cluster, work_directory):
    mount, copy = cluster.mounts[0], work_directory / "copy"
    names = [f"shot{index}" for index in range(8)]
    for name in names:
        write_frames(work_directory / "show" / name, 500)
    run_on_cluster(cluster, "put", "-r", work_directory / "show", "/")
    with start_command(cluster, "get", "-r", "/show", copy) as getter:
        wait_until(lambda: copy.is_dir() and os.listdir(copy), "the first shot", interval_seconds=0)
        with pause_process(getter):
            for name in names:
                (mount / "show" / name).rename(mount / name)
                (mount / name / "contract").touch()
            cluster.wait_for_heal()
            # One more directory may have been checked, but not yet created.
            entered_count = len(os.listdir(copy)) + 1
        errors = getter.communicate(timeout=120)[1]
    assert len(glob.glob(f"{copy}/*/contract")) <= entered_count
    assert entered_count >= len(names) or b"moved to another" in errors


def test_get_stops_inside_a_directory_that_was_moved_out_of_the_tree(cluster, work_directory):
    mount, copy = cluster.mounts[0], work_directory / "copy"
    names = [f"layer{index}" for index in range(8)]
    for name in names:
        write_frames(work_directory / "show/shot" / name, 200)
    run_on_cluster(cluster, "put", "-r", work_directory / "show", "/")
    with start_command(cluster, "get", "-r", "/show", copy) as getter:
        wait_until(lambda: glob.glob(f"{copy}/shot/*"), "the first layer", interval_seconds=0)
        with pause_process(getter):
            (mount / "show/shot").rename(mount / "shot")
            for name in names:
                (mount / "shot" / name / "contract").touch()
            entered_count = len(os.listdir(copy / "shot"))
        errors = getter.communicate(timeout=120)[1]
    assert glob.glob(f"{copy}/shot/*/contract") == []
    assert entered_count == len(names) or b"moved to another" in errors


def test_new_directory_name_may_end_with_a_slash(cluster, work_directory):
    mount = cluster.mounts[0]
    write_frames(work_directory / "shot", 3)
    run_on_cluster(cluster, "put", "-r", work_directory / "shot", "/copy/")
    run_on_cluster(cluster, "mv", "/copy", "/moved/")
    assert len(os.listdir(mount / "moved")) == 3
    (mount / "file").touch()
    expect_failure(cluster, "No such file", "mv", "/file", "/absent/")
    expect_failure(cluster, "No such file", "put", "-r", mount / "file", "/absent/")
    expect_failure(cluster, "Not a directory", "mv", "/moved", "/file/")
    assert sorted(os.listdir(mount)) == ["file", "moved"]


def test_two_plus_signs_are_not_discarded(cluster):
    (cluster.mounts[0] / "++/frames").mkdir(parents=True)
    refused = run_command(MENDFS_BINARY, "ls", "--config", cluster.config, "++", check=False)
    assert refused.returncode == 2 and "./++" in refused.stderr
    for arguments in (["./++"], ["--", "++"]):
        assert run_command(MENDFS_BINARY, "ls", "--config", cluster.config, *arguments).stdout == "frames\n"


def test_rm_takes_each_argument_as_one_path(cluster):
    mount = cluster.mounts[0]
    for name in ("[shots]", "shots", "[a,b]", "a", "b", "[]", "-c"):
        (mount / name).touch()
    run_command(MENDFS_BINARY, "rm", "--config", cluster.config, "[shots]", "-r", "[]", "--", "[a,b]", "-c")
    assert sorted(os.listdir(mount)) == ["a", "b", "shots"]
    assert run_on_cluster(cluster, "rm", check=False).returncode == 2


def test_commands_honor_a_trailing_slash(cluster):
    (cluster.mounts[0] / "file").touch()
    for arguments in (["mv", "/file/", "/other"], ["get", "/file/", "-"], ["ls", "/file/"]):
        expect_failure(cluster, "Not a directory", *arguments)
    assert os.listdir(cluster.mounts[0]) == ["file"]


def test_get_and_ls_find_frames_that_were_replaced_after_the_listing(cluster, work_directory):
    frame_count, copy = 10000, work_directory / "copy"
    write_frames(work_directory / "shot", frame_count)
    run_on_cluster(cluster, "put", "-r", work_directory / "shot", "/")
    start_time = time.monotonic()
    run_on_cluster(cluster, "ls", "/shot")
    listing_seconds = time.monotonic() - start_time
    with start_command(cluster, "get", "-r", "/shot", copy) as getter:
        wait_until(lambda: copy.is_dir() and os.listdir(copy), "the first file", interval_seconds=0)
        with pause_process(getter), start_command(cluster, "ls", "-l", "/shot") as lister:
            time.sleep(1.2 * listing_seconds)
            with pause_process(lister):
                run_on_cluster(cluster, "put", "-r", work_directory / "shot", "/")
                time.sleep(PAUSE_SECONDS)
            assert len(lister.communicate(timeout=120)[0].splitlines()) == frame_count
        assert getter.wait(120) == 0, getter.stderr.read()
    assert len(os.listdir(copy)) == frame_count


def test_put_leaves_a_directory_that_was_renamed_during_the_copy(cluster):
    mount = cluster.mounts[0]
    write_frames(mount / "draft", 1)
    with start_command(cluster, "put", "-", "/draft/00000", stdin=subprocess.PIPE) as process:
        process.stdin.write(bytes(2 * MIB))
        (mount / "draft").rename(mount / "approved")
        assert b"No such file" in process.communicate(timeout=120)[1] and process.returncode == 1
    assert (mount / "approved/00000").read_text() == "content"


def test_get_reports_an_overwrite_that_keeps_the_times(cluster):
    source = cluster.mounts[0] / "frame"
    source.write_bytes(b"A" * 32 * MIB)
    with start_command(cluster, "get", "/frame", "-") as process:
        process.stdout.read(1)
        overwrite_keeping_times(source, b"B" * 32 * MIB)
        assert b"modified during the copy" in process.communicate(timeout=120)[1] and process.returncode == 1


@pytest.mark.parametrize("writer", ["write", "mapping"])
def test_put_publishes_no_torn_copy(cluster, work_directory, writer):
    size, source = 96 * MIB, work_directory / "source"
    source.write_bytes(bytes(size))
    with source.open("r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        mapping[:] = b"A" * size
        with start_command(cluster, "put", source, "/frame") as process:
            wait_for_io(process, "rchar", 8 * MIB)
            with pause_process(process):
                if writer == "write":
                    overwrite_keeping_times(source, b"B" * size)
                else:
                    mapping[:] = b"B" * size
            message = process.communicate(timeout=120)[1]
    if process.returncode == 0:
        assert set((cluster.mounts[0] / "frame").read_bytes()) == set(b"A")
    else:
        assert b"modified during the copy" in message and os.listdir(cluster.mounts[0]) == []


def test_put_copies_a_changing_file_of_the_kernel(cluster):
    for source in ("/proc/uptime", "/sys/class/net/lo/statistics/rx_bytes"):
        run_on_cluster(cluster, "put", source, "/counter")
        assert (cluster.mounts[0] / "counter").stat().st_size > 0


def test_get_syncs_a_new_file_before_it_has_a_name(cluster, work_directory):
    (cluster.mounts[0] / "frame").write_text("content")
    trace = run_command("strace", "-f", "-e", "trace=fdatasync,linkat", MENDFS_BINARY, "get", "/frame",
                        work_directory, "--config", cluster.config).stderr
    assert 0 <= trace.find("fdatasync(") < trace.find("linkat(")


def test_copies_keep_the_mode_of_a_read_only_directory(cluster, work_directory):
    write_frames(work_directory / "shot/approved", 3)
    (work_directory / "shot/approved").chmod(0o555)
    run_on_cluster(cluster, "put", "-r", work_directory / "shot", "/")
    with start_command(cluster, "get", "-r", "/shot", work_directory / "copy", umask=0o027) as process:
        assert process.wait(120) == 0
    for path, mode in ((cluster.mounts[0] / "shot", 0o555), (work_directory / "copy", 0o550)):
        assert stat.S_IMODE((path / "approved").stat().st_mode) == mode
        assert len(os.listdir(path / "approved")) == 3


def test_commands_outlast_unusable_standard_streams(cluster):
    def run_shell(command):
        return run_command("bash", "-c", f'mendfs() {{ "$0" "$@" --config {cluster.config}; }}; {command}',
                           MENDFS_BINARY, check=False).returncode

    # The first progress line comes after 10 s.
    assert run_shell("(head -c 2M /dev/zero; sleep 12) | mendfs put - /frame 2>/dev/full") == 0
    for command in ("ls /absent 2>/dev/full", "ls /absent 2>&-", "put - /frame <&-",
                    "locate /frame >/dev/full"):
        assert run_shell(f"mendfs {command}") == 1, command
    assert (cluster.mounts[0] / "frame").stat().st_size == 2 * MIB


@pytest.mark.parametrize("target", ["/mnt/farm/frame", "latest"])
def test_mv_replaces_a_link_that_leads_nowhere(cluster, target):
    mount = cluster.mounts[0]
    (mount / "frame").write_text("content")
    (mount / "latest").symlink_to(target)
    run_on_cluster(cluster, "mv", "/frame", "/latest")
    assert os.listdir(mount) == ["latest"] and (mount / "latest").read_text() == "content"


def test_get_keeps_the_acl_of_a_replaced_file(cluster, work_directory):
    # Version 2, and the tag, permissions and id of the owner, user 1234, the group, the mask and others.
    entries = [(0x01, 6, -1), (0x02, 6, 1234), (0x04, 0, -1), (0x10, 6, -1), (0x20, 0, -1)]
    access_list = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries)
    (cluster.mounts[0] / "frame").write_text("new")
    destination = work_directory / "frame"
    destination.write_text("old")
    os.setxattr(destination, "system.posix_acl_access", access_list)
    run_on_cluster(cluster, "get", "/frame", destination)
    assert destination.read_text() == "new"
    assert os.getxattr(destination, "system.posix_acl_access") == access_list
