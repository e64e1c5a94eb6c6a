# A read of the shards lost a stamp that the cache evicted

- **Found by** regression seed 400256082 at `eba3e0b7`: "the mtime differs from that of #153 without a change". It passed at `52b2ffcd`.
- **Symptom.** A client created a name just before its set lost the quorum for 2.1 s, which exceeded the seed's `GetShardCacheLifetime` of 1.2 s. After the outage it read all shards,
  and `stat` lacked its own create. The next read and `stat` included it. Both reads got the same replies, and the same version of the inode.
- **Cause.** `ReadAvailableShards` passes the cached stamp as `known_clock`, so `FindLatestStamp` skips that change and returns an empty stamp. `ShardCache::RecordStamp` then evicts expired directories,
  including this one, whose outage has ended. The read had succeeded, but neither the cache nor the inode's unpublished summary had the stamp.
- **Fix.** `ReadAvailableShards` copies the cached stamps before the reads, and records them again afterwards. That adds no request.
- **Other options**, not built. Exempting the touched directory from eviction is insufficient, because a use of another directory can evict it during the read.
  Ignoring the cache in `known_clock` would read entries to decide changes that the client already knows to be chosen.
- **Test.** The seed's trace is identical with and without the fix up to the final check, so it passes on the same schedule. The 258 regression runs and seeds 1 to 1,500 pass. There is no scripted test.
