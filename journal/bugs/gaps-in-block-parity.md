# Gaps in the block parity

**Found by** an independent model-run test of the parity, on ext4 and XFS over a loop device that gave EIO for one sector until it was overwritten.
In each of the first four cases, one bad block beside a dead disk left the set without a quorum.

**The group of the checkpoint.** Replay starts at the checkpoint, which lies inside a parity group, but a group was found only by its exact start. Up to 1 MiB of log was therefore not restored.
The first batch now uses the group that contains it. The test is `BlockInTheGroupOfTheCheckpointIsRestored`. It costs a read of that group at each start.

| case | cause | fix | test |
|---|---|---|---|
| The last block of a table file is unreadable. | The kernel reads a partial block before it overwrites it. | After that write fails, truncate the block and append it. A crash in between leaves a short file, which the parity restores. | `test_unreadable_last_table_block_beside_a_dead_disk`, `test_interrupted_restoration_of_the_last_table_block_is_resumed` |
| `index/IDENTITY` is unreadable. | RocksDB fails on the read error. | Serve an empty file, which RocksDB replaces. | `test_unreadable_index_identity_is_replaced` |
| The first unused block of the log is unreadable. | The filler failed `CheckIsTorn`, also above a final watermark. | Zero the block if the log ends exactly at a final watermark and no later batch exists, before the watermark is reopened. | `test_damaged_first_unused_log_block_beside_a_dead_disk`, `UnreadableBlockEndsTheLogOnlyAboveAFinalWatermark` |
| `server recover` or `recover-keys` meets a zeroed table footer. | Only the salvage used the parity. | A read-only index restores blocks in memory, and a command that writes restores them on disk first. A salvage would change the store in a dry run. | `test_recover_restores_a_table_footer_except_in_a_dry_run` |

**Cost.** An offline command reads the whole index each time it opens the store, and a dry run keeps each damaged table file in memory.

**Limits.** After a crash, an unreadable first unused block still makes the store corrupt: the watermark may be stale, and the block may have held an acknowledged batch.

**Open: file data before the checkpoint** (`test_zeroed_block_of_checkpointed_data_beside_a_dead_disk`). A read or the scrub erases a damaged blob without trying the parity.
Trying it would need overwrites of a segment beside its writer, compaction and recycling, and would cover only the latest 16 segments, and of those before the checkpoint none after a restart. Parity for all data needs a new format. Neither was built.

**Open: a sector that the disk does not remap** (`test_log_sector_that_stays_unreadable_beside_a_dead_disk`). Replay reads the restored block from the disk again.
Keeping it in memory was not built: recovery deletes the parity before it writes the new one, so the block would need a durable copy until a checkpoint has passed it and its blobs have moved.

**The parity in the simulator.** An uncommitted change kept the superblock's backup and the log's parity, with groups of 16 KiB in half of the stores. A crash lost up to 3 of the latest parity updates, and a power cut up to 99 more and could tear one.
In seeds 1 to 12,000 at `4cee4ac`, recovery restored 1,961 blocks, and no seed lost data. One failed with a directory's link count of 1. The change alters the schedules of the existing seeds.

The cases that are left open above were later fixed, or proved impossible: see [destroyed-copies.md](../destroyed-copies.md).
