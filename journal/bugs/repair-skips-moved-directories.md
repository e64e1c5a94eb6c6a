# `repair` succeeded although it had skipped a moved directory

**Found by** a model-run review of `repair`.

**Symptom.** A client moved a directory into a part of the tree that the walk had passed. Lost shards, a wrong `..` and a second name below it stayed, and the set no longer awaited a repair.

**Cause.** Only the walk checks directories, and nothing checked that it had seen them all.

**Fix.** Before it clears a set's mark, `repair` verifies by scans that each directory has exactly one name, that a walk has checked it under that name, and that its parent agrees.
A directory whose inode changed during those scans, or that has the receipt of a rename, is unverified. Any unverified directory causes another pass, and after five the command fails and names it.
Repeating the walk until no directory at all has moved was rejected: a busy cluster would never get there, whereas a verified directory stays verified.

**Test.** `MovedDuringRepairTest`. On real processes, with 40 directories moved during the walk, a second `repair` found 32 problems before the fix and none after it. **Cost.** Four more scans after a recovery, about 130 bytes for each directory, and usually a second pass while clients create or move directories.
