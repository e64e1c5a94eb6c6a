# A transient read error made the import delete the last copies

**Found by** an independent model-run test of import-waits-for-space.md. After 32 failed reads of an intact segment that was set aside, the segment was deleted, and a file was lost.

**Cause.** An unreadable block read as zeros, and the pass counted as complete.

**Fix.** A segment with a read error stays. Its readable blobs are imported, and it is read again every 23 s while the import is needed. Segments that were read whole are skipped.

**Test.** `TransientReadErrorDeletesNoSegmentThatWasSetAside`. The original script passed in two runs.

**Cost.** A segment with a bad sector keeps its space until the whole old store is deleted.
