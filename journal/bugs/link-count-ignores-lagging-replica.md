# A directory's link count ignored a replica that knew better

- **Found by** the simulator, in 2 of 40,000 new seeds: 200008199 and 200037748.
- **Symptom.** Right after a read of its shards, a directory's link count lacked an acknowledged `mkdir`.
- **Cause.** The count came from a replica that no peer reported as lagging. Such a report covers only old changes, and may be outdated. In the first seed that replica lacked a recent `mkdir`
  which the other reply had. In the second, the two other replicas agreed on another count.
- **Fix.** In both cases the count is unknown, so the entries are counted.
- **Tests.** `ShardSummaryTest.CountIsUnknownIfTheOnlyCurrentReplicaIsContradicted`, and the two seeds, which failed without the fix. It was not shown on real processes.
- **Left.** Two replies with equal counts that each lack another concurrent `mkdir` give a low count until the next summary, which is within the promised 2 s.
- **Cost.** A scan of the shard if replies differ in both their counts and their changes.
