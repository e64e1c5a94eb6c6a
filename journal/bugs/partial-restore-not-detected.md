# A backup that rsync restored over the directory voted

**Found by** an independent model-run test of the operator's tools: after `rsync -a --delete` of a backup, a read returned older data than was acknowledged.

**Cause.** Only the superblock held its file's identity. It never changes, so rsync skips it.

**Fix.** The watermark holds its own identity too. A restore either replaces that file, which makes the store a copy, or keeps it, and the log then ends below the watermark.
Rewriting the superblock at each start was rejected: it misses the backup of a running server, and needs a free block.

**Tests.** `CopiedWatermarkIsStaleUnlessAdopted`, `test_restore_that_keeps_the_superblock_is_detected`. **Cost.** Disk format 2.
