# A scan of the index ended early and reported success

**Found by** an independent model-run test of the storage layer, on an index above 64 MiB. A listing returned 2 of 24 frames and `rmdir` then deleted
the others. With one flipped bit in the first block of a table file, 400 of 400 reads returned old data.

**Cause.** RocksDB 7.8.3 (fixed upstream in 8.7) drops a whole level, with status OK, when the first read of that level's next file fails. A cache miss of a
bounded scan is such a failure. No test had two table files in one level, and the simulator has no RocksDB.

**Fix.** All reads start from `MakeReadOptions`, which sets `ignore_range_deletions`; RocksDB then does not take that path. The program creates
iterators in two places, `Scan` and `VisitKeys`. Listings, `rmdir`, the missed log, a learner's copy, the handover, `fsck`, the scrub, the salvage and the key
filter all read through those, and all of them end only on `is_last`. Table files now end at an eighth of `memory_bytes` (64 MiB by default, as before), so
`MENDFS_TEST_MEMORY_BYTES` gives any real-process test such an index.

**What an affected cluster may hold.** Records that one replica lacks (`fsck`: "lacks the newest version"), and files or entries of a directory that
`rmdir` removed (`fsck`: "the directory has entries but no name", "the links of the inode do not match its entries"). A file whose entry and inode are both gone leaves no trace.

**Tests.** The three cases of `RocksDbIndexTest` fail every time without the option. `test_listings_are_complete_with_several_table_files_in_a_level` covers
real processes, but also passes on the old build, whose files are larger.

**Cost.** None measured.
