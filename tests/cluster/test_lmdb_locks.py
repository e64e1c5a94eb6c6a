"""The locking protocol of LMDB admits the processes of one mount, and none with an outdated lock table."""

import errno
import fcntl
import os
import signal

import pytest

from kernel_support import mount_in_pid_namespaces, start_steps
from lmdb_table import TABLE_MAGIC, use_table
from local_cluster import kill_processes
from posix_support import requires_shared_mappings

pytestmark = requires_shared_mappings


@pytest.mark.sanitized
def test_processes_of_one_mount_share_the_table(mounts):
    path = mounts[0] / "lock.mdb"
    with start_steps(use_table(path)) as run_first_step, start_steps(use_table(path)) as run_second_step:
        assert [run_first_step() for _ in range(3)] == [0, 0, 1]
        assert [run_second_step() for _ in range(3)] == [errno.EAGAIN, 0, 2]


@pytest.mark.parametrize(("name", "magic", "expected_code"), [
    ("lock.mdb", TABLE_MAGIC, errno.EAGAIN), ("jobs-lock", TABLE_MAGIC, errno.EAGAIN), ("jobs-lock", 1, 0)])
def test_table_of_another_mount_is_not_trusted(mounts, name, magic, expected_code):
    with start_steps(use_table(mounts[0] / name, magic)) as run_first_step:
        with start_steps(use_table(mounts[1] / name, magic)) as run_second_step:
            assert [run_first_step() for _ in range(3)] == [0, 0, 1]
            assert run_second_step() == errno.EAGAIN
            run_first_step()
            assert run_second_step() == expected_code
    with start_steps(use_table(mounts[1] / name, magic)) as run_step:
        assert [run_step(), run_step()] == [0, 0]


def test_table_is_shared_after_a_foreign_rename_without_thread_ids(start_cluster):
    with mount_in_pid_namespaces(start_cluster(mount_count=0)) as (mount, other):
        (other / "old-lock").touch()
        with start_steps(use_table(mount / "old-lock")) as run_old_step:
            assert [run_old_step() for _ in range(3)] == [0, 0, 1]
            os.rename(other / "old-lock", other / "new-lock")
            with start_steps(use_table(mount / "new-lock")) as run_new_step:
                assert [run_new_step() for _ in range(3)] == [errno.EAGAIN, 0, 2]


def test_table_stays_locked_for_a_process_whose_predecessor_exits_between_its_locks(cluster):
    path, other_path = (mount / "lock.mdb" for mount in cluster.mounts)
    with start_steps(use_table(path)) as run_first_step, start_steps(use_table(path)) as run_second_step:
        assert [run_first_step() for _ in range(3)] == [0, 0, 1]
        assert run_second_step() == errno.EAGAIN
        run_first_step()
        with start_steps(use_table(other_path)) as run_other_step:
            assert run_other_step() == errno.EAGAIN
        assert [run_second_step() for _ in range(3)] == [0, 2, None]
    with start_steps(use_table(other_path)) as run_other_step:
        assert [run_other_step(), run_other_step()] == [0, 0]


def test_table_of_a_dead_mount_is_initialized_again(cluster):
    first_path, second_path = (mount / "lock.mdb" for mount in cluster.mounts)
    with start_steps(use_table(first_path)) as run_step:
        assert [run_step() for _ in range(3)] == [0, 0, 1]
        os.kill(cluster.get_process_id("mount", 0), signal.SIGKILL)
    with start_steps(use_table(second_path)) as run_step:
        assert [run_step(), run_step()] in ([errno.EAGAIN] * 2, [0, 0])
    with start_steps(use_table(second_path)) as run_step:
        assert [run_step(), run_step()] == [0, 0]


def test_table_of_a_stopped_mount_is_not_trusted(cluster):
    first_path, second_path = (mount / "lock.mdb" for mount in cluster.mounts)
    with start_steps(use_table(first_path)) as run_step:
        assert [run_step() for _ in range(4)] == [0, 0, 1, None]
    with open(second_path, "r+b") as file:
        # Waits for the release of the first mount's mapping lock.
        fcntl.lockf(file, fcntl.LOCK_EX, 1)
    with start_steps(use_table(second_path)) as run_holder_step:
        with start_steps(use_table(first_path)) as run_waiter_step:
            assert [run_holder_step() for _ in range(3)] == [0, 0, 1]
            assert run_waiter_step() == errno.EAGAIN
            kill_processes([cluster.get_process_id("mount", 1)], signal.SIGTERM)
            assert run_waiter_step() == errno.EAGAIN
    with start_steps(use_table(first_path)) as run_step:
        assert [run_step(), run_step()] == [0, 0]
