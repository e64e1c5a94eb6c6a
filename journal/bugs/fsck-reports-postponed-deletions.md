# `fsck` reported postponed deletions

**Found by** an independent model-run test of the operator's tools.

**Symptom.** Between `server adopt` and `repair`, each removed file was a problem.

**Cause.** The check for overdue orphans ignored the mark of a pending repair.

**Fix.** While any set has the mark, orphans are only counted.

**Test.** `FsckAcceptsPostponedDeletions`. **Cost.** None.
