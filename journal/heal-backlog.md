# Repairing millions of small files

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
