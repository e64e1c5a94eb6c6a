# The row of a tombstone that was learned again erased a later record

**Found by** the simulator in CI. Seed 4461 of `detects_removal_of_TimersStopWithoutQuorum` aborted at 3137179 on the erasure of an absent row. The disabled rule does not guard that code.

**Cause.** A row of the tombstone queue from the current boot is trusted without a read, unless its key has been overwritten since. A drop counted as an overwrite only if its row was of the unverified kind.
But a replica can drop a tombstone, learn it again from a peer, and drop it again through an older row of the trusted kind. The newest row then still vouched for it.
Its drop crashed the server, or erased this replica's copy of a record that had been created meanwhile.

**Fix.** Each drop that needed a read counts as an overwrite.

**Test.** `RowOfATombstoneThatWasLearnedAgainErasesNoLaterRecord`. The seed passes. The bug was not reproduced on real processes.

**Cost.** At most one further read for such a key.
