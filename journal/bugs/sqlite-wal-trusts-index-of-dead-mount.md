# SQLite's WAL mode lost the commits of a mount that had crashed

Found by an independent model-run test with real programs.

**Symptom.** A process that opened the database about 10 s after the crash lost the committed rows.

**Cause.** `F_GETLK` reported the dead mount's shared lock, so SQLite trusted the stored index, which was old. The locks were then evicted by its `F_SETLK`.

**Fix.** `F_GETLK` prefers a mapping lock, which is exclusive. Its eviction removes the other holders of its client, its release removes those whose own release has failed, and a stopping mount
releases it last. A non-blocking request that has evicted it fails once. Two mounts could still trust one index if both joined before either had a mapping lock; see `sqlite-wal-livelock.md`.

**Test.** `test_lock_test_reports_a_mapping_in_use_until_all_its_locks_are_gone`.

**Cost.** That one EAGAIN.
