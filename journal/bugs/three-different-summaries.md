# Three different lists of changes were published for ever

**Found by** the random simulator (seed 126400329 at 8e6d415).

**Symptom.** A set never became idle, and rewrote a directory's inode in every interval.

**Cause.** A replica adopted only a list on which two agreed. Each of the three had another one, although their entries were equal.

**Fix.** If all three answer, none lags and no two agree, each merges the others' changes that are older than the history lifetime.

**Test.** `SummaryConvergenceTest.ThreeDifferentListsConverge`.

**Cost.** None.
