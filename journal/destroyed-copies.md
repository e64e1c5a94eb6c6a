# Damage beside a dead disk: what is restored, and what no algorithm can restore

A and B acknowledge a change while C is down. B's disk dies, and A's disk is damaged. Two rows of the known issues listed the damage that then stopped the set or lost file data.
Each trigger was sorted by one question: do the remaining bytes still determine the state?

## Triggers that destroy no copy

| trigger | why it stopped the set | fix | test |
|---|---|---|---|
| `CURRENT` is damaged beside two nonempty manifests, as after an open on a disk with one or two free blocks | Only a single manifest was trusted. | Each is opened read-only, and the one with the highest RocksDB sequence number is used. | `test_damaged_current_file_beside_a_second_manifest`, `..._a_torn_and_an_outdated_manifest` |
| `CURRENT` or the manifest is missing | RocksDB refused the directory. | The same choice; `manifest-copy-N` stands for a missing manifest. | `test_missing_redundant_file_beside_a_dead_disk` |
| the superblock is missing | Its backup counts only for the file whose identity it holds. | The watermark's own identity shows that the directory is no copy. | the same |
| a sector of the log stays unreadable after its overwrite | Replay read the restored block from the disk again. | The segment is copied to a new file, before the parity is replaced. | `test_log_sector_that_stays_unreadable_beside_a_dead_disk` |
| the same in a table file | The salvage dropped rows that the parity had just restored. | The table is copied to a new file. | `test_table_with_a_sector_that_stays_unreadable_is_copied` |
| the first unused block of the log is damaged, or the segment that would hold it is missing, after a crash of the process | Only a shutdown proved that it was unused. | The volatile watermark proves it too, because it advances before each acknowledgment. | `test_damaged_first_unused_log_block_beside_a_dead_disk`, `UnreadableBlockEndsTheLogOnlyAboveAnExactWatermark` |

**Wrong guess.** "The newest manifest that opens" is not enough: a failed open can leave a manifest with a higher number and an older state, and opening that for writing deletes the newer table files.
Keeping a restored block in memory was rejected earlier, because recovery replaces the parity.

**Cost.** Nothing without damage. A copy of a segment needs its size in memory and in free blocks; without them the store stays refused, and each start tries again.

## Triggers that destroy the last copy

Assumptions: C was down, so its disk does not depend on the change. B's disk is gone. The client that made the change has exited. The checksums have 64 bits.

**File data.** Take a block of 4 KiB in a blob that no log parity covers any more. What remains about it on A is the checksum of its chunk (8 bytes), the checksum of the whole blob if any (8), and the batch's parity sector (512).
That is at most 528 bytes about 4,096, so there are two contents X and Y of the block for which all of them are equal.
Run 1 writes X and run 2 writes Y. In both, the block is then zeroed. Every disk now has the same bytes in both runs, and every process the same state, so any algorithm answers a read in the same way.
X is wrong in run 2, and anything else is wrong in run 1. Only an error is right in both.

**Two blocks of one parity group, a block without parity, a missing segment or table file.** The same count holds: the group's parity and checksum sum (4,104 bytes), two batch parities and a few checksums are fewer than 8,192 bytes.
So two different pairs of batches leave the same bytes. The batches hold the keys too, so they can differ in which name was changed: run 1 replaces the file `x`, and run 2 the file `y`.
A set that served the old `x` would be wrong in run 1, and `y` in run 2. This holds for any name, so no name of the set can be served, and no list of the affected names exists.
More parity raises the number of blocks in this argument, and nothing else.

**The first unused block after a power cut.** Run 1: the log ends with batch N. Run 2: batch N + 1, of one block, is written, synced and acknowledged, and the power fails before the empty batch that follows 100 ms later, and before the
kernel has written the watermark and the parity. In both, that block then becomes unreadable. The disks are equal. A vote with batch N is wrong in run 2, where C has missed the change and B is dead.
A sync of the watermark before each acknowledgment would separate the runs, at twice the latency of every write, and a damaged watermark beside that block would join them again.

**Second check.** A second, model-run check found the three arguments right, with these corrections. They also assume that no mount has the bytes in its cache, and that A has no older copy in a compacted segment.
Counting shows only that some two pairs of batches leave the same bytes. That they can differ in any chosen name needs enough file data in them to match the parity and the checksums, which no reader can exclude.
"No name" is too strong for a key that a later, intact batch has rewritten, but the set cannot list its other keys, so it still must not vote.

**What users get.** A read of the range gives EIO, and `fsck` prints the path and the bytes (`test_zeroed_block_of_checkpointed_data_beside_a_dead_disk_gives_an_error`).
A store that has lost batches does not vote, so calls give EROFS (`test_two_zeroed_blocks_beside_a_dead_disk_give_an_error`). `server recover` on C then prints when C was last known to be up to date.

**The border of the proof.** The count for file data holds from two wrong sectors of one batch on: 1,024 bytes against 528. One wrong sector is determined by the batch's parity sector, and one block by the log's block parity while
that covers it. At first only recovery used either, and a read or the scrub erased such a blob. Now they XOR the parity into each sector of the first bad chunk in turn, keep the result that the writer's checksums accept, and write the blob to the log again.
Cold segments had no parity sector; they now have one, at 512 bytes for up to 4 MiB. The index does not hold the start of a blob's batch, so the search goes backwards to the nearest valid header, and forwards from there with headers restored from the parity.
Overwriting the sector was rejected: the log may still be writing that file, and a sector that has failed once is a poor target. Two limits are choices, not proofs: the intact chunks of a blob (at most 1 MiB) are erased with it, and a few flipped bits in different sectors are not searched for.

## The time in `server recover`

C cannot know what it missed, but a change that it lacks is in the backlog of both peers. It already polls their status for free space, which has the age of that backlog.
It stores its own wall time minus that age, at most every 30 s, so the printed time is up to 30 s too early.
The newest change time among its records would be wrong: a catch-up delivers the newest changes first. The time of its last log write would be wrong too, because a returning server writes before it has caught up.

A new set first stored the time at once. That one write changed the schedule of `KnownIssueRestartBlocksNoCallFor200Milliseconds`, whose longest call in the 20 s *before* any fault became 319 ms, against its limit of 200.
The first time is now stored after one interval, which restores the old schedule and fixes nothing: at two thirds of the capacity, that limit holds only in some schedules even without a fault.

## Required rows that are absent

`DamageInAnyTableBesideADeadDiskLosesNothing` failed for about 1 seed in 400. Its damage spared the replica's metadata, but could span the keys of the two lists of losses, which are usually absent.
The salvage cannot tell an absent list from a destroyed one, and refuses. In a real index these keys share a block with the replica's metadata, whose destruction is fatal anyway, so the simulated damage now spares all three.
A counter for each list would prove its absence. It was not built, because stores of earlier releases lack it.
