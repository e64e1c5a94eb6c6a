# A set that was full of small files could not be emptied

**Found by** an independent model-run test of the storage layer: on disks of 200 MiB, 11,085 of 24,893 unlinks failed, and the stores reopened every 4 s.

**Cause.** Each checkpoint spans all keys, so a compaction of level 0 rewrites the whole base level, of up to 512 MiB. The reserve had an eighth of the index for that.

**Fix.** The reserve has the index's size, up to 1 GiB, or an eighth if that is more.

**Test.** `ReserveCoversACompactionOfTheWholeSmallIndex`. A cluster test on disks of 96 MiB passed without the fix too, and was dropped; the original script needs two minutes.

**Cost.** Up to 0.9 GiB of each disk's capacity. A small disk holds about half as much metadata.

**Still open**, as an independent model-run repetition of that script found (`test_attribute_changes_do_not_fill_a_disk_that_is_full_of_metadata`).
Attribute changes and unlinks need no reserve, but their checkpoints add table files. Once these exceed the rest of the reserve, the compaction no longer fits, and further checkpoints take every block.

**Tried.** With twice the index's size in the reserve, the test passed on a disk of 80 MiB, where it had failed, and still failed on 48 MiB (one run each). That only moves the limit, and was dropped.
A fix must slow those changes to the rate of the compaction, or compact by key range. Neither was built.
