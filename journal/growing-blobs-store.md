# Growing blobs in the store

**Problem.** Each `write` was a blob with an index row, so a frame of 1.3 MB in pieces of 8 KiB had 162 rows, and a server of 25 TB up to 550 GB of index. The records and the padding around
the pieces added 19 to 57% to the log, and stayed on a busy server, whose compactor takes only segments that are a quarter live. [growing-blobs.md](growing-blobs.md) has the protocol.

## The row

A blob's row is the list of its fragments' locations, 16 bytes each. A blob of one fragment thus has the row and the log record of disk format 2, and costs what it did.

| option | verdict |
|---|---|
| Variable-length differences, about 6 bytes a fragment | Reasoned. An accept asks for the size up to three times, and each would decode the list. The saving lasts only until the join, and the index's last level is compressed. |
| A row for each fragment | That is the old cost. |
| **Fixed locations, at most 256** | Chosen. The limit bounds a row at 4 KiB, and lets pieces of 4 KiB fill a blob. |

Replay reads no index, so an erasure logs the whole previous row, 0.2% of the bytes for pieces of 8 KiB. An append logs only its fragment, unless a checkpoint has taken the row from memory.

## Checksums

The plan wanted checksums that end at fragment borders on the wire. That was not needed: a range already has one checksum for the part of each 16 KiB chunk that it covers, so an append is a range, and is stored as it arrives.
A read across a border copies the parts, computes the chunk's checksum, and then verifies the writer's checksums over the *copy*. If one fails, it spoils the new checksum, so the receiver refuses the bytes. That hashes those chunks three times, about 0.1 ms for a MiB.

## The join

The compactor writes a moved blob as one fragment. Joining only the fragments within the victim needs no other reads, but a writer with one piece in each segment would never be joined. So it gathers the whole blob, in steps of 32 MiB that are sorted by location;
32 concurrent writers then make sequential reads. It reads the victim twice, for its records and for the data. A nearly full store joins only within the victim: the fragments that it pulls out of other segments free nothing until those are evacuated,
and a victim with one piece of each of 1,000 blobs would take a GiB.

A busy store waits 2 to 4 minutes. Without that, a slowly written blob is copied again after each checkpoint, and temporary files are copied before their deletion. A source also pauses while a peer copies its log in order: a wiped peer makes the sources idle, so they would start to move the blobs just then.

In `StorageAppendTest.IdleStoreJoinsEachBlob`, 32 MiB in pieces of 8 KiB end as 32 locations and under 1.01 bytes of segments for a byte.

## The bulk copy

| option | verdict |
|---|---|
| Runs skip fragments, and audits copy them by key | A catch-up is exactly the part of the log that is not joined yet, and would be a seek for each piece. |
| The source gathers each blob that starts in a window | Reasoned. With 32 writers a window of 8 MiB has 8 beginnings, spread over 32 MiB: four times the reads, and a lookup for each blob, which [was fatal before](blob-stream.md). |
| The source keeps fragments until their blob is complete | Reasoned. Memory for every concurrent writer, and it needs the index to know that a blob is complete. |
| **A window lists ranges, and the receiver appends them** | Chosen. The source joins the adjacent fragments within a window, and reads its log once. The receiver's blobs have about five fragments. |

A run that starts among concurrent writers first meets ranges whose beginnings the receiver lacks. They count as neither gain nor loss, and a later run takes them from the size that the receiver has.

| MB/s of a rebuild, simulated, one seed each | a blob for each piece | joined | not joined yet | whole frames |
|---|---|---|---|---|
| hard disks, pieces of 4 KiB | 118 | 134 | 103 | 136 |
| the same under load | 59 | 88 | | 93 |
| solid-state disks | 1,066 | 1,189 | 997 | |
| a gigabit link | 105 | 110 | | |

The copy has 160 MiB. Before the join, a sixth of the log is records, and two runs that meet both read the 30 MiB over which the blobs are spread; that cost does not grow with the copy.

**What failed.** With joined blobs the gigabit link first fell to 96 MB/s. A transfer of 20 ms was then one request of 1 MiB, so nothing overlapped its latency, and the second source spent its runs on the small files of the load.
A transfer now has one more blob, and a further run starts at a blob that is drawn by size. The two were not measured apart. The old layout was at the edge of its test too: a parity sector in cold batches, 512 bytes in 4 MiB, moved it from 118 to 111 MB/s through the schedule alone.

## Costs and limits

- Damage that the parity cannot restore first erased up to 1 MiB, where it had erased one piece. Beside a dead disk that lost intact writes.
  A cluster test showed it, and was first changed to write backwards. [Gaps](gaps-in-blobs.md) fixed it.
- Until the join, a read of a MiB is 128 reads on four threads, and one more copy.
- Pieces of 32 KiB or more are joined only when their segment is sparse, so their row keeps up to 32 locations.
- The import from a store that was set aside takes the cold segments first and the log in order. A fragment whose beginning it lacks is stored behind a [gap](gaps-in-blobs.md).
