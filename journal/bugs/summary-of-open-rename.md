# A directory's inode kept the summary of an open rename

**Found by** the random simulator (seeds 122000941 and 126701085 at 8e6d415).

**Symptom.** The times that `stat` returned differed for ever from those after `opendir`.

**Cause.** One replica still had the intent of a rename out of the directory, so the published weight was lowered by one. The others cleared their marks, and that replica lost its disk before it published the outcome.

**Fix.** A replica keeps or sets its mark while a peer's count of open renames differs from its own.

**Test.** `SummaryConvergenceTest.TheOutcomeOfARenameIsPublishedAfterALostDisk`.

**Cost.** At most one more publication after a rename between directories.
