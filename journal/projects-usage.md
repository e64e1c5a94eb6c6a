# Usage and quotas

**Problem.** `du` visits 1,200 entries a second, which is 15 days for 1.5 billion files. The counts must be known at once, and stay right through crashes, rebuilds and slot moves.

## Where the counts are

| option | cost | why not |
|---|---|---|
| A periodic scan | nothing on the publish path | Minutes old at 19 million inodes on a server. |
| Durable rows, in the batch of each inode | about 50 bytes of log for each accept (estimated) | A rebuild ingests rows past the log, a salvage loses them and an offline command bypasses them. Each needs a recount anyway. |
| **In memory: one scan, and then each stored inode** | a scan after each start, only in a cluster with projects | Chosen. There is no stored count that could be wrong. |

The price is the time after a restart, during which the peers answer. With all six servers restarted, the first `project usage` of a million files took 2.1 s, and later ones 0.07 s. At that rate a server with 19 million inodes
needs over a minute (extrapolated, from a warm page cache).

A replica keeps its counts by slot, and totals over the slots that its gates own. Its reply has a checksum of those slots, and the client repeats until the sum is that of all slots. The first version recomputed the
ownership of 16,384 slots for each request. A listener on the gates instead cut the simulated test of moves from 15 s to 0.7 s.

A replica that has just returned has old counts and does not know it. Its peers do, so each reply carries the age of both peers' backlogs.

## Enforcement

| option | overshoot | cost |
|---|---|---|
| A reservation for each write | none | a request to one register for each write of the farm |
| Only a flag that a server sets | 4 s of writes: 2 GB for one mount at 500 MB/s, whatever the limit | none |
| The exact remainder in the root, each second | small | recalls the root's leases from all clients each second |
| **The remainder as a power of two, and a client that measures once it has used that much** | one writer: its calls in flight; several: 4 s | a number of updates and measurements that is logarithmic in the limit |

Through mounts, with a limit of 100 MiB, one writer stopped at 100 MiB and two at 192 MiB, after 2 s (one run). Each of the two had the whole remainder as its allowance.

A client cannot just refuse at its allowance: one that replaces the same frame adds bytes for ever, and uses none. The call that crosses the limit is admitted. Otherwise the remainder would stay just above zero, the server would never publish
a zero, and 4,000 refused clients would each ask every set.

## What failed

The mutation test of the scan passed without its rule in five variants. A scan merges the store's overlay at its end, so a row is outdated only if a checkpoint begins during the read of the index. Short scans do not
suspend at all, and a disk with hung reads stops the writes too. The test now hangs only the repair threads.
