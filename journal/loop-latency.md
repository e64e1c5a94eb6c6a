# Nothing on the event loop waits for the disk

**Problem.** Repair must not delay a call by more than 200 ms, and every call waits for the current turn of a server's loop. Three things made turns long:

- A lookup that missed RocksDB's cache read the disk on the loop. On a disk that seeks, 20 of them stop the server for 160 ms. Repair evicts that cache.
- Repair prefetched its rows, but each checkpoint discarded them, and the rest of the batch was then read on the loop.
- A checkpoint copied the carried work tables on the loop.

Nothing measured a turn, so a slow call could not be attributed to the server or to the machine.

## Index reads

| option | result |
|---|---|
| Make `Store::Get` a coroutine | Not built. An accept's mutations are atomic because it never suspends, and it reads rows between them. |
| Run the handler, and abort at a miss | Not built. The miss can come after the first mutation. |
| Read every row that the key filter admits on a thread | Not built. Guards and shard summaries are hot rows of the index, so most publishes would pay two wake-ups. |
| **List the rows first; take them from the block cache, or else on a thread** | Chosen. |

`TryLoadRow` asks the key filter, the overlays and RocksDB with `kBlockCacheTier`. For a new name that adds one probe of the filter for each row. If it fails, `PinRows` reads on a thread.
A pinned copy shows the row below the overlays, and a checkpoint updates it, so one mechanism serves requests and repair. Small tables that are read at
arbitrary points are copied whole at the start.

- The list of rows can drift from the code that reads them. The simulator therefore aborts on a read of a row that is not loaded, and a real server counts it.
  Its index answers from the cache only for rows that were read since their commit, and has false positives.
- That check found a gap in the first version: a row that only the overlay holds needs no copy, until its erasure removes the entry and a false positive
  sends the next read to the index.
- An accept pins its rows *before* it recalls leases. A wait after the recall would let a new lease in.
- RocksDB reads table files under its mutex during an ingestion, and a reader takes that mutex after each change of the file set. The loop does not call it meanwhile. I
  did not measure that stall.

In the simulator, with 20 cold lookups queued on a disk with 8 ms seeks, a cached lookup takes under 1 ms (`SimulatedColdIndexTest`).

## Checkpoints

One set on tmpfs at 4,000 to 6,000 publishes and unlinks a second, on a shared machine, so only processor time counts. The log of long turns showed 13 to 30 ms
in foreground tasks, on each server at the same moment. `perf` samples within those turns were in the copy of the carried tables. The checkpoint's thread now builds that copy and
frees the old overlays, and the loop only applies the changes made meanwhile. One further run at 6,000 a second had no such turn. Its longest, of 12 to 19 ms, handled input
on an overloaded set.

The first version waited for the job that frees the overlays, and a test of a full log failed. The checkpointer no longer waits for it.

A late checkpoint delays the log, and so every request, once the overlays reach twice their limit. Repair now stops installing records at the limit itself.

## One budget

"Busy" was a request within 10 ms for the blob copy, and a mutation within 2 s for the compactor and the scrub, which repair itself caused. It is now about ten
client requests a second (`storage/background_budget`). One window of bytes in flight covers all background I/O. An idle server's window is 50 ms of the disk's measured
rate, because the former 32 MiB are 200 ms on a hard disk. The store still asks whether its *rows* have stopped changing, to decide if compaction is worthwhile, and the
scheduler still shortens its step by the length of a turn.

## The first traced scenarios

Release build of `86f7d87`, one run each, on an otherwise idle virtual machine with 32 AMD EPYC cores. The probe saw at most 21 ms of scheduling delay and 23 ms for a sync. The host
counted 60 to 107 s of waiting for its processors in runs of 78 to 150 s, so shorter delays were frequent.

| scenario | offered/s | slowest publish, ms: healthy; each fault | slowest call | limit |
|---|---|---|---|---|
| `corruption --fixed-rate` | 1,250 | 41; 28, 46, 44, 37, 35, 37, 36 | 35 | 50: met |
| `server-fault --fixed-rate` | 1,250 | 60; 39, 23, 73, 142, 67 | 125 | 50: **missed**, also when healthy |
| `server-fault` | 4,842 | 288; 114, 229, 235, 201, 234 | 199 | 200: **missed**, also when healthy. Cut off at 150 s, before its `fsck`. |

- The call of 125 ms had two rounds of 65 and 54 ms. The two longest background turns of that run took 63 and 54 ms, all of it processor time. At the higher load such turns reached 141 ms.
  Reading the code gave one step of that size: the sweep of tombstones listed the rows of 256 queue rows at once, each with hundreds of tombstones. It now takes one row at a time.
  **That cause is inferred, and the runs were not repeated.**
- The calls of 194 to 199 ms are long chains of reads of 1 to 5 ms each, which suggests contention for a raced name, not a stall. They are not fixed.
- A server that starts or replaces its store has turns of 60 to 86 ms without processor time. They delayed no publish beyond 46 ms. I did not find what they wait for.

The step controller and the thread that writes replies remain. Removing either needs alternating runs on a quiet machine.
