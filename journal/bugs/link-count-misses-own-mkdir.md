# A link count lacked a mkdir that one replica had just missed (partly open)

- **Found by** a directed simulator test, which was written for the restarts that peers do not notice.
- **Symptom.** The fastest restarts gave no wrong count in 120 attempts at six timings. A lost accept did: in 4 of 20 attempts, the link count lacked the client's own `mkdir`.
- **Cause.** Replica A misses the `mkdir`. Eight later changes push it out of B's list, and a ninth reaches A before B. A then has the later list, and B does not yet report it as lagging, so A's count wins.
- **Fix.** For 2 s, a client remembers which replicas have not acknowledged its change of a subdirectory. If only those have the chosen count, it takes the count of the two others. With only two replies the count is unknown,
  so it asks the third replica or counts the entries.
- **Test.** `UnreportedLagTest.LinkCountShowsOwnMkdirThatOneReplicaHasJustMissed`. The bug was not shown on real processes.
- **Left.** Another client does not know the acknowledgments (`KnownIssueOpenedDirectoryCountsAMkdirThatOneReplicaHasJustMissed`). It gets the same two replies if the ninth change is an `rmdir`, and A's count is right.
  Three different replies also keep the old rule if two of the replicas have left out an acknowledgment.

## Cost, and two stricter rules

Clients each repeat `mkdir` and `stat` ten times in one shard with 2,000 files, in the simulator and without faults. Each figure is the scans of that shard in one run, and the mean time of a `stat`.

| the count is unknown | 20 clients | 200 clients | 400 clients |
|---|---|---|---|
| as before | 0, 0.01 ms | 4, 7 ms | 8, 10 ms |
| **as above** | | 19, 24 ms | 59, 14 ms |
| also with three different replies | 0, 0.01 ms | 285, 11 ms | |
| whenever the counts differ and the list is full | 18, 0.4 ms | 405, 15 ms | |

The last rule passes both tests. It was left out, because a scan grows with the directory, and a healthy farm would run hundreds of them at the start of a job.
