# One zeroed sector after a power cut lost an acknowledged write

**Found by** a model-run review (torn-writes.md), and shown on real processes by an independent model-run test: server 2 was down, server 0 lost power after an append, one sector
of its last batch was zeroed, and servers 0 and 2 then served the file without the append.

**Cause.** Such a batch equals a torn one, and recovery discarded it.

**Fix.** Each batch of the log with records ends with the XOR of its other sectors. Recovery restores a single zeroed sector above the watermark. If the batch was torn after all, it
becomes durable without an acknowledgment, which is always allowed. A lost header is found by trying each size. The wait for the peers' agreement also has no timeout any more.

**Rejected.** A second sync for each batch doubles the latency of a write. A parity block of 4 KiB doubles the smallest batch, and with it the log that a full disk uses for each unlink.

**Tests.** `ZeroSectorInUnsealedLastBatchIsRestoredAfterPowerCut`, `ServerRepairsPeersThatCannotReachEachOtherBeforeItVotes`.

**What remains.** Several zeroed sectors, such as a whole block: see lost-writes-beside-lagging-peer.md.

**Cost.** Disk format 2, one pass over each batch, and 512 bytes, which add a block to one batch in eight. The speed was not measured. After a power cut a server does not vote until a
peer's catch-up has ended; the peers are a quorum meanwhile.

**Regression of this fix, found by** an independent model-run test before the release: the repair lost 8 of 10 acknowledged appends. It wrote the restored block with `SegmentFile::Write`,
which zeroes up to 256 KiB after the range on real files: the rest of the batch, and later batches. The simulated disk zeroed nothing, and the first script's batch had one block.
Recovery now uses `SegmentFile::Overwrite` for every write but its final empty batch; the log writer and the compactor only append. The simulated disk zeroes the 256 KiB too.
`ParityRepairKeepsTheRestOfItsBatchAndLaterBatches` runs on real files, and failed for each of its three batches without the change.

**Space.** Until compaction, a batch of 8,000 bytes takes three blocks in place of two: the 4 MiB disk of `SpaceReturnsOnFullDisk` holds about 300 such blobs at first, and over 350 as before once it is compacted.
The test now uses blobs of 7,488 bytes, which take two blocks, and again requires over 350 at first.
