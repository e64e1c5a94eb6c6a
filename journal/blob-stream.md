# Bulk copies follow the source's disk

**Problem.** Audits walk the files in key order and copied each file's blobs by key. Keys are hashes, so on a hard disk each blob was a seek, and eight
threads of such reads queued ahead of every request. The simulated disk could not show this until it had a queue and a seek time (`tests/support/simulated_device`).

All figures are from `BlobStreamTest`, on simulated disks of 160 MB/s and 8 ms, one seed each. Its copies are 64 to 256 MiB, so fixed costs weigh more than in production.

## Options

| option | verdict |
|---|---|
| The source sends all its segments, with a durable cursor for each source | Reasoned. It fits a rebuild only: a catch-up needs a start position, two sources need a partition of disks that differ, and compaction moves blobs behind the cursor. |
| The receiver looks up each missing blob's location, and sorts them in a table | Reasoned. A row for each of billions of blobs, and the pages of every file must arrive first, by key. |
| **Runs: start at a missing blob and continue while the disk yields others** | Chosen. A run ends where an earlier one began, so random starts need about ln(n) runs. The audit rows are the only state, so a restart resumes. A catch-up reads only the part that it missed, and scattered misses back off to reads by key. |

A window is listed first and fetched second. Sending it at once would waste a window at the end of each run, which a slow link cannot afford, and would send a rejoining server blobs that it has.

| MB/s on hard disks | runs disabled, reads by key sorted and merged | with runs |
|---|---|---|
| 2 MiB frames: idle; under load | 85; 63 | 130; 82 |
| frames in 4 KiB pieces: idle; under load | below 1; below 1 | 121; 72 |
| files of 32 KiB, idle | 2 | 124 |

Real servers on tmpfs, one run each on a machine with a load average of 50 to 70: with the `seek_latency` shim on both sources, 128 MiB in 4 KiB pieces took 12.6 s from the
target's start before, and 2.1 s after. Without seeks the runs were slower than the old 32 MiB of concurrent reads: 696 against 793 MB/s for 1 MiB blobs, and 261 against 478 for 4 KiB pieces.
A source verifies one window at a time on one thread, and the receiver's loop selects each blob. Reading the next window ahead on the source is the next thing to try.

## What went wrong on the way

- **Lookups on the source.** It first looked up each blob, to leave out garbage. With a cold index that is a seek for each, and the copy fell below 1 MB/s. It now compares the window's share of blobs with the segment's
  live share, and looks up only if much must be garbage. The receiver still reads a record and an audit row for each file, so its index must be cached. It has just written it.
- **Two runs in step.** The first two waiting audits are neighbours on the disks, so both sources read the same windows and each delivered half. A second run now starts at a random waiting blob, and a run ends when another takes a third of its blobs.
- **Small reads to protect latency.** I expected 1 MiB reads to shorten calls. Under load they gave 43 and 56 MB/s, against 56 and 68 with 2 MiB. A call makes up to ten accesses in a row, and each waited for one background read and its seek.
  Reads of 4 MiB with a pause after each amortize the seek, and let a call pass whole. A pause of 3/4 of the read gave 54 MB/s for 4 KiB pieces, 1/3 gave 64, and 1/4 gave 67, with calls of at most 82, 75 and 91 ms.
  That varied from 62 to 72 MB/s with unrelated changes of timing, so a read now has 6 MiB: 75 MB/s and 145 ms.
  Some calls of 224 to 306 ms that I blamed on the copy came from the load alone, on a cold index.
- **Page faults.** A fresh buffer for each window took 41% of a real source's time, and replies of 8 MiB doubled the time of the receiver's loop. The source now reuses its buffer, and a transfer is several requests of 1 MiB.
- **The scrub** took a third of a hard disk beside the copy, partly because it read large batches twice. It now slows down when the budget has other users.

## Limits

- The pages of a file beyond the latest 1,024 are read back from the receiver's disk for its audit, at a seek for each 512 extents.
- A blob is not split, so 1 MiB queues for 84 ms on a link of 100 Mbit/s.
- Files with one copy are copied by key, unless they are at least three quarters of the backlog.
- After a rebuild no run starts until every file has its audit row.
