"""Another mount or thread changes a name between the lookups of the kernel, or before its request."""

import errno
import mmap
import multiprocessing
import os
import random
import signal
import subprocess
import threading
import time
from collections import Counter, deque
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest

from known_issues import BrokenPromiseError, expect_failure
from local_cluster import get_error_code, run_command, run_until_exit
from posix_support import expect_errno, open_descriptor, requires_shared_mappings

RACE_SECONDS = 5
# The mount caches the attributes of a file that has not changed for 2 s, so a stat then sends only a lookup.
ATTRIBUTE_LEASE_DELAY_SECONDS = 2.5


def test_rename_onto_the_same_name_keeps_a_directory_usable(cluster):
    """After the other mount's move, the descriptor and the new path are two kernel inodes of one parent."""
    mount, other_mount = cluster.mounts
    (mount / "old/parent/shot/frames").mkdir(parents=True)
    (mount / "new").mkdir()
    with ExitStack() as stack:
        stack.callback(os.close, parent := os.open(mount / "old/parent", os.O_RDONLY))
        (other_mount / "old/parent").rename(other_mount / "new/parent")
        stack.callback(os.close, shot := os.open(mount / "new/parent/shot", os.O_RDONLY))
        os.rename("shot", mount / "new/parent/shot", src_dir_fd=parent)
        assert os.listdir(shot) == os.listdir(mount / "new/parent/shot") == ["frames"]


def generate_rounds():
    deadline = time.monotonic() + RACE_SECONDS
    index = 0
    while time.monotonic() < deadline:
        yield str(index := index + 1)


def race_calls(first_call, second_call):
    """Starts both calls within 1 ms of each other, and returns their errno values."""
    barrier = threading.Barrier(2)

    def run_call(call):
        barrier.wait()
        time.sleep(random.uniform(0, 0.001))
        return get_error_code(call)

    with ThreadPoolExecutor(2) as executor:
        return list(executor.map(run_call, (first_call, second_call)))


@pytest.mark.parametrize("operation", ["rename", "rmdir"])
def test_directory_that_moves_away_from_the_target_stays_usable(mounts, operation):
    for name in generate_rounds():
        local, other = (mount / name for mount in mounts)
        (other / "staging").mkdir(parents=True)
        (other / "current").mkdir()
        (other / "current/frame").touch()

        def rotate_directory():
            os.rename(other / "current", other / "previous")
            if operation == "rmdir":
                os.mkdir(other / "current")

        descriptor = os.open(local / "current", os.O_RDONLY)
        try:
            code, other_code = race_calls({"rename": lambda: os.rename(local / "staging", local / "current"),
                                           "rmdir": (local / "current").rmdir}[operation], rotate_directory)
            assert code in (0, errno.ENOTEMPTY, errno.ENOENT) and other_code == 0
            assert os.listdir(local / "previous") == os.listdir(descriptor) == ["frame"]
        finally:
            os.close(descriptor)


def rename_onto_a_moving_directory(local, other, thread_prefixes):
    def rotate_directories(stop_event):
        while not stop_event.is_set():
            get_error_code((other / "current").mkdir)
            os.rename(other / "current", other / f"previous-{time.monotonic_ns()}")

    def replace_directory(prefix):
        for name in generate_rounds():
            (local / f"{prefix}{name}").mkdir()
            os.rename(local / f"{prefix}{name}", local / "current")

    with run_until_exit([rotate_directories]), ThreadPoolExecutor(len(thread_prefixes)) as executor:
        list(executor.map(replace_directory, thread_prefixes))


def test_rename_onto_a_directory_that_keeps_moving_away_gives_no_transient_error(mounts):
    rename_onto_a_moving_directory(*mounts, "ab")


def test_renames_that_queue_for_seconds_onto_a_moving_directory_give_no_transient_error(cluster):
    rename_onto_a_moving_directory(*cluster.mounts, [f"{index}-" for index in range(256)])


def test_rename_onto_a_moving_directory_succeeds_on_a_stalling_mount(cluster):
    def stall_mount(stop_event):
        while not stop_event.wait(0.05):
            os.kill(process_id, signal.SIGSTOP)
            time.sleep(1.1)
            os.kill(process_id, signal.SIGCONT)
            if time.monotonic() > deadline:
                return

    process_id = cluster.get_process_id("mount", 0)
    deadline = time.monotonic() + RACE_SECONDS
    with run_until_exit([stall_mount]):
        error_code = get_error_code(lambda: rename_onto_a_moving_directory(*cluster.mounts, "abcdefgh"))
    assert error_code == 0


@pytest.mark.parametrize("cluster", ["rw", pytest.param("cached_paths", marks=expect_failure(
    "the kernel repeats a call only once", is_race=True))], indirect=True)
def test_rename_onto_a_cached_name_whose_directories_move_away_succeeds(cluster):
    directories = [[mount / str(index) for mount in cluster.mounts] for index in range(60)]

    def move_target(directory):
        time.sleep(random.uniform(0, 0.015))
        os.rename(directory / "current", directory / "previous")

    with ExitStack() as stack:
        def cache_and_open_targets():
            time.sleep(1)  # The name of a new directory is not leased until its creation is settled.
            for local, _ in directories:
                for _ in range(50):
                    (local / "current").stat()
                stack.callback(os.close, os.open(local / "current", os.O_PATH))

        for _, other in directories:
            (other / "staging").mkdir(parents=True)
            (other / "current").mkdir()
        cache_and_open_targets()
        for _, other in directories:
            os.rename(other / "current", other / "oldest")
            (other / "current").mkdir()
        cache_and_open_targets()
        codes = [race_calls(lambda: os.rename(local / "staging", local / "current"),
                            lambda: move_target(other)) for local, other in directories]
    if codes != 60 * [[0, 0]]:
        raise BrokenPromiseError(f"the renames gave the errno values {codes}")


def test_only_one_rename_succeeds_if_the_winner_links_the_file_to_the_other_target(cluster):
    local, other = cluster.mounts
    for name in generate_rounds():
        (other / name).touch()

        def rename_and_link():
            os.rename(other / name, other / f"{name}.owned")
            os.link(other / f"{name}.owned", other / f"{name}.active")

        codes = race_calls(lambda: os.rename(local / name, local / f"{name}.active"), rename_and_link)
        assert sorted(codes) == [0, errno.ENOENT]


def move_directories(mount, deadline):
    """Returns the count of each errno."""
    descriptors, codes = deque(), Counter()

    def draw_path():
        return f"{mount}/{random.choice(('queued', 'running'))}/{random.choice('abc')}"

    def open_directory():
        descriptors.append(os.open(draw_path(), os.O_RDONLY))
        if len(descriptors) > 4:
            os.close(descriptors.popleft())

    calls = [open_directory, lambda: os.mkdir(draw_path())]
    calls += 2 * [lambda: os.rename(draw_path(), draw_path())] + 3 * [lambda: os.stat(draw_path())]
    while time.monotonic() < deadline:
        codes[get_error_code(random.choice(calls))] += 1
    return codes


def test_moves_of_open_directories_on_one_mount_never_give_estale(cluster):
    for name in ("queued", "running"):
        (cluster.mounts[0] / name).mkdir()
    with multiprocessing.Pool(6) as pool:
        arguments = [(cluster.mounts[0], time.monotonic() + 4 * RACE_SECONDS)] * 6
        codes = sum(pool.starmap(move_directories, arguments, 1), Counter())
    assert codes[0] > 0 and set(codes) <= {0, errno.ENOENT, errno.EEXIST}


def rename_after_lookup(source, destination, directory):
    """The caller's next lookup, of `destination`, follows one of `source`, as in a rename."""
    time.sleep(ATTRIBUTE_LEASE_DELAY_SECONDS)
    for _ in range(2):
        os.stat(source)
    run_command("mv", f"{directory}/{source}", f"{directory}/{destination}")


@pytest.fixture(params=["same_mount", "other_mount"])
def renaming_mount(request, cluster, monkeypatch):
    """The working directory is the root of the first mount."""
    with monkeypatch.context() as context:
        context.chdir(cluster.mounts[0])
        yield cluster.mounts[request.param == "other_mount"]


@requires_shared_mappings
def test_mappings_share_pages_after_a_lookup_and_a_rename(renaming_mount):
    (renaming_mount / "old").write_bytes(b"\0\0")
    with open_descriptor("old") as descriptor, mmap.mmap(descriptor, 2) as mapping:
        rename_after_lookup("old", "new", renaming_mount)
        with open_descriptor("new") as second, mmap.mmap(second, 2) as second_mapping:
            mapping[0], second_mapping[1] = 1, 1
            assert mapping[:] == second_mapping[:] == b"\1\1"


def test_fifo_stays_connected_after_a_lookup_and_a_rename(renaming_mount):
    os.mkfifo("old")
    with open(os.open("old", os.O_RDONLY | os.O_NONBLOCK), "rb"):
        rename_after_lookup("old", "new", renaming_mount)
        os.close(os.open("new", os.O_WRONLY | os.O_NONBLOCK))


def test_open_directory_follows_a_lookup_and_a_rename(renaming_mount):
    os.mkdir("old")
    descriptor = os.open("old", os.O_RDONLY)
    try:
        rename_after_lookup("old", "new", renaming_mount)
        os.stat("new")
        assert os.readlink(f"/proc/self/fd/{descriptor}") == os.path.abspath("new")
    finally:
        os.close(descriptor)


def test_running_binary_is_protected_after_a_lookup_and_a_rename(renaming_mount):
    run_command("cp", "/bin/sleep", "old")
    with subprocess.Popen([os.path.abspath("old"), "60"]) as process:
        try:
            os.chmod("old", 0o755)
            run_command("mv", renaming_mount / "old", renaming_mount / "new")
            with expect_errno(errno.ETXTBSY):
                os.open("new", os.O_WRONLY | os.O_TRUNC)
        finally:
            process.kill()
