# LMDB lost commits on two mounts, and after a mount's crash

- **Found by:** the project's own test of a lead from an independent model-run test of the clients. The lead itself, a rename of the database's directory, lost nothing in 9 runs.
- **Symptoms,** with LMDB 0.9.24:

  | steps | runs that lost commits |
  |---|---|
  | A process waits in `mdb_env_open` for another mount and then commits, and a third opens the database on the first mount. | 3 of 3 |
  | A mount is killed, and another opens the database 13 s later. | 2 of 5 |
  | On a mount in its own PID namespace, the database is opened again after another mount has renamed its two files. | 6 of 6 |

- **Cause:** A process that does not get the exclusive lock of the lock table trusts that table. Its mount took the mapping lock only at the first writeback, so two page caches each had a write mutex.
  After a crash, the stored table had an old transaction id, whose parity selects the meta page.
- **Fix:** `fuse/lmdb_locks`. The shared lock takes the mapping lock at once, and is refused unless the table was initialized on that node. The 5 s after a release admit a process whose local predecessor
  exits between its two lock requests; an eviction takes 10 s. The exclusive request is repeated once, so that it succeeds after evicting a dead mount.
- **Rejected:** Admitting the waiters one mount at a time. A waiter cannot tell whether the previous holder saved the table or was evicted by a third mount.
- **Tests:** `tests/cluster/test_lmdb_locks.py`. With LMDB itself, the three cases lost nothing in 3, 6 and 3 runs, and 300 short overlapping uses on one mount had no error.
- **Cost:** An open that has waited for another mount fails with EAGAIN. Each open needs one more read and lock request; that was not timed.
