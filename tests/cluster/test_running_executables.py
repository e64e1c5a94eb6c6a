"""ETXTBSY, with one test body for a local directory and for mounts."""

import errno
import os
import shutil
import subprocess
import time

import pytest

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


def test_a_running_script_can_be_changed(views):
    (views[0] / "script").write_text("#!/bin/sh\necho started; read line\n")
    (views[0] / "script").chmod(0o755)
    with start_shell(views[1] / "script") as process:
        os.truncate(views[0] / "script", 0)
        process.communicate(b"\n")
