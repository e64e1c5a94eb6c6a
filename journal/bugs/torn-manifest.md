# A power cut tore RocksDB's MANIFEST, and the server discarded its store

**Found by** an independent model-run test with a write cache under ext4: the MANIFEST had its new size and zeros in its last record, and the intact store was rebuilt.

**Cause.** RocksDB tolerates a short last record, but not one with a wrong checksum.

**Fix.** If the index does not open, the MANIFEST is truncated at its first unwritten sector, and opened again. An earlier checkpoint is safe: the replay fails if a segment or ingested rows are missing.

**Tests.** `TornManifestOpensAtThePreviousCommit`, `test_manifest_with_an_unwritten_tail_keeps_the_store`. **Cost.** None.

**Regression of this fix, found by** an independent model-run test before the release: a server that 8e6d415 had rebuilt voted with 347 of over 16,000 records after an upgrade with one zeroed
MANIFEST sector. The replay detects missing ingested rows by `kCheckRowCount`, which a log of disk format 1 lacks. The MANIFEST is now truncated only if the superblock has format 2, and the
format is raised only after the index has opened, so neither a restart nor `adopt` defeats the check. `ZeroedManifestTailOfDiskFormat1IsCorruption` failed without the change.
The cost: a MANIFEST that a power cut tore under an earlier release still causes a rebuild, as it did there.

**What remains.** `server recover` first opens the index read-only, and so refuses a torn MANIFEST until the server has started once: `test_recover_accepts_a_manifest_with_an_unwritten_tail`.
