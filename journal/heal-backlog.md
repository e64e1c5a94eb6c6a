# Repairing millions of small files

The missed log has since replaced most of this path; see [repair-streams.md](repair-streams.md).

**Problem.** The target is 50,000 files/s under load. The first healer sent one digest of 256 keys at a time, both peers
pushed the same keys, each blob was a request of its own, and every cold key was a RocksDB lookup on the event loop.
A published file is three records (inode, name, tombstone of the temporary name) and one blob.

**What changed**

| change | why |
|---|---|
| Eight digests in flight | A digest waits for three syncs, two round trips and the peer's blob reads. |
| The peers sweep from opposite ends | Each sends half of the records and only confirms the rest. They meet once. With a half-way offset instead, the faster peer catches up with the slower one and both then send the same keys until the end. |
| Files up to 32 KiB travel with their inode | It saves an audit row, a second load of the record and a request per file. After a wipe the auditor uses the same request for 256 files at a time. |
| `Store::Prefetch` | Index lookups run on eight repair threads. It is only a hint, so the protocol code reads rows as before. |
| A fetched record names its holders | The receiver no longer marks every learned key as pending for the third replica. |
| The horizon replaces the drop counter | A fetch was repeated after *any* tombstone drop, which under load is always. Only a tombstone that all replicas reported after the fetch began can be above a fetched record. |

The changes were measured together, not one by one: the machine's speed varied threefold from minute to minute.

60,000 renamed files of 1 KiB, `memory_bytes` of 64 MiB so that the keys are in the index, no client load, alternating
runs, load average 75 to 146 on a 32-vCPU AMD EPYC virtual machine. Times are those of the event loop, per file.

| healer | files/s | each peer, us | returning server, us | one publish in the same run, us |
|---|---|---|---|---|
| first | 4,288; 4,957; 4,464 | 115; 106; 103 | 73; 73; 72 | 133; 144; 146 |
| second | 16,269; 18,406; 13,701 | 28; 29; 30 | 34; 33; 34 | 141; 125; 130 |

**The limit.** Repair and requests share one thread per server. At 70% load, 30% of it remains, so 50,000 files/s need
6 us per file. Under load the `backlog` scenario repaired 2.6 files for each publish of the peak rate, so the target needs
a peak of about 19,000 publishes/s with deletions. The profile is flat, and mostly cache misses in the key states and
the overlays. Going further takes more threads per server, or moving whole ranges of the index instead of keys.

**Wrong guesses**

- `nice -n -20` did nothing for the servers. They run in sessions of their own, and the kernel scheduled by session. The
  scenarios now pass their niceness on through `/proc/PID/autogroup`.
- The profile suggested slow hash tables and a slow allocator. A pointer chase over 4 MB took 150 ns per load: other
  programs had evicted the shared cache, so every first touch of a line went to memory.

**Not tried**

- Skipping the tombstone of a name that the returning replica never saw. That is a third of the records, but a tombstone
  also raises the promise of its key, and dropping it early needs a new safety argument.
- Reading blobs in log order. Key order makes each 1 KiB blob a random read, which a solid-state disk sustains and a
  rotating one does not.

## Moving work off the event loop

| change | measurement |
|---|---|
| Repair threads read and decode the states of a batch (`replica/state_batch`) | Without load, loop time per file fell from 9.3 to 4.5 µs on a source and from 14.5 to 5.9 µs on the receiver: 42,900 to 56,000 files/s. |
| Another thread writes a turn's replies during the background step | At 6,000 publishes/s on a quiet host, 25,900 to 28,600 and 26,900 to 31,400 files/s. Four pairs on a noisy host: −2%, −11%, +62%, −8%. |
| Digests of 512 keys | No gain; removed. |

A profile on a slower host, at 4,500 publishes/s, then gave the background step 19% of a source's loop. Writing replies still took 10%,
because a step is shorter than the writes, and deletions took about a quarter of the step. Each row below includes those above it: 600,000 files,
release build, alternating runs, 2 to 7% steal (16% in the very first).

| change | files/s | p99, ms | maximum, ms |
|---|---|---|---|
| before | 13,314; 13,767 | 52; 56 | 92; 127 |
| The writer may finish during the next turn | 16,973; 18,665 | 47; 55 | 119; 99 |
| Cleanup gets 1/16 of the step instead of 1/4 | 20,390; 20,425; 20,969 | 42; 47; 46 | 67; 78; 84 |
| 16 digests in flight instead of 8 (chosen) | 25,573; 27,351 | 46; 43 | 88; 76 |
| 32 digests | 30,774; 27,210 | 43; 55 | 143; 131 |

I had assumed that repair always had a ready task. Cleanup still ran for a quarter of the time after its weight fell, which showed that the
eight digests were all waiting. 32 gain little more and raise the maximum.

The writer now overlaps with reads, so a mutex guards each stream. No test fails without it: ThreadSanitizer does not see into OpenSSL, and 20
runs of `ReadsWhileAnotherThreadWrites` passed. OpenSSL's rule that one thread at a time uses a connection is the only reason for it.

**The limit.** The offered load is a share of the measured peak, so faster requests do not leave repair more of the loop; it gets about a
quarter. Only a lower cost per file helps, and that profile is flat. Every record is still visited three times on one source and twice on the other.

The full scenario at `6f6c9ff` healed 5 million files at 23,386 a second under 4,998 publishes/s, with a p99 of 94 ms (healthy: 40) and a maximum of
200.5 ms. Before these three changes, 1.5 million files had healed at 16,330 a second under the same load, with 60 ms (30) and 178 ms.

At `7ac97bc`, on a host whose peak was 5,680 instead of 7,140, it healed 18,049 a second under 3,976 publishes/s, with a p99 of 91 ms (healthy: 49)
and a maximum of 249 ms. That is 3.2 files for each publish of the peak, against 3.3. [heal-pacing.md](heal-pacing.md) has the trade-off between
this rate and the requests.
