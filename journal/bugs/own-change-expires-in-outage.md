# A client's own change left its directory's attributes in a long outage

**Found by** the simulator's seed 400256082 at `4cee4ac`: right after an outage, a directory's link count still counted a subdirectory that the same client had removed.

**Cause.** A client merges its cached shards into a directory's attributes until the servers have published them. It dropped them after 10 minutes, but an outage can delay the publication for any time.

**Fix.** An agreed shard that the client has changed stays valid until the inode has a later read of it, or its set has a new epoch. Only a recovery or an adoption can undo a chosen change, and both raise the epoch.
A directory is not evicted for its age while one of its sets has no quorum. The cache's limit of 4,096 directories still holds, so a client that uses more during the outage sees its change only when other clients do.

**Test.** `OwnChangeShowsThroughAnOutageAboveTheShardCacheLifetime` got the count 2 instead of 3 without the fix. The seed passes. On a real mount, 6 of 23 directories had lost a subdirectory from their count after 610 s without the fix, and none with it.

**Cost.** 16 bytes for each cached shard, and no request.
