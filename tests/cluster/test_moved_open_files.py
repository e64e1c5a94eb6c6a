"""What programs hold on a mount survives the move of every slot to an added set."""

import errno
import fcntl
import mmap
import os
import shutil
import subprocess

from local_cluster import run_mendfs
from posix_support import expect_errno, open_descriptor


def test_open_files_locks_mappings_and_programs_survive_a_drain(start_cluster):
    cluster = start_cluster()
    holder, other = cluster.mounts
    for name in ("unlinked", "locked", "mapped"):
        (holder / name).write_bytes(b"old")
    shutil.copy("/bin/sh", holder / "program")
    with (open_descriptor(holder / "unlinked") as unlinked,
          open_descriptor(holder / "locked") as locked,
          open_descriptor(other / "locked") as contender,
          open_descriptor(holder / "mapped") as mapped,
          mmap.mmap(mapped, 3, prot=mmap.PROT_READ) as mapping,
          subprocess.Popen([holder / "program", "-c", "read line; echo finished"], stdin=subprocess.PIPE,
                           stdout=subprocess.PIPE) as program):
        (other / "unlinked").unlink()
        fcntl.flock(locked, fcntl.LOCK_EX)
        assert mapping[:] == b"old"

        cluster.add_set()
        run_mendfs("set", "drain", "--config", cluster.config, 0)
        cluster.wait_for_rebalance(timeout_seconds=280)
        cluster.control_server("kill", 0, 1, 2)

        os.pwrite(unlinked, b" and new", 3)
        assert os.pread(unlinked, 100, 0) == b"old and new"
        with expect_errno(errno.EWOULDBLOCK):
            fcntl.flock(contender, fcntl.LOCK_EX | fcntl.LOCK_NB)
        fcntl.flock(locked, fcntl.LOCK_UN)
        fcntl.flock(contender, fcntl.LOCK_EX)
        with open_descriptor(other / "mapped") as writer:
            os.write(writer, b"new")
        assert mapping[:] == b"new"
        with expect_errno(errno.ETXTBSY):
            os.open(other / "program", os.O_WRONLY)
        assert program.communicate(b"\n")[0] == b"finished\n"
    assert sorted(os.listdir(other)) == ["locked", "mapped", "program"]
    assert os.statvfs(other).f_blocks > 0
