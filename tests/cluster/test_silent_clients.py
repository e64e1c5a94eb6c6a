"""What a frozen or dead mount keeps."""

import contextlib
import fcntl
import os
import signal
import time

from posix_support import open_descriptor

# Above the lifetime of an orphan that is not open, and the timeout of a lock.
SILENCE_SECONDS = 18


def test_a_frozen_mount_keeps_its_open_files_and_uncontended_locks(cluster):
    first, second = cluster.mounts
    (first / "frame").write_bytes(b"frame")
    process_id = cluster.get_process_id("mount", 1)
    with open_descriptor(second / "lock") as locked:
        fcntl.flock(locked, fcntl.LOCK_EX)
        with open_descriptor(second / "frame") as replaced:
            os.kill(process_id, signal.SIGSTOP)
            try:
                (first / "frame.tmp").write_bytes(b"next")
                (first / "frame.tmp").rename(first / "frame")
                time.sleep(SILENCE_SECONDS)
            finally:
                os.kill(process_id, signal.SIGCONT)
            assert os.pread(replaced, 9, 0) == b"frame"
            assert os.write(locked, b"held") == 4


def test_a_dead_mount_loses_its_lock_while_the_servers_are_separated(start_routed_cluster):
    cluster = start_routed_cluster(mount_count=2)
    holder = os.open(cluster.mounts[0] / "lock", os.O_RDWR | os.O_CREAT)
    fcntl.flock(holder, fcntl.LOCK_EX)
    cluster.set_rules(*(f"ip saddr {{{source}}} ip daddr {{{destination}}} drop"
                        for source in cluster.servers for destination in cluster.servers))
    cluster.kill_process("c0")
    with contextlib.suppress(OSError):
        os.close(holder)
    time.sleep(SILENCE_SECONDS)
    with open_descriptor(cluster.mounts[1] / "lock") as contender:
        fcntl.flock(contender, fcntl.LOCK_EX | fcntl.LOCK_NB)
