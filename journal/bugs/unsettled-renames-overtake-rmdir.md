# Unsettled renames hid an rmdir from its directory's times

**Found by** the simulator: seed 999575 at 3137179, without faults.

**Cause.** An `rmdir` is stamped before it waits for leases. Nine later changes passed it meanwhile, but two were renames to another directory, which a shard lists only once they are settled.
The replies therefore showed the `rmdir` as the eighth change, and the client did not stamp it again. Readers already counted the two renames, so for them the times did not change.

**Fix.** For the change of a subdirectory's entry, each unsettled outgoing rename counts as a later change.

**Test.** `UnsettledRenamesCountAsOvertakingTheRemovalOfADirectory`. The seed passes at that commit with the fix. The bug was not reproduced on real processes.

**What remains.** A file's change can be overtaken in the same way, but only between its stamp and its accept. The same rule for files was not tried:
a directory of temporary names always has such renames, and each change in it would take a second round.

**Cost.** One more round for such a change.
