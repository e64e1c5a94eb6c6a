"""A write or truncation at the kernel's cached size may be an append or a rollback, and loses no byte."""

import ctypes
import errno
import os
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest

from kernel_support import (LIBC, get_address, make_servers_full, mount_in_pid_namespaces, poll_attributes,
                            start_mount, submit_aio, submit_io_uring)
from known_issues import check_promise, expect_failure
from local_cluster import get_error_code, run_until_exit
from posix_support import open_descriptor

RWF_NOAPPEND = 0x20


def get_libc_result(result):
    return result if result >= 0 else -ctypes.get_errno()


def write_once(descriptor, content, offset, flags=0):
    """Unlike os.pwritev, does not repeat the call after EINTR. Returns a byte count or a negated errno."""
    buffer = bytearray(content)
    vector = (ctypes.c_size_t * 2)(get_address(buffer), len(buffer))
    return get_libc_result(LIBC.pwritev2(descriptor, vector, 1, ctypes.c_long(offset), flags))


def truncate_once(descriptor, size):
    return get_libc_result(LIBC.ftruncate(descriptor, ctypes.c_long(size)))


@pytest.mark.parametrize(("submit", "expected_results"), [(submit_aio, [1]),
                                                          (submit_io_uring, [-errno.EINTR, 1])])
@pytest.mark.parametrize(("flags", "expected_content"), [(os.RWF_APPEND, b"new+tail!"), (0, b"new!tail")])
def test_asynchronous_write_at_an_outdated_end_is_right_or_refused(cluster, submit, expected_results, flags,
                                                                   expected_content):
    path, other_path = (mount / "file" for mount in cluster.mounts)
    other_path.write_bytes(b"old")
    buffer = bytearray(b"!")
    with open_descriptor(path) as descriptor:
        other_path.write_bytes(b"new+tail")
        for expected_result in expected_results:
            assert other_path.read_bytes() == b"new+tail"
            assert submit(descriptor, True, get_address(buffer), 1, 3, flags) == expected_result
    assert other_path.read_bytes() == expected_content


def test_simultaneous_writes_with_the_append_flag_overwrite_nothing(mounts):
    def append_records(index):
        with open_descriptor(mounts[index % 2] / "file") as descriptor:
            for _ in range(100):
                assert os.pwritev(descriptor, [b"%d" % index], 0, os.RWF_APPEND) == 1

    (mounts[0] / "file").touch()
    with poll_attributes(mounts[0] / "file"), ThreadPoolExecutor(4) as executor:
        list(executor.map(append_records, range(4)))
    assert Counter((mounts[1] / "file").read_text()) == dict.fromkeys("0123", 100)


def test_simultaneous_writes_in_append_mode_are_never_refused(mounts):
    def append_records(index):
        with open_descriptor(mounts[index % 2] / "file", os.O_APPEND) as descriptor:
            return {write_once(descriptor, b"%d" % index, -1) for _ in range(100)}

    (mounts[0] / "file").touch()
    with poll_attributes(mounts[0] / "file"), ThreadPoolExecutor(4) as executor:
        assert list(executor.map(append_records, range(4))) == [{1}] * 4
    assert Counter((mounts[1] / "file").read_text()) == dict.fromkeys("0123", 100)


def test_calls_at_sizes_that_only_this_mount_has_changed_are_never_refused(mounts):
    (mounts[0] / "file").touch()
    with poll_attributes(mounts[0] / "file"), open_descriptor(mounts[0] / "file") as descriptor:
        for offset in range(0, 200, 2):
            results = [write_once(descriptor, b"????", offset), write_once(descriptor, b"ab", offset),
                       truncate_once(descriptor, offset + 2), truncate_once(descriptor, offset + 4),
                       truncate_once(descriptor, offset + 2)]
            assert results == [4, 2, 0, 0, 0]
    assert (mounts[1] / "file").read_bytes() == b"ab" * 100


def test_calls_that_cannot_have_used_a_cached_size_are_not_refused(mounts):
    path, other_path = (mount / "file" for mount in mounts)
    with open_descriptor(path) as descriptor:
        other_path.write_bytes(b"0123456789")
        with open_descriptor(path) as later_descriptor:
            assert write_once(later_descriptor, b"a", 0) == 1
        other_path.write_bytes(b"a" * 20)
        assert os.fstat(descriptor).st_size == 20
        assert [write_once(descriptor, b"b", 15), truncate_once(descriptor, 16)] == [1, 0]
    assert other_path.read_bytes() == b"a" * 15 + b"b"


def test_ambiguous_truncation_is_refused_once_and_logged(cluster, capfd):
    with mount_in_pid_namespaces(cluster) as (mount, other), open_descriptor(mount / "file") as descriptor:
        (other / "file").write_bytes(b"tail")
        assert truncate_once(descriptor, 0) == -errno.EINTR
        assert (other / "file").read_bytes() == b"tail"
        assert truncate_once(descriptor, 0) == 0
        assert (other / "file").read_bytes() == b""
    log = capfd.readouterr().err
    assert "may be the rollback of a failed write" in log and "hostPID: true" in log


def test_no_append_flag_is_refused_without_thread_ids(cluster):
    (cluster.mounts[0] / "file").write_bytes(b"aaa")
    with mount_in_pid_namespaces(cluster) as (mount, _):
        with open_descriptor(mount / "file", os.O_APPEND) as descriptor:
            assert write_once(descriptor, b"b", 0, RWF_NOAPPEND) == -errno.EOPNOTSUPP
    assert (cluster.mounts[0] / "file").read_bytes() == b"aaa"


@expect_failure("the request equals that of an ordinary append")
def test_no_append_flag_at_an_outdated_end_writes_at_its_offset_without_thread_ids(cluster):
    with mount_in_pid_namespaces(cluster) as (mount, other):
        with open_descriptor(mount / "file", os.O_APPEND) as descriptor:
            (other / "file").write_bytes(b"aaa")
            if write_once(descriptor, b"b", 0, RWF_NOAPPEND) == -errno.EOPNOTSUPP:
                pytest.skip("RWF_NOAPPEND needs Linux 6.9")
        content = (other / "file").read_bytes()
    assert content in (b"baa", b"aaab")
    check_promise(content == b"baa", "the write was appended")


def test_buffered_write_with_the_append_flag_overwrites_nothing_without_thread_ids(cluster):
    prefix = ["unshare", "--pid", "--fork", "--kill-child"]
    with start_mount(cluster, "container", prefix, options="buffered_writes") as mount:
        with open(mount / "file", "wb", buffering=0) as file:
            file.write(b"head")
            os.fsync(file.fileno())
            with open_descriptor(cluster.mounts[0] / "file", os.O_APPEND) as other:
                os.write(other, b"tail")
            assert write_once(file.fileno(), b"!", 0, os.RWF_APPEND) == -errno.EINTR
            os.fsync(file.fileno())
            assert (cluster.mounts[0] / "file").read_bytes() == b"headtail"
            assert write_once(file.fileno(), b"!", 0, os.RWF_APPEND) == 1
    assert (cluster.mounts[0] / "file").read_bytes() == b"headtail!"


def test_ftruncate_succeeds_beside_truncate_in_another_pid_namespace(start_cluster):
    def truncate_by_path(stop_event):
        while not stop_event.is_set():
            os.truncate(path, 5)

    with mount_in_pid_namespaces(start_cluster(mount_count=0)) as mounts:
        path = mounts[0] / "file"
        path.touch()
        with run_until_exit([truncate_by_path] * 2):
            for _ in range(200):
                time.sleep(0.002)
                with open_descriptor(path) as descriptor:
                    os.ftruncate(descriptor, 100)
        assert path.stat().st_size in (5, 100)


def test_ftruncate_succeeds_beside_failed_writes_in_another_pid_namespace(start_cluster):
    def repeat_write(stop_event):
        while not stop_event.is_set():
            get_error_code(lambda: os.pwrite(descriptor, b"x", 0))

    cluster = start_cluster(mount_count=1)
    (cluster.mounts[0] / "file").write_bytes(b"x")
    make_servers_full(cluster)
    with mount_in_pid_namespaces(cluster) as mounts, open_descriptor(mounts[0] / "file") as descriptor:
        with run_until_exit([repeat_write] * 2):
            error_codes = [-truncate_once(descriptor, 0) for _ in range(20)]
    assert set(error_codes) <= {0, errno.ENOSPC} and error_codes[0] == 0
