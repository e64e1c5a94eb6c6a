"""A mount whose clock stops while it is paused, as in a virtual machine."""

import errno
import fcntl
import os
import signal
import struct
import time
from pathlib import Path

import pytest

from kernel_support import start_steps
from lmdb_table import use_table
from local_cluster import MENDFS_BINARY, kill_processes, run_command, wait_until
from posix_support import requires_shared_mappings

MAX_DIRECTORY_TIME_LAG_SECONDS = 2


def observe_tree(mount):
    return ((mount / "shot/frame").read_text(), (mount / "shot/frame").stat().st_size,
            (mount / "shot/absent").exists(), (mount / "shot").stat().st_mtime_ns)


def restart_with_skewed_clock(cluster, work_directory):
    """Restarts mount 0. Returns the file that holds the offsets of its clocks."""
    skew_path = work_directory / "skew"
    skew_path.write_bytes(struct.pack("qq", 0, 0))
    kill_processes([cluster.get_process_id("mount", 0)])
    run_command("env", f"LD_PRELOAD={MENDFS_BINARY.with_name('libskewed_clock.so')}",
                f"CLOCK_SKEW_FILE={skew_path}", MENDFS_BINARY, "cluster", "up", cluster.directory,
                "-o", cluster.mount_options)
    return skew_path


def resume_with_old_clock(process_id, skew_path, pause_time):
    with skew_path.open("r+b") as file:
        file.write(struct.pack("qq", 0, time.monotonic_ns() - pause_time))
    os.kill(process_id, signal.SIGCONT)


@requires_shared_mappings
def test_lmdb_table_of_a_stopped_mount_is_not_trusted_after_a_pause(start_cluster, work_directory):
    def wait_for_other_locks():
        with open(observer_path, "r+b") as file:
            fcntl.lockf(file, fcntl.LOCK_EX, 1)

    cluster = start_cluster(1, 3, mount_options="no_leases")
    skew_path = restart_with_skewed_clock(cluster, work_directory)
    path, other_path, observer_path = (mount / "lock.mdb" for mount in cluster.mounts)
    process_id = cluster.get_process_id("mount", 0)
    with start_steps(use_table(path)) as run_first_step, start_steps(use_table(path)) as run_second_step:
        assert [run_first_step() for _ in range(3)] == [0, 0, 1]
        assert run_second_step() == errno.EAGAIN
        run_first_step()
        time.sleep(0.5)  # The release of a description is asynchronous.
        os.kill(process_id, signal.SIGSTOP)
        pause_time = time.monotonic_ns()
        try:
            wait_for_other_locks()
            with start_steps(use_table(other_path)) as run_other_step:
                assert [run_other_step() for _ in range(3)] == [0, 0, 1]
                kill_processes([cluster.get_process_id("mount", 1)], signal.SIGTERM)
            wait_for_other_locks()
        finally:
            resume_with_old_clock(process_id, skew_path, pause_time)
        assert run_second_step() in (errno.EAGAIN, errno.EIO)


def test_mount_without_leases_is_current_after_a_pause(start_cluster, work_directory):
    cluster = start_cluster(1, 3, mount_options="no_leases")
    guest, other, observer = cluster.mounts
    skew_path = restart_with_skewed_clock(cluster, work_directory)
    (other / "shot").mkdir()
    (other / "shot/frame").write_text("old")
    time.sleep(2.5)  # The file becomes old enough for a lease.
    old_time = (other / "shot").stat().st_mtime_ns
    for _ in range(50):
        assert observe_tree(guest) == ("old", 3, False, old_time)

    process_id = cluster.get_process_id("mount", 0)
    os.kill(process_id, signal.SIGSTOP)
    pause_time = time.monotonic_ns()
    # The restart loses the recalls, as a link that is down does.
    cluster.control_server("kill", 0, 1, 2)
    cluster.control_server("start", 0, 1, 2)
    cluster.wait_for_heal()
    (other / "shot/frame").write_text("newer")
    (other / "shot/absent").mkdir()
    cluster.wait_for_heal()
    new_time = (other / "shot").stat().st_mtime_ns
    assert new_time != old_time
    # The mtime lags for other mounts. One that reads the shards can see it before the others do.
    time.sleep(MAX_DIRECTORY_TIME_LAG_SECONDS)
    wait_until(lambda: (observer / "shot").stat().st_mtime_ns == new_time, "the new mtime")
    resume_with_old_clock(process_id, skew_path, pause_time)
    assert observe_tree(guest) == ("newer", 5, True, new_time)


@pytest.mark.skipif("hypervisor" not in Path("/proc/cpuinfo").read_text(), reason="needs a virtual machine")
def test_guest_reads_no_old_data_after_a_pause_by_default(start_routed_cluster, work_directory):
    cluster = start_routed_cluster(mount_count=2, is_never_paused=False)
    guest, other = cluster.mounts
    skew_path = work_directory / "skew"
    skew_path.write_bytes(struct.pack("qq", 0, 0))
    cluster.kill_process("c0")
    cluster.start_process("c0", ["env", f"LD_PRELOAD={MENDFS_BINARY.with_name('libskewed_clock.so')}",
                                 f"CLOCK_SKEW_FILE={skew_path}"])
    wait_until(guest.is_mount, "the mount")
    (other / "frame").write_text("old")
    time.sleep(2.5)  # The file becomes old enough for a lease.
    with open(guest / "frame", "rb", buffering=0) as file:
        for _ in range(50):
            assert os.pread(file.fileno(), 3, 0) == b"old"
        cluster.processes["c0"].send_signal(signal.SIGSTOP)
        pause_time = time.monotonic_ns()
        try:
            cluster.drop_packets(["c0"])
            (other / "frame").write_text("new")
            with skew_path.open("r+b") as skew_file:
                skew_file.write(struct.pack("qq", 0, time.monotonic_ns() - pause_time))
        finally:
            cluster.processes["c0"].send_signal(signal.SIGCONT)
        try:
            with pytest.raises(OSError) as raised:
                os.pread(file.fileno(), 3, 0)
            assert raised.value.errno == errno.EIO
        finally:
            cluster.set_rules()
