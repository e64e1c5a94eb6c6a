# `repair` succeeded although inodes in use had no name

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After a recovery, jobs kept writing to logs and directories whose names were lost. `repair` and `fsck` reported nothing for 6 to 8 of 24.

**Cause.** Both dropped a finding if the inode had a new version, because a rename may have hidden the name from their scans.

**Fix.** They ignore a new summary of a directory. A write still looks like a rename, so `repair` then fails, names the inode, and leaves the set's note. `fsck` still omits such a file.

**Test.** `RolledBackSetTest.RepairDoesNotIgnoreUnnamedInodesThatAreInUse`. **Cost.** `repair` must be repeated without the writer.
