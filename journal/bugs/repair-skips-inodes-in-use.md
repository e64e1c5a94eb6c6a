# `repair` succeeded although inodes in use had no name

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After a recovery, jobs kept writing to logs and directories whose names were lost. `repair` and `fsck` reported nothing for 6 to 8 of 24.

**Cause.** Both dropped a finding if the inode had a new version, because a rename may have hidden the name from their scans.

**Fix.** They ignore a new summary of a directory. A write still looks like a rename, so `repair` then fails, names the inode, and leaves the set's note. While that note stands, `fsck` ignores writes and reports the file. Without it, `fsck` still omits a file that changes, because a busy rename must not fail a healthy cluster.

**Test.** `RolledBackSetTest.RepairDoesNotIgnoreUnnamedInodesThatAreInUse`, and `test_repair_does_not_skip_an_unnamed_file_that_is_being_written` on real processes. **Cost.** `repair` must be repeated without the writer.
