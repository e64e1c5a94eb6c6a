# How the log reaches the disk

## Problem

A publish is several disk rounds in sequence, so the latency of a lone 4 KiB batch bounds a single thread's rate. Large
frames need the disk's full bandwidth at little CPU. The usual cure for the first, zeroing segments before use, halves the
second.

## Options

A throwaway program wrote and synced 2,000 blocks of 4 KiB, or 100 of 4 MiB, on an idle machine (32 AMD EPYC vCPUs, Firecracker,
ext4 without a journal). Three runs each, interleaved.

| 4 KiB, on the calling thread | median latency, µs | CPU, µs |
|---|---|---|
| direct, file grows | 148, 211, 246 | 66 to 99 |
| direct, `fallocate` only | 160, 164, 166 | 69 to 72 |
| direct, whole file zeroed first | 97, 103, 110 | 38 to 42 |
| direct, a write that passes the zeroed range adds 256 KiB of zeros | 95, 104, 104 | 36 to 42 |
| buffered, `fallocate` only | 228, 239, 246 | 95 |
| buffered, whole file zeroed first | 100, 109, 117 | 42 to 47 |

| 4 KiB, direct, zeroed, without blocking the caller | median latency, µs | CPU, µs | of that, the caller's |
|---|---|---|---|
| writer thread: `pwrite`, `fdatasync` | 188, 197, 209 | 96 to 108 | 27 to 33 |
| io_uring: write linked to fsync | 220, 231, 244 | 115 to 127 | 67 to 74 |
| io_uring: write with `RWF_DSYNC` | 99, 121, 124 | 22 to 26 | 22 to 26 |

The CPU of the last row leaves out the kernel worker that runs the sync.

| 4 MiB, `fallocate` only | MB/s | CPU per write, µs |
|---|---|---|
| direct | 1,830, 1,921, 2,596 | 200 to 313 |
| buffered | 289, 322, 454 | 8,100 to 13,100 |

The buffered figure is probably inflated by the first touch of guest memory, which is slow on that virtual machine.

## Wrong guesses

- A writer thread was expected to cost the event loop almost nothing. Waking it costs as much as submitting the write.
- A linked fsync in io_uring is slower than a thread, because it runs on a worker thread too.
- `RWF_DSYNC` is not always better. With a load average of 70 from compilers, the store's median was 565, 3,988 and
  3,998 µs with it, and 264, 1,138 and 1,946 µs with the thread. The likely cause is that the kernel's completion worker
  is bound to one CPU and waits there for a scheduler tick.

## Choice

- Direct I/O. Zeros are written ahead only while the average batch is at most 16 KiB ([later 128 KiB](durable-pieces.md)), so large blobs are written once.
- A batch of up to 128 KiB in allocated space is submitted from the event loop with `RWF_DSYNC`. While the moving
  average of such writes exceeds 1 ms, the thread is used for 250 ms at a time. (Backing off after any one write of 1.5 ms
  removed the loss at a load average of 80, but sent 85% of the batches to the thread at 45.)
- In the whole store (`store_benchmark blob --concurrency 1 --size 256`, load average 37, alternating runs), the median
  was 213, 220 and 222 µs against 227, 230 and 368 µs for the thread alone. Process CPU per batch was 49, 55 and 81 µs
  against 104, 107 and 126 µs, but the event loop's own share rose from 32–37 to 40–50 µs. The gain in latency is far
  below that of the idle machine above; the store itself has not been compared on an idle machine.
- The submission uses Linux AIO, not io_uring. Both reach the same direct I/O code, but `strace` shows the flags of
  `io_submit`, and default container profiles allow it.
- Larger batches go to the writer thread, and the next one is encoded on another thread meanwhile. With 1 MiB blobs
  the store wrote 739 MB/s at 0.46 ms of CPU per blob, when `fio` got 715 MB/s from the same shared disk (one run each).
- One batch is in flight at a time. That makes a valid header proof that all earlier batches were synced, which is how
  recovery tells corruption from a torn write.
- Foreground reads use the page cache. Replay, scrub and compaction bypass it.
