# One damaged block stopped a set beside a dead disk

**Found by** independent model-run tests (damaged-manifest-stops-set.md, flipped-bit-after-log.md). Server 2 had missed ten frames, the disk of server 1 was lost, and server 0 declared its store unusable
after one zeroed block of its log or superblock, or one flipped bit in a table file's footer.

**Cause.** The parity sector of a batch lies in the batch, which can be a single block. The superblock and the table files had no redundancy.

**Fix.** Three files that earlier releases ignore, so the disk format stays 2.

- `log-parity` has the XOR of the blocks in each MiB of durable batches. A sum of block checksums finds the damaged block and verifies the result. Recovery computes the file again, which also covers a log of 0.2.0.
- `index/table-parity-N` is the same for a table file. It is tried before a salvage, so it also covers the rows that a salvage cannot lose.
- `superblock-backup` counts only for the superblock file whose identity it holds, so a restored backup still does not vote.

An outdated parity must not bring back a discarded batch over its successor. Recovery therefore deletes the file durably before it overwrites anything, and never replaces a valid header with another.
A table's parity is seeded with the file's identity, because RocksDB can reuse a number.

**Rejected.** A parity block in each batch doubles the log of small writes. A sync of the parity before each acknowledgment doubles their latency.

**Tests.** `test_zeroed_block_beside_a_dead_disk` and `test_flipped_bit_in_table_metadata_beside_a_dead_disk` were the expected failures, and now also read every frame.
Also `test_zeroed_block_in_each_table_file_beside_a_dead_disk` and `StorageParityTest`. The tests of the other repairs delete the three files first. The simulator's clusters run without them.

**What remains** (`test_two_zeroed_blocks_beside_a_dead_disk`). Two damaged blocks within one MiB, a missing file, and a block without parity: after a power cut before its writeback, on a disk without a free block,
or in a table file of 0.2.0 or of an adopted copy until its compaction. More redundancy moves this limit but cannot remove it. Beyond it, the lost batch existed only on this disk and the dead one, and nothing tells which keys it changed,
so any vote could deny an acknowledged write.

**Cost.** One more XOR and checksum pass over each batch and table file, a thread with at most 100 rounds of buffered writes a second, and two syncs at each start. Replay reads the blobs too.
Up to 4.3 MB for the log, and 0.4% of the index. The speed was not measured.

The cases that are left open above were later fixed, or proved impossible: see [destroyed-copies.md](../destroyed-copies.md).
