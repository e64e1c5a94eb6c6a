"""ETXTBSY, with one test body for a local directory and for mounts."""

import errno
import os
import shutil
import signal
import subprocess
import threading
import time
from functools import partial
from pathlib import Path

import pytest

from local_cluster import get_error_code, run_command, run_until_exit
from posix_support import expect_errno, open_descriptor


@pytest.fixture
def paths(views):
    """A copy of bash, as seen through each view."""
    shutil.copy("/bin/bash", views[0] / "program")
    return [view / "program" for view in views]


def start_shell(path, *arguments):
    process = subprocess.Popen([path, *arguments], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert process.stdout.readline() == b"started\n"
    return process


def test_a_running_executable_cannot_be_changed(paths):
    with start_shell(paths[1], "-c", "echo started; read line; echo finished") as process:
        for change in (lambda: shutil.copyfile("/bin/true", paths[0]), lambda: os.truncate(paths[0], 0),
                       lambda: os.open(paths[0], os.O_RDWR),
                       lambda: os.open(paths[0], os.O_RDONLY | os.O_TRUNC)):
            with expect_errno(errno.ETXTBSY):
                change()
        subprocess.run([paths[2], "-c", "true"], check=True)
        os.stat(paths[1])
        assert process.communicate(b"\n")[0] == b"finished\n"
    shutil.copyfile("/bin/false", paths[0])
    assert subprocess.run([paths[1]]).returncode == 1


def test_a_running_executable_can_be_replaced(paths):
    with start_shell(paths[1], "-c", "echo started; read line; echo finished") as process:
        shutil.copy("/bin/false", paths[0].with_name("new"))
        paths[0].with_name("new").rename(paths[0])
        assert subprocess.run([paths[1]]).returncode == 1
        assert process.communicate(b"\n")[0] == b"finished\n"


def test_a_file_that_is_open_for_writing_cannot_be_executed(paths):
    with open_descriptor(paths[0]), expect_errno(errno.ETXTBSY):
        subprocess.run([paths[1], "-c", "true"])
    subprocess.run([paths[1], "-c", "true"], check=True)


def test_a_file_that_is_being_created_cannot_be_executed(views):
    with open(os.open(views[0] / "program", os.O_WRONLY | os.O_CREAT, 0o755), "wb"):
        time.sleep(3)
        with expect_errno(errno.ETXTBSY):
            subprocess.run([views[1] / "program"])


def test_a_new_file_cannot_be_executed_in_its_first_second(cluster):
    with open(os.open(cluster.mounts[0] / "program", os.O_WRONLY | os.O_CREAT, 0o755), "wb", 0) as file:
        file.write(Path("/bin/true").read_bytes())
        with expect_errno(errno.ETXTBSY):
            subprocess.run([cluster.mounts[1] / "program"])
    subprocess.run([cluster.mounts[1] / "program"], check=True)


def test_a_running_script_can_be_changed(views):
    (views[0] / "script").write_text("#!/bin/sh\necho started; read line\n")
    (views[0] / "script").chmod(0o755)
    with start_shell(views[1] / "script") as process:
        os.truncate(views[0] / "script", 0)
        process.communicate(b"\n")


def test_an_outage_lets_nobody_open_a_running_executable_for_writing(start_cluster):
    cluster = start_cluster(mount_options="outage_timeout=120")
    runner_path, writer_path = (mount / "program" for mount in cluster.mounts)
    shutil.copy("/bin/bash", runner_path)
    with start_shell(runner_path, "-c", "echo started; read line") as process:
        time.sleep(3)  # The file becomes old enough for a lease.
        server_ids = cluster.list_process_ids()[:3]
        resume_timer = threading.Timer(10, cluster.control_server, ["resume", 0, 1, 2])
        for _ in range(5):
            os.stat(writer_path)
        for server_id in server_ids:
            os.kill(server_id, signal.SIGSTOP)
        resume_timer.start()
        error_code = get_error_code(lambda: os.close(os.open(writer_path, os.O_WRONLY)))
        resume_timer.join()
        process.communicate(b"\n")
    assert error_code == errno.ETXTBSY


def test_a_finished_executable_can_be_opened_for_writing_during_rebuilds(cluster):
    def run_and_open(stop_event, name):
        runner_path, writer_path = (mount / name for mount in cluster.mounts)
        run_command("cp", "/bin/true", writer_path)
        while not stop_event.is_set():
            # Separate processes, because a child of another thread would inherit the descriptor.
            run_command(runner_path)
            run_command("sh", "-c", ': >>"$0"', writer_path)

    with run_until_exit([partial(run_and_open, name=f"program{index}") for index in range(12)]):
        for index in range(6):
            with cluster.kill_temporarily(index % 3):
                cluster.control_server("wipe", index % 3)
            cluster.wait_for_heal()
