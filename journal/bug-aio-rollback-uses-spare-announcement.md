# The rollback of a failed AIO write truncated other mounts' data

Found by an earlier model-run review, and shown on real processes by an independent test.

**Symptom.** After a `getxattr` of `security.capability` and a foreign append, an AIO write from a bad address deleted the appended bytes.

**Cause.** That `getxattr` equals the announcement of an `ftruncate`.

**Fix.** Each announcement updates the node. A truncation by handle to a size that may be the cached one is refused if its caller is in `io_submit`. If the call is unknown, it takes effect at the time
of the announcement, and so cuts no later append. For such a caller, an append within the truncation's own round trip can still be cut.

**Test.** `test_spare_announcement_admits_no_rollback`.

**Cost.** One read of the inode for each `ftruncate`, `fallocate` and `chown` of a file that is open for writing.
