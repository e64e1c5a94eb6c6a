# A fetch revived a record whose tombstone the index had lost

**Found by** the simulator's seed 400514683 at `4cee4ac`: `fsck` found a removed directory's guard on one server only.

**Cause.** Server 2 lost a tombstone to a damaged index block. Server 1, which had missed the deletion, offered its older record in a digest, and server 2 fetched it.
Both peers then dropped the tombstone, because server 2 had confirmed it earlier. The restoration of the key found no record on them, and kept the fetched one.

**Fix.** `FetchRecords` takes a lost key only from a peer that is known to have held the lost version. The missed log already refused such keys.

**Test.** The seed, in `regression_seeds.txt`. The bug was not shown on real processes.

**Cost.** Such a key gets its record only at its restoration. It was refused until then before, too.
