# Design review

The problem: the modules were written in parallel by different authors, so the same rule could exist twice, and two
types could share a name. One such ODR violation had already happened. The reviewer had written none of the code.

## Method

- Read `include/` and `src/`, apart from the last few files of `src/runtime` and `src/storage` and the status page's
  assets, and the fixtures of `tests/` and `bench/`. The test bodies and the simulator were searched, not read.
- Ran a duplicate detector (runs of six lines). Of its 57 pairs, one was real: a Python thread context. Nearly all others
  were lists of constants, fields or options with the same shape. Every other duplicate below was found by reading.
- Scripts listed: type names that are defined twice, each module's includes, declarations without a caller, functions of
  58 lines or more, tests without an assertion keyword, and comments that end with a line of one or two words.

## Fixed

| finding | change |
|---|---|
| `mendfs::History` was a class of the monitor and a type of the simulator, and `unit_tests` links both libraries | `ChartHistory` |
| `mendfs::Operation` was a public class template and a struct of the simulator | `RecordedOperation`; `./dev lint` now fails if two headers define one name |
| readdir and the learner each merged two replicas' scans, with the rule that the shorter reply ends the page | `protocol/scan_merge`, with a unit test |
| fsck and locate each walked the pages of an extent map | `admin/referenced_blobs` |
| create and chmod each had the setgid rule | `ClearSetgidUnlessMember` |
| five branches between `Store::Insert` and `Store::Replace` | `Store::InsertOrReplace` |
| scans appended a NUL byte by hand, and the index had its own `GetPrefixEnd` | `base/key_order.h` |
| two copies each of: the short-write loop, a server's address, the peer indexes, the size of a blob reply, a command's timeout, the Python thread context | one each |
| five commands repeated the summary fetch, and five the `--json` flag | `CommandClient::FetchSummary`, `AddJsonFlag` |
| `WaitUntilBelow(1)` about 30 times, an eviction count of 2, and an eviction predicate that is always true | `WaitForAll`, `kEvictionsPerUse`, an overload |
| unnamed mode shifts, back-off factors and lease fractions; a bare `EINPROGRESS` as an internal result | named constants |
| `AdminClient` also used the client key; `formatting.h` created clusters | `CommandClient`, `cluster_creation.h` |
| everyday words: `LeaseWish`, `IsFitForNewFiles`, `IsFellowVoter`, `IsAbortedForGood` | technical names |
| one comment on the wrong function, about 20 badly wrapped ones, one unused accessor | corrected or removed |

Neither format changed. One message of `server recover` and the help of `fsck` and `bench publish` wrap or read differently.

## Checked, with no finding

- No include points upward.
- No function in `src/` or `bench/` reaches 60 lines.
- Eight tests lack an assertion keyword. Each fails through `FAIL()`, an exception or a helper that checks.

## Left, and why

- **Three retry loops** (`RetryWhile`, the library's `RetryWhileStale`, the mount's `CreateOrOpenFile`). The first is bounded by time
  and backs off, the others by a count, and they end with different errors. Merging them would change behaviour.
- **Three latency summaries and two Zipf generators.** The servers' histogram is part of the wire format, the publish
  benchmark's must merge across processes, and `frame_load` also measures other file systems and shares no code with mendfs.
- **Cluster fixtures**: simulated, on one thread, and as processes. They share no logic. `bench/comparison` has its own
  command runner, and four benchmark scripts parse `/proc/PID/stat`; those could be merged.
- **`WriteAll` and `File::Write`.** One writes to a pipe and the other at an offset. `config/files` uses raw descriptors
  because the client library must not link `src/disk` and RocksDB.
- **`config/config.h` includes `storage/store.h`** for `StoreOptions` only. A separate header would shorten the client's build.
- **`-o readdirplus` gains nothing.** It stayed as the documented alternative, and was removed later; see [fuse-adapter](fuse-adapter.md).
- **errno values as internal signals** (`ECANCELED`, `EAGAIN`, `ESTALE` in `src/client`). A separate type would let the compiler
  keep them from callers, but it would touch every operation.
- **`Session` has only public members**, and its components point back to it. That is the price of one file per operation.
- **Files above 300 lines**: a few in the simulator. Each has one job.
- **Bare timing fractions** remain in `rpc/replica_set.cc`, `rpc/channel.cc` and `src/storage`. They were still being tuned.

## Second review: scheduler priorities, record caches, listed blobs, lease renewal and FIFO locks

The reviewer read the changes since `f81940a`, and tried to construct a lost change, a stale read, a freed live blob, a leak or
starvation in each mechanism.

| finding | change |
|---|---|
| A replica that is catching up left settling to its peers. If all three learned continuously, no orphan was deleted. At 150 changes a second the pauses between fetches hid this; at 10,000 they did not. | It defers only to a reachable peer that is not catching up. `SimulatedCollectorTest` failed before. |
| No test covered the pending marks of a healthy set with long turns. | `SimulatedBackgroundTest`: 300,000 accepts at 60,000 a second, with turns of up to 100 ms. Repair digests carried 119,054 keys at `5c6f645`, and none now. A first version with 16,384 proposers did not finish in 100 s, so the test sends raw accepts. |

Mended afterwards:

| finding | change |
|---|---|
| `replica/record_table` also maintained the pending marks and their totals | `WorkTables` and `replica/key_state` |
| `register/proposer` held the queue of submissions, the Paxos phases and the FIFO lock | `Round` and `register/quorum`. The traces of 600 simulator seeds are identical before and after both splits. |
| Eight loops wrote `if (IsStepOver()) co_await Yield()` | `YieldIfStepOver`. `VisitInSteps` keeps the test, because it checks the epoch only after a suspension. |
| `BlobAuditor::AuditBatch` compared a member function pointer to learn its mode | `SweepMode` |
| `HandleDigest` prefetched its states twice and tested `is_repair` three times | `HandleRepairDigest` and `AnswerDigest` |
| `IsBehindPeer` ran for each unsettled row | once for each batch. Ending the sweep instead could starve the last keys while all replicas are catching up at intervals. |
| `IsCoveredByHorizon` computed its own maximum | `Value::GetMaxClock` |
| The overload of `ExpiringMap::Evict` had no caller and did not compile | five callers |
| A requeued entry of `ExpiringMap` restarted its lifetime | It keeps its use time, which is also its queue time; keeping only the use time would change nothing. Younger entries before it can still delay it, so `LeaseExport` measures the pause between lookups itself. |

Left:

- `GetBackgroundPriority` infers a request's purpose from its fields, and the admin key selects the priority as well as the rights.
- **Two lists of garbage blobs**: a deleted file's follows `AuditRow` on disk, and replaced pages are in memory. Replaced pages also need
  the version that replaced them, because a continuous writer's latest version is rarely known to be chosen. Storing it would change
  disk format 1. The memory list holds 4,096 files, so moving deleted files there would make a large removal search for most of its blobs.
