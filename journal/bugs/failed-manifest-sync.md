# One failed sync destroyed a store

**Found by** an independent model-run test of the storage layer: one EIO from the second `fdatasync` of RocksDB's MANIFEST in a checkpoint, and the server rebuilt.

**Cause.** The MANIFEST already names the table file when that sync fails, but the failed ingestion deletes the file.

**Fix.** The index's `FileSystem` does not delete a link to the file that is being committed. The next open deletes it if the MANIFEST lacks it.

**Test.** `test_failed_sync_of_the_manifest_keeps_the_store`. **Cost.** Two `stat` calls for each deleted table file.
