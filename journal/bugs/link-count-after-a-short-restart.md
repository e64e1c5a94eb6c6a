# A directory's link count was wrong after a short restart

- **Found by** an independent model-run test of the directory link counts. 8e6d415 has it too.
- **Symptom.** For 0.3 to 0.9 s after one server's restart, the mount that changed a directory saw a link count such as 4 for 10.
- **Cause.** A server reported a peer as lagging only once it had a missed log for it, or a backlog of 2 s. A restarted replica with the newest change, but without earlier ones, therefore supplied the count.
- **Fix.** A peer also counts as lagging from when it is seen not to vote until a sweep has confirmed it.
- **Tests.** `LinkCountTest.AbsentReplicaIsReportedAsLaggingWithItsFirstMissedChange`. The original load showed wrong counts in 2 of 4 runs without the fix, and in 0 of 5 with it.
- **Cost.** More scans of shards in the second after a restart, if no current replica answers.
- **Left.** Peers poll each other once a second, and a restart takes at least the lease's second, so the fastest restarts can still pass unseen. [A later test](link-count-misses-own-mkdir.md) found no wrong count after them.
