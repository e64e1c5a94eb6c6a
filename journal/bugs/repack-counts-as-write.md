# A repack counted as a write, and a lock as new bytes

**Found by** two independent model-run tests, of the caches and of recorded histories.

**Symptom.** With `cached_reads`, the reader of an unchanged frame got ESTALE or SIGBUS after a repack and any later rename or `chmod`. `get` had the same comparison. Beside another mount's locks or appends, a sequential reader fetched 5,300 MiB for 100 MiB.

**Cause.** The content version describes the layout of the bytes, and the read cache compared the version of the whole register.

**Fix.** The *write version* is the content version that the latest write, hole or resize has produced. A merge or repack stores it in the inode, beside the content version that it leads to, and the pair counts only while that is the current one.
**Invariant:** equal write versions have equal bytes. `HasSameBytes` is now the one comparison of cached descriptors, `get` and archives.

A counter that each write increments was rejected. A writer of the previous release would keep it unchanged, so it would need a feature level, and the bug would last until the finalization. The pair ends by itself at any write, and ordinary files do not have it.

The read cache compares the pages and edits that overlap a chunk. Their blobs are immutable, so that also holds across appends and `server recover`, after which a content version can repeat.

**Tests.** `WriteVersionChangesOnlyWithTheBytes`, `CachedChunksOutlastAppendsAndNewAttributes`, and the reproducers `cached_reader_stale_after_repack`, `cached_descriptor_stale_without_write` and `readahead_fetched_again_after_each_lock` (157 MiB for 119 MiB).

**Cost.** About 70 bytes in the inode of a file that has been merged or repacked. A merge still makes a reader fetch its readahead again.
