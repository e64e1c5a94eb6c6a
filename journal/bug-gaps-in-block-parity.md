# Gaps in the block parity (one fixed, four open)

**Found by** an independent model-run test of the parity, on ext4 and XFS over a loop device that gave EIO for one sector until it was overwritten.
In each of the first four cases, one bad block beside a dead disk left the set without a quorum.

**Fixed.** Replay starts at the checkpoint, which lies inside a parity group, but a group was found only by its exact start. Up to 1 MiB of log was therefore not restored.
The first batch now uses the group that contains it. The test is `BlockInTheGroupOfTheCheckpointIsRestored`. It costs a read of that group at each start.

**Open**, with no attempt and no test yet:

| case | cause | suggested fix |
|---|---|---|
| The last block of a table file is unreadable. | `RestoreTableFile` writes the short block through the page cache, so the kernel first reads it. | Write a whole block and truncate, or replace the file. |
| `index/IDENTITY` is unreadable. | `NewSequentialFile` substitutes only `CURRENT` and the MANIFEST. | Substitute this file too; nothing needs its content. |
| The first unused block of the log is unreadable. | The filler fails `CheckIsTorn`, also above a final watermark. | Accept it there. |
| `server recover` or `recover-keys` meets a zeroed table footer. | They do not call `SalvageDirectory`, as `adopt` does. | Call it. |
