# A repaired directory ignored new changes in its times and link count

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After a recovery and `repair`, a `mkdir` changed neither `st_mtime` nor, for seconds, `st_nlink` in 4 of 12 directories.

**Cause.** The inode remembered higher weights than the recovered shards had, and a change counts only if it raises the weight. `repair` compared only the subdirectory counts.

**Fix.** `repair` also lowers the weights in the summary, and those stored with an explicit modification time, to the shard's.

**Test.** `RolledBackSetTest.RepairedDirectoryShowsItsNextChange`. **Cost.** None.
