"""A mount whose clock stops while it is paused, as in a virtual machine."""

import os
import signal
import struct
import time

from local_cluster import MENDFS_BINARY, kill_processes, run_command, wait_until


def observe_tree(mount):
    return ((mount / "shot/frame").read_text(), (mount / "shot/frame").stat().st_size,
            (mount / "shot/absent").exists(), (mount / "shot").stat().st_nlink)


def test_mount_without_leases_is_current_after_a_pause(start_cluster, work_directory):
    cluster = start_cluster(1, 3, mount_options="no_leases")
    guest, other, observer = cluster.mounts
    skew_path = work_directory / "skew"
    skew_path.write_bytes(struct.pack("qq", 0, 0))
    kill_processes([cluster.get_process_id("mount", 0)])
    run_command("env", f"LD_PRELOAD={MENDFS_BINARY.with_name('libskewed_clock.so')}",
                f"CLOCK_SKEW_FILE={skew_path}", MENDFS_BINARY, "cluster", "up", cluster.directory,
                "-o", cluster.mount_options)
    (other / "shot").mkdir()
    (other / "shot/frame").write_text("old")
    time.sleep(2.5)  # The file becomes old enough for a lease.
    for _ in range(50):
        assert observe_tree(guest) == ("old", 3, False, 2)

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
    # A directory's link count lags for every mount except the one that has changed it.
    wait_until(lambda: (observer / "shot").stat().st_nlink == 3, "the link count is published")
    with skew_path.open("r+b") as file:
        file.write(struct.pack("qq", 0, time.monotonic_ns() - pause_time))
    os.kill(process_id, signal.SIGCONT)
    assert observe_tree(guest) == ("newer", 5, True, 3)
