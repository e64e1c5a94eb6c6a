# An evicted holder truncated its successor's file

Found by an earlier model-run review, and shown on real processes by an independent test.

**Symptom.** `ftruncate`, `fallocate` and `copy_file_range` through a second descriptor succeeded after the eviction of a POSIX lock.

**Cause.** These requests name no lock owner.

**Fix.** The fence also has the `fcntl` locks of the calling process, found by `tgkill` with signal 0. For a caller in another PID namespace, it has those of all such callers.

**Test.** `test_evicted_posix_holder_changes_no_file`.

**Cost.** One system call for each process that has a lock.
