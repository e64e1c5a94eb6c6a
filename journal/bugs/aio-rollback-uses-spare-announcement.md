# The rollback of a failed AIO write truncated other mounts' data

Found by an earlier model-run review, and shown on real processes by an independent test.

**Symptom.** After a `getxattr` of `security.capability` and a foreign append, an AIO write from a bad address deleted the appended bytes.

**Cause.** That `getxattr` equals the announcement of an `ftruncate`.

**Fix.** Each announcement updates the node. A truncation by handle to a size that may be the cached one is refused if its caller is in `io_submit`. If the call is unknown, it takes effect at the time
of the announcement, and so cuts no later append.

**Test.** `test_spare_announcement_admits_no_rollback`.

**Cost.** One read of the inode for each `ftruncate`, `fallocate` and `chown` of a file that is open for writing.

**Second fix.** The first compared the size before the update. For an unknown caller, 100 rollbacks beside an appender still lost over ten appends.
Such a truncation now takes the size inside its update, and changes only times and set-id bits: `test_rollback_cuts_no_simultaneous_append`.
The caller is also inspected if a `stat` has changed the cached size meanwhile. That race was found by reading, and one run did not show it. It costs each `ftruncate` one read of `/proc`.

**Left.** If a `stat` raises the cached size before an unknown caller's rollback arrives, the requests equal those of an `ftruncate` to the previous size, which must cut the append.
One run lost one append: `test_rollback_beside_stat_calls_cuts_no_append_without_thread_ids`.
