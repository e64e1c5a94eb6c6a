# A power cut tore RocksDB's MANIFEST, and the server discarded its store

**Found by** an independent model-run test with a write cache under ext4: the MANIFEST had its new size and zeros in its last record, and the intact store was rebuilt.

**Cause.** RocksDB tolerates a short last record, but not one with a wrong checksum.

**Fix.** If the index does not open, the MANIFEST is truncated at its first unwritten sector, and opened again. An earlier checkpoint is safe: the replay fails if a segment or ingested rows are missing.

**Tests.** `TornManifestOpensAtThePreviousCommit`, `test_manifest_with_an_unwritten_tail_keeps_the_store`. **Cost.** None.
