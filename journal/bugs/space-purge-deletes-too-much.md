# The purge for space repeated itself, or never started

**Found by** independent model-run tests of projects, of slot moves, of the operator's commands and of a studio's programs.

**Symptom.** After the keeper's restart, or beside a second keeper during a move, twice as many items were deleted. Between `adopt` and `repair` the whole trash went, and freed nothing.
With another program's file on a disk, writes gave ENOSPC beside a full trash. A writer that filled the last 10% of a set within 20 s got ENOSPC too.

**Cause.** The keeper took purged files for used space until their deletion, and bridged that with a pause in its own memory. It believed the fullest member even if that had missed the deletions, and ignored foreign files. It read its own copy of a moved slot to decide that it was in charge.

**Fix.** The purge deletes no more than is needed, and only what frees space.

- `MeasureFreeSpaceRequest` returns a replica's space less foreign files, with closed orphans and the blobs of deleted files counted as free. The replica scans its work tables for those only while it is short of space. An open orphan is not free if it is being written, as by `put`, or has stayed open for 10 s. Before that it is, because clients report a close late.
- A member that a peer reports as lagging is ignored. A set that awaits `repair` is not purged.
- A claim in the registry's inode admits one purge, and the next after 8 s of uptime. The purge renews it and measures again each second, and that can only lower its goal.
- A file with several items goes at the turn of its youngest, because the earlier ones free nothing.
- A file that a client has open is skipped.
- The keeper must own the registry's slot.
- A write or create in a project that meets a full set with a trash waits for the purge. Outside projects it still fails at once, as it does for 10 s after any removal.

**Test.** `SpacePurgeRuleTest` with each rule removed, `SpacePurgeTest`, and the five scripts.
**Cost.** On a set that stays full beside a trash, one call of each client in 5 minutes takes 28 s to fail. During an upgrade, a set is purged for space only once two of its members know the request.
