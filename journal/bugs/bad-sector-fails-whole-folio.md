# One bad sector counted as many damaged blocks

**Found by** an independent model-run test of the block parity, on ext4 and XFS over a device with one pending sector.

**Symptom.** After `cat` or a backup had read a table file, its parity did not restore the sector. The store was unusable, or a salvage dropped 611 rows.

**Cause.** Readahead allocates large folios. One with a bad sector stays cached, and each later read within it reads the whole folio again and fails.
The MANIFEST, the log's parity, segments that were set aside, and cached reads of blobs had the same mistake. The last erased intact blobs.

**Fix.** After a device error, a read drops the file's cached pages, and is repeated without readahead.

**Tests.** `test_table_block_in_an_unreadable_folio_is_restored` and `test_intact_blob_in_an_unreadable_folio_beside_a_dead_disk`, which emulate the folio.

**Cost.** One more failed read of each bad block, and the file's cached pages.
