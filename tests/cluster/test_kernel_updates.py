"""The mount, and not the kernel, decides when the pages and the size of an open file change."""

import errno
import itertools
import json
import mmap
import os
import resource
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest

from kernel_support import (LIBC, UNMAPPED_ADDRESS, map_file, mount_in_pid_namespaces, poll_attributes,
                            read_with_sendfile, start_mount, start_steps, submit_aio, unmap_file)
from known_issues import check_promise
from local_cluster import get_error_code, list_child_ids, run_command, run_mendfs, run_until_exit, wait_until
from posix_support import MIB, open_descriptor, requires_shared_mappings, switch_user

RWF_NOAPPEND = 0x20


@pytest.mark.parametrize("step", ["same_time", "fchmod", "ftruncate"])
def test_mapping_is_current_after_fstat(cluster, step):
    path, other_path = (mount / "file" for mount in cluster.mounts)
    other_path.write_bytes(b"old")
    with open_descriptor(path) as descriptor:
        with mmap.mmap(descriptor, 3, mmap.MAP_PRIVATE, mmap.PROT_READ) as mapping:
            status = os.fstat(descriptor)
            assert mapping[:] == b"old"
            other_path.write_bytes(b"new")
            {"same_time": lambda: os.utime(other_path, ns=(status.st_atime_ns, status.st_mtime_ns)),
             "fchmod": lambda: os.fchmod(descriptor, 0o640),
             "ftruncate": lambda: os.ftruncate(descriptor, 3)}[step]()
            os.fstat(descriptor)
            assert mapping[:] == b"new"


@pytest.mark.sanitized
@pytest.mark.parametrize("writer_index", [0, 1])
def test_growing_file_shows_no_zeros_beside_stat(cluster, writer_index):
    def append_records(stop_event):
        with open_descriptor(cluster.mounts[writer_index] / "file", os.O_APPEND) as writer:
            while not stop_event.wait(0.001):
                os.write(writer, b"x" * 30)

    path = cluster.mounts[0] / "file"
    path.write_bytes(b"x" * 100)
    with open_descriptor(path) as descriptor, poll_attributes(path), run_until_exit([append_records]):
        end_time = time.monotonic() + 5
        while time.monotonic() < end_time:
            size = os.fstat(descriptor).st_size
            for _ in range(10):
                content = read_with_sendfile(descriptor, 4096, size - 100)
                assert len(content) >= min(100, 4096 - (size - 100) % 4096)
                assert set(content) == set(b"x"), content


@pytest.mark.parametrize("call", ["allocate", "link", "chmod"])
def test_growing_file_shows_no_zeros_beside_another_reply_with_a_size(cluster, call):
    def append_records(stop_event):
        with open_descriptor(cluster.mounts[1] / "file", os.O_APPEND) as writer:
            while not stop_event.is_set():
                os.write(writer, b"x" * 30)

    def repeat_call(stop_event):
        for index in itertools.takewhile(lambda _: not stop_event.wait(0.002), itertools.count()):
            {"allocate": lambda: os.posix_fallocate(descriptor, 0, 10),
             "link": lambda: os.link(path, path.with_name(str(index))),
             "chmod": lambda: os.fchmod(descriptor, (0o600, 0o644)[index % 2])}[call]()

    def read_tail(stop_event):
        while not stop_event.is_set():
            size = os.fstat(descriptor).st_size
            for _ in range(10):
                content = read_with_sendfile(descriptor, 4096, size - 1)
                assert set(content) == set(b"x"), "the tail is missing or has zeros"

    path = cluster.mounts[0] / "file"
    path.write_bytes(b"x" * 100)
    with open_descriptor(path) as descriptor, run_until_exit([append_records, repeat_call] + [read_tail] * 3):
        time.sleep(6)


def test_link_of_a_growing_open_file_follows_a_foreign_link(cluster):
    path, other_path = (mount / "file" for mount in cluster.mounts)
    with open_descriptor(path), open_descriptor(other_path, os.O_APPEND) as writer:
        def append_records(stop_event):
            while not stop_event.is_set():
                os.write(writer, b"x")

        with run_until_exit([append_records]):
            for _ in range(100):
                os.link(other_path, other_path.with_name("latest"))
                os.unlink(path.with_name("latest"))
                os.link(path, path.with_name("latest"))
                os.unlink(other_path.with_name("latest"))


def test_access_to_a_growing_open_file_follows_a_foreign_chmod(cluster):
    path, other_path = (mount / "file" for mount in cluster.mounts)
    with open_descriptor(path) as descriptor, open_descriptor(other_path, os.O_APPEND) as writer:
        for index in range(60):
            read_with_sendfile(descriptor, 1)
            os.write(writer, b"x")
            os.fchmod(writer, (0o600, 0o644)[index % 2])
            with switch_user(60001):
                assert os.access(path, os.R_OK) == bool(index % 2)


@requires_shared_mappings
def test_seek_end_is_current_after_an_allocation_and_a_foreign_truncation(cluster):
    with open_descriptor(cluster.mounts[0] / "file") as descriptor:
        mapping = map_file(descriptor, MIB)
        os.posix_fallocate(descriptor, 0, MIB)
        mapping[:5000] = b"x" * 5000
        os.fsync(descriptor)
        unmap_file(mapping)
        os.truncate(cluster.mounts[1] / "file", 5000)
        assert os.lseek(descriptor, 0, os.SEEK_END) == 5000


def check_seek_end_after_truncations(descriptor, other_path):
    for size in range(10_000, 0, -500):
        other_path.write_bytes(b"x" * size)
        assert os.lseek(descriptor, 0, os.SEEK_END) == size
        assert read_with_sendfile(descriptor, 1) == b"x"


def test_seek_end_is_current_on_a_mount_that_cannot_open_file_handles(cluster):
    prefix = ["setpriv", "--bounding-set=-dac_read_search"]
    with start_mount(cluster, "restricted", prefix) as mount, open_descriptor(mount / "file") as descriptor:
        check_seek_end_after_truncations(descriptor, cluster.mounts[1] / "file")
        with poll_attributes(mount / "file"):
            check_seek_end_after_truncations(descriptor, cluster.mounts[1] / "file")


def test_seek_end_is_current_or_fails_on_a_mount_that_cannot_inspect_its_caller(cluster):
    def seek_end():
        with suppress(OSError):
            sizes.append(os.lseek(descriptor, 0, os.SEEK_END))
        return sizes

    prefix = ["setpriv", "--bounding-set=-dac_read_search,-sys_ptrace"]
    with start_mount(cluster, "restricted", prefix) as mount, open_descriptor(mount / "file") as descriptor:
        for size in range(10_000, 0, -2000):
            (cluster.mounts[1] / "file").write_bytes(b"x" * size)
            sizes = []
            wait_until(seek_end, "SEEK_END succeeds", 10)
            assert sizes == [size] and read_with_sendfile(descriptor, 1) == b"x"


def test_root_keeps_its_capabilities_on_a_mount_that_cannot_inspect_it(cluster):
    with start_mount(cluster, "restricted", ["setpriv", "--bounding-set=-sys_ptrace"]) as mount:
        path = mount / "file"
        path.write_bytes(b"content")
        os.setxattr(path, "trusted.checksum", b"1")
        path.chmod(0o6755)
        os.truncate(path, 3)
        assert (os.listxattr(path), path.stat().st_mode & 0o7777) == (["trusted.checksum"], 0o6755)


def test_seek_end_is_current_after_a_lazy_unmount(cluster):
    with open_descriptor(cluster.mounts[0] / "file") as descriptor:
        run_command("umount", "--lazy", cluster.mounts[0])
        check_seek_end_after_truncations(descriptor, cluster.mounts[1] / "file")


@pytest.mark.parametrize("options", ["rw", "outage_timeout=900"])
def test_seek_end_does_not_need_the_set_of_the_root(start_cluster, options):
    def get_set_index(path):
        report = json.loads(run_mendfs("locate", "--json", path, "--config", cluster.config).stdout)
        return report["data"]["set"]

    def seek_after_truncation():
        descriptor, other = (os.open(mount / name, os.O_RDWR) for mount in cluster.mounts)
        os.write(descriptor, b"x" * 10_000)
        yield read_with_sendfile(descriptor, 1)
        os.ftruncate(other, 5)
        yield os.lseek(descriptor, 0, os.SEEK_END)

    cluster = start_cluster(set_count=2, mount_options=options)
    root_set_index = get_set_index("/")
    for name in map(str, range(100)):
        (cluster.mounts[0] / name).write_bytes(b"x")
        if get_set_index(f"/{name}") != root_set_index:
            break
    with start_steps(seek_after_truncation()) as run_step:
        run_step()
        with cluster.kill_temporarily(3 * root_set_index, 3 * root_set_index + 1):
            time.sleep(2)  # The leases of the root end.
            assert run_step() == 5


def test_notification_needs_no_new_thread(cluster):
    [child_id] = list_child_ids(cluster.get_process_id("mount", 0))
    page_count = int(Path(f"/proc/{child_id}/statm").read_text().split()[0])
    # A thread's stack no longer fits. The limit on processes does not apply to root.
    resource.prlimit(child_id, resource.RLIMIT_AS, (page_count * resource.getpagesize() + MIB,) * 2)
    with ExitStack() as stack, ThreadPoolExecutor(16) as executor:
        descriptors = []
        for name in map(str, range(16)):
            descriptors.append(stack.enter_context(open_descriptor(cluster.mounts[0] / name)))
            (cluster.mounts[1] / name).write_bytes(b"new")
        # The notifications arrive together.
        os.kill(child_id, signal.SIGSTOP)
        sizes = executor.map(lambda descriptor: os.lseek(descriptor, 0, os.SEEK_END), descriptors)
        time.sleep(1)
        os.kill(child_id, signal.SIGCONT)
        assert list(sizes) == [3] * 16


def test_first_reload_needs_no_new_address_space(cluster):
    [child_id] = list_child_ids(cluster.get_process_id("mount", 0))
    with open_descriptor(cluster.mounts[0] / "file") as descriptor:
        os.write(descriptor, b"content")
        page_count = int(Path(f"/proc/{child_id}/statm").read_text().split()[0])
        resource.prlimit(child_id, resource.RLIMIT_AS, (page_count * resource.getpagesize() + MIB,) * 2)
        os.truncate(cluster.mounts[1] / "file", 3)
        assert os.lseek(descriptor, 0, os.SEEK_END) == 3


def test_spare_announcement_admits_no_rollback(mounts):
    with open_descriptor(mounts[0] / "file", os.O_DIRECT) as descriptor:
        assert get_error_code(lambda: os.getxattr(descriptor, "security.capability")) != 0
        (mounts[1] / "file").write_bytes(b"x" * 8192)
        assert submit_aio(descriptor, True, UNMAPPED_ADDRESS, 4096, 0) == -errno.EFAULT
        assert (mounts[1] / "file").read_bytes() == b"x" * 8192


def check_appends_beside_rollbacks(mounts, poller_count):
    def append_bytes(stop_event):
        while not stop_event.is_set():
            written_sizes.append(os.write(appender, b"x"))

    path, other_path = (mount / "file" for mount in mounts)
    path.touch()
    written_sizes = []
    with poll_attributes(path, poller_count), open_descriptor(path, os.O_DIRECT) as descriptor:
        with open_descriptor(other_path, os.O_APPEND) as appender, run_until_exit([append_bytes]):
            for _ in range(100):
                LIBC.fgetxattr(descriptor, b"security.capability", None, 0)
                assert submit_aio(descriptor, True, UNMAPPED_ADDRESS, 4096, 1 << 30) == -errno.EFAULT
    lost_count = sum(written_sizes) - other_path.read_bytes().count(b"x")
    check_promise(lost_count == 0, f"{lost_count} appends are lost")


def test_rollback_cuts_no_simultaneous_append(mounts):
    check_appends_beside_rollbacks(mounts, poller_count=0)


def test_rollback_beside_stat_calls_cuts_no_append_without_thread_ids(start_cluster):
    with mount_in_pid_namespaces(start_cluster(mount_count=0)) as mounts:
        check_appends_beside_rollbacks(mounts, poller_count=2)


@pytest.mark.sanitized
@pytest.mark.parametrize("options", ["rw", "buffered_writes"])
def test_append_flag_writes_after_a_foreign_append(start_cluster, options):
    cluster = start_cluster(mount_options=options)
    with open_descriptor(cluster.mounts[0] / "file") as descriptor:
        with open_descriptor(cluster.mounts[1] / "file", os.O_APPEND) as other:
            for _ in range(5):
                os.write(other, b"ab")
                os.pwritev(descriptor, [b"c"], 0, os.RWF_APPEND)
            # This write is at the cached size too, and is no append.
            os.pwrite(descriptor, b"X", 5)
    assert (cluster.mounts[1] / "file").read_bytes() == b"abcabX" + b"abc" * 3


def test_no_append_flag_writes_at_its_offset(cluster):
    (cluster.mounts[0] / "file").write_bytes(b"aaa")
    with open_descriptor(cluster.mounts[0] / "file", os.O_APPEND) as descriptor:
        if get_error_code(lambda: os.pwritev(descriptor, [b"b"], 0, RWF_NOAPPEND)) == errno.EOPNOTSUPP:
            pytest.skip("RWF_NOAPPEND needs Linux 6.9")
    assert (cluster.mounts[1] / "file").read_bytes() == b"baa"
