# A zeroed block of the MANIFEST or sector of the log stopped a set beside a dead disk

**Found by** an independent model-run test (last-copies-set-aside.md). Server 2 had missed ten frames, the disk of server 1 was lost, and server 0 declared its store unusable.

**Cause.** The MANIFEST had no redundancy. Recovery also refused to restore a zeroed sector from the parity at or below the watermark.

**Fix.** After each sync of the MANIFEST, its new bytes go to a second file. A record that is damaged, unreadable or cut off is read from there if its CRC matches. The copy has only synced records, so it cannot
name a table file that is not durable. The parity now applies at any position; the batch's checksums verify the result.

**Tests.** `test_zeroed_manifest_block_or_log_sector_is_restored`, `DamagedOrTruncatedManifestIsRestoredFromItsCopy`, `ZeroedSectorOfADurableBatchIsRestored`. No test covers a read error in the MANIFEST.
Three tests of the other repairs now delete or truncate the copy, and `ZeroedDurableBatchIsCorruption` zeroes two sectors instead of one.

**What remained** until damaged-block-stops-set.md:

- A whole block of the log after the checkpoint. It can hold a whole batch, whose only other copy was on the dead disk. Nothing tells which keys that batch changed, so any answer could be outdated.
  Only a second copy of each batch's records would help. That doubles the log of small writes and changes the accounting of full disks, and was not tried. An empty batch has no parity either.
- The superblock, which has no copy. Not tried.
- An index that cannot be salvaged (docs/disk-format.md).

**Cost.** One buffered write for each sync of the MANIFEST, and its size again. The time was not measured.
