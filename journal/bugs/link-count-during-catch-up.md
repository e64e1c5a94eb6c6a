# A directory's link count returned to an old value during a catch-up

**Found by** the random simulator, and two independent model-run tests on real processes.

**Symptom.** `st_nlink` was 52 in place of 2, 25 s after the last `rmdir`, until the catch-up reached those entries.

**Cause.** The count came from the replica with the latest changes, or was trusted if two replicas agreed. A replica that catches up has the latest changes first, and two that have each missed another change can agree.

**Fix.** Each reply names the peers that lack old records of its sender. The count comes from a replica that another one does not name. If there is none, or two such replicas contradict each other, the publisher and `opendir` count the shard's entries. A count that cannot be established within half an interval is published as unknown, and the link count is then 1. A fingerprint of the names was rejected: it needs a recount of old rows, and only detects the case.

**Test.** `LinkCountTest`. One of its four cases, a `mkdir` that one replica has missed, passes without the fix too.

**Cost.** One byte in each reply. Scans happen only in shards with subdirectories, while the replicas lag behind each other.

**A regression, found by the promise check.** After a restart of all servers, a mount returned the link count 1 after its own `mkdir`, until the next publication. A `stat` now counts the entries whenever the count is unknown, so only a shard without a quorum, or a concurrent change by the same mount, still gives 1. For a very large directory, each client may therefore scan it while its replicas lag behind each other.

**A second regression, found by simulator seed 893.** The reply to a concurrent `mkdir` of the same client made the count unknown again before the `stat` used it. The `stat` then counts those shards itself, so only a shard without a quorum gives 1.
