# After `server recover`, servers deleted intact files before `repair` could run

**Found by** a model-run review, and shown on real processes by an independent model-run test of the known bugs.

**Symptom.** About 12 s after a recovery from a stale survivor, 10 to 22 of about 550 intact frames were deleted. Removing a revived temporary name deleted the published frame, also on a healthy set.

**Cause.** Both leave an inode without links that still has a name. The survivor had a first link's intent without its receipt, or a revived name shared its link with the current one. Servers delete such an inode after 10 s.

**Fix.** The survivor's member keeps the cause `kRecovery` until `repair` has finished and proposes the next epoch. Meanwhile the set deletes no orphan, and an inode that loses a name of that set records its slot,
so that its own set waits too. The membership carries the mark because every client and server already learns it. A flag that all sets poll would have let one set's outage stop all deletions.

**Not covered.** The mark ends if the survivor is replaced before `repair`. It does not follow a revived name that is first renamed to another set. `recover-keys` and `adopt` set none.

**Tests.** `RolledBackSetTest.FileWhoseLinkWasUnsettledSurvivesUntilRepair`, `RemovalOfARevivedNameKeepsTheFileOnAnotherSet`. **Cost.** Those files keep their space until `repair`. One tagged field.

**Follow-up: an unlink during `repair`.** An independent model-run test of `repair` removed revived names after the first walk had checked the final ones, and 32 or 33 of 56 frames were deleted.
Only that walk restored links. Now the kept name of each shared link is checked again after the second walk, and the scan for unnamed files restores a link that an entry still holds.
Tests: `RolledBackSetTest.UnlinkOfARevivedName*`, which both failed before. Cost: one more read for each such file.
An unlink that preceded the first walk and stayed unsettled until `repair` had ended still deleted the file. The scan now settles such receipts, and then checks their files (`UnsettledUnlinkOfARevivedNameKeepsTheFile`). The manual still says to run `repair` before clients remove or rename anything.

**Follow-up: a revived name that moves.** After a rename to a set that awaits no repair, its removal recorded nothing, and the file was deleted under its current name.
A rename out of such a set now records the slot before its commit, unless the file was just created. The inode had room for one slot, so with two recovered sets the file was deleted as soon as the recorded one was marked as repaired;
it now lists one for each set. Clearing the marks of all sets together was rejected, because those are separate Paxos instances. A removal also records the slot if the link is already gone, as after a lock holder's own update.
Tests: `RevivedNameTest`, `TwoRevivedNamesTest`. Cost: until `repair`, one more update of the inode for a rename of an older file to another set.
