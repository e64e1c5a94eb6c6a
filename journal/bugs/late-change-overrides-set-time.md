# The settling of a dead client's change overrode a directory's set time

**Found by** an independent model-run test of suspected losses.

**Symptom.** After `put -a` was killed and rerun 3 s later, up to 11 directories had the time of the settling.

**Cause.** The server read that no time had been set, and stamped the entry again in another round. A `utimens` between the two was overridden.

**Fix.** Invariant: only a change of a name ends a set time. The server records the late time in the directory's summary, which moves the times that the names give, but no shard's state.
A second read after the stamp was rejected: a `utimens` can commit after it, and adding the stamp to the override can hide a real change. It needs feature level 1.

**Tests.** The script, and `LateChangeTest`, which also shows the bug at level 0. **Cost.** The settling of an overtaken change waits for the set of the directory's inode.
