# What bounds durable pieces on one disk

**Problem.** 32 threads that write frames of 1,280 KiB in pieces of 8 KiB reach about 70 frames/s on 12 servers that share a disk. GlusterFS, which syncs no piece, reaches 136.

All figures are three alternating runs on an idle virtual machine with 32 cores and ext4 without a journal, with growing blobs and before the faster record layer.
The rates are `bench/compare.py --workloads frames-x32`, which verifies every byte. The disk's counters are those of the busiest second, and its write requests include the syncs.

## The bottleneck is the disk's request rate

A throwaway program wrote with `O_DIRECT` and `fdatasync`, one file for each thread.

| syncs/s | first write to allocated blocks | overwrite |
|---|---|---|
| 1 thread, 12 KiB | 3,144; 3,096; 2,908 | 6,558; 5,696; 5,842 |
| 12 threads, 40 KiB | 7,414; 10,080; 9,708 | 12,984; 13,466; 13,346 |
| 12 threads, 80 KiB | 6,954; 9,520; 9,570 | 11,864; 12,792; 13,692 |
| 12 threads, 512 KiB | 2,920; 3,994; 3,092 | 3,658; 4,802; 3,504 |
| write requests for a sync | 3.5 to 4.0 | 2.0 to 2.4 |

The size hardly matters up to 80 KiB. The disk takes about 33,000 requests a second, and a first write also writes the extent tree and the inode. The cluster makes exactly that many, with a fifth of the disk's bandwidth. So padding is no bottleneck.

| variant | frames/s | write requests/s | MiB/s |
|---|---|---|---|
| before | 74, 79, 70 | 31,100 to 33,300 | 360 to 408 |
| **zero fill of 1 MiB while batches average at most 128 KiB** | **92, 94, 91** | 26,800 to 27,400 | 796 to 807 |
| group commit: wait up to half a sync's time for the writers of the previous batch | 68, 77, 77 | 20,000 to 23,900 | 313 to 391 |
| the same with a whole sync's time, for three quarters of them | 77, 86, 76 | 18,400 to 22,600 | 349 to 402 |
| half a sync's time, and AIO instead of the log's thread up to a latency of 4 ms | 85, 70, 63 | 17,500 to 24,600 | 291 to 406 |
| before, on tmpfs | 194, 207, 178 | | |

**Roofline.** Each thread has one piece in flight, so the rate is 32 divided by a piece's latency. On tmpfs a piece takes 1.0 ms. With twelve logs an overwrite takes 0.9 ms, and a piece also waits for the batch before its own.
Without that wait the limit is 32 / 1.9 ms, or 103 frames/s. 136 frames/s allow 1.44 ms, so they need a shorter path outside the disk, or a disk for each server.

## Choice

The zero fill, for 24% more frames. It doubles the bytes written while batches average 16 to 128 KiB, as it already did below that. On a disk that is short of bandwidth the batches grow, and the fill ends.
Its effect on other workloads was not measured. By the first table it pays up to about 290 KiB on this disk: a first write costs 160 µs more, in which the disk writes that much.

**Wrong guess.** I expected group commit to double the rate, because the writers of a set form two groups that wait for each other. It saved a third of the requests, and spent the saved time waiting: the writers return over a whole millisecond,
and the third replica is out of step with the two that answered. It was not tried together with the zero fill.

**Not built: zeroing the next segment on another thread.** It writes the same bytes, and only takes one fill out of every 24 batches here. A write of zeros that is late would erase acknowledged batches, so it needs a handover between the threads and a test of its own.

## One pass for the copy and both parities

`Batch::Encode` adds each 16 KiB to the block parity right after copying it, and derives the parity sector from that block, instead of two further passes over the batch.
Process CPU for a blob of 1 MiB (`store_benchmark blob` on tmpfs, a loaded machine, alternating) fell from 1,983, 1,984 and 1,965 µs to 1,809, 1,761 and 1,922. For 8 KiB it was 17.6, 20.1 and 20.4 against 20.1, 21.7 and 20.6: no gain, and perhaps a small loss.

## Disk waits on the event loop

`io_submit` can finish a write and its flush before it returns, and `RWF_NOWAIT` does not cover that flush. Using the log's thread for nearly every batch, measured together with the group commit above, gave one publisher 290, 302 and 300 frames/s
against 286, 329 and 342, and 64 publishers 4,030, 2,890 and 4,116 against 4,140, 4,580 and 3,624. So the submission stays on the loop. It already moves to the thread once writes average 1 ms.
The first write to a disk that stalls, and a fault on the watermark's page, can still block the loop.
