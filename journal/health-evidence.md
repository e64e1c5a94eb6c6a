# Evidence for "healthy" and for "safe to stop"

## Problem

Independent tests showed `status` saying healthy beside a wiped server with 0 B (3 of 10 tries), beside one that stored 0 of 600 MiB
(16 of 52 samples), and beside one that no client reached. `check-stop` approved stops that took the set down, and refused all three
machines throughout a rebuild. Each verdict rested on the absence of a symptom, not on evidence.

## When is a voting server behind?

| option | result |
|---|---|
| Any backlog. | Never healthy under load: 3,100 publishes/s kept up to 23,678 records and files pending. |
| A backlog above 3 s of the server's writes, or above 1 GiB, in two samples. | The earlier rule. It has no verdict on the first sample, and ignores a small backlog of any age. |
| A time in each pending row. | Changes the disk format, and adds bytes to the write path. Not built. |
| The time at which the peer was last known to hold everything. **Chosen.** | 82 of 82 samples healthy under that load, with an age of 1.2 s in the median and 1.5 s at most, against a limit of 5 s. The starved server: 20 of 20 degraded. |

The figures are single runs on a loaded machine.

**Records.** A sweep of the pending table that succeeds proves everything older than the oldest deferred batch. A sweep skips the keys that
have just changed, so their versions are remembered, and one digest a second checks that the peer has reached them.

That check found a fault. In the simulator, without any injected fault, one replica stopped taking the accepts of a file that was
overwritten every 20 ms, and was still at the same version 7 s later. Repair skipped the key as long as it stayed busy. A skipped key that the
peer has not reached after a second is now repaired like any other.

**Blobs.** The audit table holds files that lack blobs and files that only have garbage, and its rows do not say which. `IncompleteFiles` keeps the
difference in memory. A row that it does not know, after a restart or beyond 65,536 files, means "unknown", which is not healthy. The time of a
mark alone is not enough: a returning server learns an old record in a moment, and the missing blobs would look young for 5 s. So any missing blob
counts while the server's records were behind within the last 5 s.

## Which servers do clients reach?

Only a client knows. Its ordinary calls are no evidence, because an idle mount makes none, and small messages pass where large ones are dropped. Each
client therefore probes with 16 KiB, and reports to the members that it reaches.

A probe of each set every 5 s would be 192,000 probes a second from 4,000 clients to 240 servers, or 3 GB/s each way (arithmetic). So a client probes at most one
set a second, which is 50 probes a second for each server. At 80 sets that evidence is up to 80 s old, which is too old for `check-stop`. It therefore makes
the servers ask their clients for a probe at once. The wait for the answers is bounded, because among 4,000 clients some are always frozen.

## What must the remaining servers hold?

An acknowledged record is on two servers, so on one that remains: the two remaining servers pass the record barrier with each other, and the stopping one
need not work at all. One blob barrier, on the remaining server that lacks the least, then proves that each blob stays reachable. Comparing both audit queues
would also approve a stop when each of the two lacks other blobs, but it lists millions of files during a rebuild, and that case ends by itself.
