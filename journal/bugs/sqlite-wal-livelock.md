# SQLite's WAL mode livelocked on two mounts

Listed among the [known issues](../../docs/known-issues.md).

**Symptom.** Six processes made 15 commits on two mounts, against 205 on one.

**Cause.** The mapping lock was taken at the first save. By then, connections on both mounts could hold the index's shared lock, so both saves failed, and overlapping connections kept that error.

**Failed attempt.** An `open` for writing waited up to 1 s for the descriptors that had the error. The numbers above are with that wait, which is gone again.

**Fix.** No request shows in advance that a file will be shared memory, so the mount recognizes SQLite's documented protocol: a lock of byte 128 of a `-shm` file takes the mapping lock at once.
A second mount gets `SQLITE_BUSY` before it maps the index. Other programs that use a mapping as shared memory still get the lock at their first save.

**Test.** `tests/cluster/test_sqlite_contention.py`. Three runs gave 115, 105 and 145 commits on two mounts, against 112, 92 and 116 on one, at a load average above 100.

**Cost.** Up to two more lock requests for each process that opens the database. A mount whose connections always overlap keeps the others out, as before.
