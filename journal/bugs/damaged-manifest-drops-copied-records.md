# A damaged MANIFEST dropped the records that a rebuild had copied

**Found by** two independent model-run tests. After one flipped bit, a rebuilt server voted with about 100 of 4,021 records, and `status` was healthy.

**Cause.** RocksDB takes a damaged last record of its MANIFEST for a torn write, and opens the previous checkpoint. Replay repeats everything but ingested rows, which are in no log.

**Fix.** After each ingestion the log gets the table's row count (record type 10). A replay that finds another count reports corruption, and the server rebuilds.

**Tests.** `IndexWithoutTheCheckpointOfAnIngestionIsCorrupt`, `test_rebuilt_server_detects_a_truncated_manifest`. **Cost.** Disk format 2.
