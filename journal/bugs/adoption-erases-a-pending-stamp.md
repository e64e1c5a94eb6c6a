# A replica erased the stamp of a change that could still be chosen

- **Found by** reasoning about the simulator's failures in [directory times](../directory-times.md).
- **Symptom.** A replica that alone had stored a change with a stamp older than 30 s erased that stamp from its shard's list (10 of 10 changes in the
  simulator). If each replica did so in turn, the directory's times missed the change. It was not reproduced on real processes.
- **Cause.** Adopting the list of the two peers took the age of a stamp as proof that its change would never be chosen.
- **Fix.** The publisher erases such a stamp only if both peers are known to hold all records that the replica had when it first saw the difference,
  and a later read of their lists still lacks it.
- **Test.** `SummaryConvergenceTest.ReplicaKeepsAnOldStampWhoseRecordItsPeersLack`.
- **Cost.** A stamp that was never chosen stays for at least one more publication.
