"""With -o cached_reads, a read-only descriptor returns the current bytes of one version, or ESTALE."""

import errno
import faulthandler
import fcntl
import json
import mmap
import os
import resource
import shutil
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager

import pytest

from kernel_support import read_with_sendfile, start_mount, start_steps
from local_cluster import COMMAND_TIMEOUT_SECONDS, get_error_code, wait_until
from posix_support import MIB, open_descriptor

PAGE = mmap.PAGESIZE


@pytest.fixture
def mount(cluster):
    with start_mount(cluster, "cached", [], options="cached_reads") as mount_point:
        yield mount_point


@contextmanager
def open_read_only(path, extra_flags=0):
    descriptor = os.open(path, os.O_RDONLY | extra_flags)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


def count_requests(mount, *operations):
    counters = json.loads(os.getxattr(mount, "system.mendfs.counters"))
    return sum(counters.get(operation, {}).get("calls", 0) for operation in operations)


def wait_until_reads_send_no_request(mount, descriptor, length, offset=0):
    """Only then does the kernel have an attribute timeout."""
    def read_without_request():
        request_count = count_requests(mount, "read", "getattr")
        for _ in range(20):
            os.pread(descriptor, length, offset)
        # The kernel may check the permissions of the mount point for the query itself.
        return count_requests(mount, "read", "getattr") <= request_count + 1

    wait_until(read_without_request, "the kernel caches the pages and the attributes")


def write_at(path, offset, content):
    with open_descriptor(path) as descriptor:
        os.pwrite(descriptor, content, offset)


CHANGES = {
    "overwrite": (lambda path: write_at(path, 0, b"n"), b"n" + b"o" * 99),
    "append": (lambda path: write_at(path, 100, b"n"), b"o" * 100 + b"n"),
    "truncate": (lambda path: os.truncate(path, 10), b"o" * 10),
    "rewrite": (lambda path: path.write_bytes(b"n" * 100), b"n" * 100),
}


@pytest.mark.parametrize("writer", ["other_mount", "same_mount"])
def test_change_fails_earlier_descriptors_and_shows_in_later_ones(cluster, mount, writer):
    for name, (change_file, expected) in CHANGES.items():
        (cluster.mounts[1] / name).write_bytes(b"o" * 100)
        with open_read_only(mount / name) as descriptor:
            wait_until_reads_send_no_request(mount, descriptor, 100)
            change_file((mount if writer == "same_mount" else cluster.mounts[1]) / name)
            assert get_error_code(lambda: os.pread(descriptor, 100, 0)) == errno.ESTALE
            assert get_error_code(lambda: os.fstat(descriptor)) == errno.ESTALE
            assert get_error_code(lambda: read_with_sendfile(descriptor, 100)) == errno.ESTALE
            fcntl.flock(descriptor, fcntl.LOCK_EX)
            assert (mount / name).stat().st_size == len(expected)
            assert (mount / name).read_bytes() == expected
            assert get_error_code(lambda: os.pread(descriptor, 100, 0)) == errno.ESTALE
        assert (mount / name).read_bytes() == expected


@pytest.mark.parametrize("writer", ["other_mount", "same_mount"])
def test_shared_mapping_shows_no_old_byte(cluster, mount, writer):
    def read_mapping():
        faulthandler.disable()
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        mapping = mmap.mmap(os.open(mount / "file", os.O_RDONLY), 1, mmap.MAP_SHARED, mmap.PROT_READ)
        yield mapping[0]
        yield mapping[0]

    (cluster.mounts[1] / "file").write_bytes(b"o")
    with start_steps(read_mapping()) as run_step:
        assert run_step() == ord("o")
        write_at((mount if writer == "same_mount" else cluster.mounts[1]) / "file", 0, b"n")
        with pytest.raises(EOFError):  # SIGBUS.
            run_step()


@pytest.mark.parametrize("extra_flags", [0, os.O_DIRECT])
def test_pages_outlast_a_close_but_no_change(cluster, mount, extra_flags):
    for name in ("unchanged", "changed_while_closed"):
        (cluster.mounts[1] / name).write_bytes(b"o" * MIB)
        assert (mount / name).read_bytes() == b"o" * MIB
    time.sleep(1.5)  # The leases end.
    write_at(cluster.mounts[1] / "changed_while_closed", 0, b"n")
    with open_read_only(mount / "changed_while_closed", extra_flags) as descriptor:
        assert read_with_sendfile(descriptor, 1) == b"n"
    with open_read_only(mount / "unchanged") as descriptor:
        request_count = count_requests(mount, "read")
        assert os.pread(descriptor, MIB, 0) == b"o" * MIB
        assert count_requests(mount, "read") == request_count
        write_at(cluster.mounts[1] / "unchanged", MIB - 1, b"n")
        assert get_error_code(lambda: read_with_sendfile(descriptor, 1, MIB - 1)) == errno.ESTALE


def test_descriptor_outlasts_changes_of_attributes_and_names(cluster, mount):
    path = cluster.mounts[1] / "file"
    path.write_bytes(b"x" * PAGE)
    with open_read_only(mount / "file") as descriptor:
        for change_file in (
                lambda: path.chmod(0o600), lambda: os.utime(path, (1, 1)),
                lambda: os.fchmod(descriptor, 0o644),
                lambda: os.link(mount / "file", mount / "link"), lambda: (mount / "link").unlink(),
                lambda: path.with_name("new").touch(), lambda: path.with_name("new").rename(path)):
            assert os.pread(descriptor, MIB, 0) == b"x" * PAGE
            change_file()
        assert os.pread(descriptor, MIB, 0) == b"x" * PAGE
        assert (mount / "file").read_bytes() == b""


def test_descriptor_outlasts_the_repacking_of_its_blobs(cluster, mount):
    """The writer's mount rewrites the rest of a mostly overwritten blob before it stops."""
    with ExitStack() as stack:
        with start_mount(cluster, "writer", []) as writer:
            (writer / "file").write_bytes(b"a" * MIB)
            write_at(writer / "file", 0, b"b" * (MIB - PAGE))
            descriptor = stack.enter_context(open_read_only(mount / "file"))
            assert os.pread(descriptor, PAGE, MIB - PAGE) == b"a" * PAGE
        assert os.pread(descriptor, MIB, 0) == b"b" * (MIB - PAGE) + b"a" * PAGE


def test_direct_descriptor_follows_changes_beside_a_cached_one(cluster, mount):
    (cluster.mounts[1] / "file").write_bytes(b"old")
    with open_read_only(mount / "file") as cached, open_read_only(mount / "file", os.O_DIRECT) as direct:
        assert os.pread(cached, 10, 0) == b"old"
        write_at(mount / "file", 0, b"newer")
        assert (os.pread(direct, 10, 0), os.fstat(direct).st_size) == (b"newer", 5)
        assert get_error_code(lambda: os.pread(cached, 10, 0)) == errno.ESTALE


def test_executable_runs(cluster, mount):
    shutil.copy("/bin/echo", cluster.mounts[1] / "program")
    assert subprocess.check_output([mount / "program", "x"], timeout=COMMAND_TIMEOUT_SECONDS) == b"x\n"


@pytest.mark.parametrize("name", CHANGES)
def test_read_that_stalls_across_a_change_is_whole(cluster, mount, name):
    """The second buffer maps a file of a stopped mount."""
    def read_file():
        tail = mmap.mmap(os.open(cluster.mounts[0] / "buffer", os.O_RDONLY), MIB, mmap.MAP_PRIVATE)
        yield True
        length = os.preadv(descriptor, [head, tail], 0)
        yield length, head[:] + tail[:length - PAGE] == content

    head = mmap.mmap(-1, PAGE)
    content = os.urandom(MIB - 100)
    (cluster.mounts[1] / "buffer").write_bytes(bytes(MIB))
    (cluster.mounts[1] / "file").write_bytes(content)
    mount_id = cluster.get_process_id("mount", 0)
    with ExitStack() as stack:
        descriptor = stack.enter_context(open_read_only(mount / "file"))
        run_step = stack.enter_context(start_steps(read_file()))
        run_step()
        wait_until_reads_send_no_request(mount, descriptor, MIB)
        executor = stack.enter_context(ThreadPoolExecutor())
        os.kill(mount_id, signal.SIGSTOP)
        try:
            result = executor.submit(run_step)
            wait_until(lambda: head[:] == content[:PAGE], "the read stalls")
            CHANGES[name][0](cluster.mounts[1] / "file")
            assert (mount / "file").read_bytes() != content
        finally:
            os.kill(mount_id, signal.SIGCONT)
        assert result.result() == (MIB - 100, True)


def test_read_that_has_copied_nothing_before_a_change_fails_whole(start_cluster):
    """Without pages there is no recall, so the servers may free the earlier bytes at any time."""
    cluster = start_cluster(mount_count=2, mount_options="cached_reads")
    mount, other = cluster.mounts
    mount_id = cluster.get_process_id("mount", 0)
    for name in "abc":
        (other / name).write_bytes(b"o" * MIB)
        with open_read_only(mount / name) as descriptor, ThreadPoolExecutor() as executor:
            # A read at the end of the file checks the attributes, and loads no page.
            wait_until_reads_send_no_request(mount, descriptor, 1, MIB)
            os.kill(mount_id, signal.SIGSTOP)
            try:
                error_code = executor.submit(get_error_code, lambda: os.pread(descriptor, MIB, 0))
                write_at(other / name, 0, b"n")
            finally:
                os.kill(mount_id, signal.SIGCONT)
            assert error_code.result() == errno.ESTALE


@pytest.mark.sanitized
@pytest.mark.parametrize("writer", ["other_mount", "same_mount"])
def test_busy_readers_get_no_old_torn_or_short_bytes(cluster, mount, writer):
    def read_until_new(path, descriptor):
        while True:
            is_changed = has_changed.is_set()
            try:
                content = os.pread(descriptor, MIB, 0)
            except OSError as error:
                assert error.errno == errno.ESTALE
                with open_read_only(path) as new_descriptor:
                    assert os.pread(new_descriptor, MIB, 0) in ([new] if is_changed else [old, new])
                return
            assert content == old and not is_changed

    old = b"o" * (MIB - 100)
    for index in range(20):
        new = b"n" * (MIB - 100 + index % 2 * 50)
        (cluster.mounts[1] / str(index)).write_bytes(old)
        has_changed = threading.Event()
        with open_read_only(mount / str(index)) as descriptor, ThreadPoolExecutor() as executor:
            wait_until_reads_send_no_request(mount, descriptor, MIB)
            readers = [executor.submit(read_until_new, mount / str(index), descriptor) for _ in range(3)]
            try:
                write_at((mount if writer == "same_mount" else cluster.mounts[1]) / str(index), 0, new)
            finally:
                has_changed.set()
            for reader in readers:
                reader.result()
