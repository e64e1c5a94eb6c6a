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

**Fix of that case.** Before a checkpoint that could take the blocks of the next compaction, the store compacts the index itself, and the log pauses if the disk runs out meanwhile. That slows the changes to the rate of the compaction.
This alone still failed, in 3 of 3 runs. A listing of the directory every 40 ms showed why: if a reader uses the inputs of a compaction when it ends, RocksDB deletes them only after the next one, so the disk held three copies of the index.
The store now makes RocksDB delete obsolete files before and after its compaction. The test then passed on its disk of 48 MiB.

**Cost.** In that test a compaction of 14 MB took about 0.2 s, and followed every one to six checkpoints. It starts only when the free blocks are fewer than the compaction's share of the reserve, four segments and the checkpoint.
An index that exceeds the free space is left to RocksDB's own compaction, as before; the reserve covers a whole index only up to 1 GiB.

**That fix failed on a busy machine**, in 4 of 6 concurrent runs. A trace of each measurement showed two causes.
While a checkpoint was slow, the log took the compaction's blocks, because it paused only at four segments. And one burst of 5.6 MB, probably from repair, grew the live rows beyond the free space.
Either way no compaction ever fitted again. Pausing the log as soon as it would take the compaction's blocks left 1 failure in 10 runs.
With twice the compaction's space in the reserve as well, since repair may take half of it, 12 of 12 runs passed at a load average of 400. The reserve grows by up to 1 GiB, or an eighth of a large index.

**It still failed**, in 1 of about 30 runs: [the log met a disk without free blocks](log-outgrows-free-blocks.md).
