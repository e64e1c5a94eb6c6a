# Scaling to 4,000 clients

[Earlier runs](scale-runs.md) has the final figures and the hardware. Unless stated, each number here is one run.

## One machine

240 servers and 384 sessions ran on 32 AMD EPYC vCPUs at a load average of up to 295. `fsck` and all 9,810 read-backs passed, and
74 calls timed out, so the rates meant nothing. The counters did: the median server had served 508 reads, the root's
servers 6,100 and the busiest 16,659. A server held at most 45 MiB, with about 200 connections on average.

## The collapse

The first run on 120 machines with two servers each gave 8,400 publishes/s, with a p99 of 3 s and most machines idle.

**The workload was part of it.** With the default 5% of raced frames, the hottest name would get 240 renames/s at
100,000/s, and a contended rename takes several round trips of 3 ms. Without races the run gave 20,000/s. Later runs use 0.2%.

**Hedges and pings fed congestion.** Both started after a fixed 10 ms, so once a set was slower than that, each request drew
a third read and one or more pings. 800 sessions on 12 overloaded servers, two runs each:

| option | publishes/s | p99, ms |
|---|---|---|
| fixed 10 ms | 4,303 and 4,186 | 318 and 347 |
| no hedge or ping until one replica has answered (not kept) | 4,826 and 4,564 | 291 and 358 |
| three times the median replica's average silence, from 10 to 125 ms (kept) | 6,083 and 6,006 | 216 and 222 |

The first two alternated. The third ran afterwards on the same machines, a few commits later. The stateless option missed
the pings that other calls send, which were still 40% of all messages. The cost of the choice is that a frozen replica of
an already slow set is passed over later. A wrong turn: TCP counters suggested 95 segments a publish, but they seem to
include the tunnel's own connections.

**Lease renewals made hot sets.** An entry and its inode share a set, and each client renews both every second on two
replicas. Every concurrent operation of a client also did that by itself, so a slow set got more reads: 65,000/s, against
a median of 2,500. Now the operations wait for one renewal. On 240 machines:

| closed loop | before | after |
|---|---|---|
| one directory with 128 shards | 42,000/s for 5 s, then 18,700 | 101,700 |
| 100 shared directories with 16 shards | 75,400 | 50,000 |

The second row got worse, and it was not repeated. Both runs were bound by a few saturated machines, and
236 GB of large frames had been written between them, so the cause is unknown. The root's reads at 36,000 publishes/s fell
only from 13,300 to 11,000 a second.

## Renewals, second attempt

**The suspect was right.** A waiter used the shared renewal only if its lease was still valid when it arrived, and waited at most
one lease. Once a round trip neared a second, every waiter therefore waited for one round and then sent its own read. The sharing
added a round and saved nothing exactly when a set was saturated. One simulated client with 16 tasks resolves a path of seven keys
on one set (`tests/unit/client_shared_directory_test.cc`):

| reads a second | round trip of 1.5 ms | of 0.9 s | slowest resolution at 1.5 ms |
|---|---|---|---|
| each key renewed alone, after its expiry | 12.6 | 38 | 10.5 ms |
| the three changes below | 2.3 | 2.9 | 0 |

- **A waiter accepts a lease that covered its own start.** The value was current during that read, which is all that
  linearizability asks. This bounds the second column.
- **A renewal carries the versions of the set's other recently used directories**, and a replica that still holds such a version
  grants its lease. This gives the first column. A separate message would have needed its own retries, hedges and a second round
  for a changed key. Plain reads sent in one turn would have shared a packet, but not the lookups, replies and hedges.
- **A use in the last tenth of a lease renews it in the background.** This gives the third column, and costs a tenth more renewals.

Two requests a second is the floor for a one-second lease from two replicas. Longer leases were rejected, because a frozen holder
would delay a change for longer. No lease of a path can be dropped: each inode carries a permission, and each entry can be renamed.
The price is that a directory stays leased for up to 4 s after its last use, so a change recalls more clients.

**The ninefold p99 was the same hot spot.** In the samples of that run, the rebuilt server belonged to the set with the second
most lease reads, and one of its two peers was among the four busiest of the 240 machines from the fault until its end. A
set near the tunnel's limit had lost a third of its capacity. In the saturated runs, the rate oscillated and p99 stood near 4 s, which is the
silence after which a client replaces a connection.

**A reconnect storm was a wrong guess.** 4,000 sessions against 12 servers give a server the connections of the full cluster, on 44
cores. At 2,500 publishes/s one machine was silent for 11 s and another lost a disk; each had two servers. One run each:

| renewals | reads a second on the two sets of the root and its child | p99 in ms, healthy | in the worst 2 s | maximum |
|---|---|---|---|---|
| alone | 15,000 and 12,300 | 88 to 126 | 215 | 305 |
| together | 11,300 and 9,800 | 104 to 135 | 218 | 293 |

A returning server took 4,000 handshakes within seconds, and nothing stalled. This model understates the gain in reads, because a
session publishes only once in 1.6 s, and its client machines were close to their tunnels' limit.

## The second series on 240 machines

A budget of 960 cores for ten minutes put the clients on the servers' machines, so each tunnel carried both sides. I expected a peak
of 85,000/s from a rehearsal on six machines, and got 62,000: with 239 peers a machine counted 1.7 times the TCP segments that it did with
11, for the same requests. That series is in [the earlier runs](scale-runs.md). It began with the previous code, on the same machines:

| closed loop, 100 shared directories, no races | publishes/s | p50, p99 in ms | over time |
|---|---|---|---|
| `f81940a`: renewals alone, 16 shards | 28,600 | 74, 2,643 | fell from 42,000 to 23,000, with p99 rising to 3.8 s |
| `ce38c15`: renewals together, 64 shards | 61,700 | 113, 290 | level within 2% |

This does not separate the two changes, and the first row also ran on machines that had just started. The busiest set had 14,600
reads a second in the second row, and 15,000 in the first, at half the rate; the first series had seen 44,000.

**Seconds of latency remained, for three reasons.**

- Machines that lost one or two of their four cores to other guests. At 50,000/s the median process had a p99 of 254 ms, and the few
  on those machines fell seconds behind their schedule. My deadline for each run also killed the slowest processes before they reported.
- The root's set. With one member rebooting, a second member's loss of CPU took the whole cluster from 56,000 to 23,500/s for a second.
  So close to the peak, the backlog never cleared.
- The start. The benchmark's warm-up is sequential, and 13 s did not open all connections; 4,046 clients also reserve file ids from 256
  allocators within 0.1 s. The two were not separated.

## What remains

- Every path depends on the root's set, and an early renewal hides only 0.1 s of its delay. Renewing earlier when the set is slow
  would raise its load when it is saturated. Not tried: more replicas for directories that all clients use.
- A slow replica that still answers stays one of the two preferred voters, so each prepare waits for the hedge. Not tried: ranking replicas
  by their average silence. Clients would then disagree on the replica that holds the FIFO lock.
- Polling hides the CPU cost of a lightly loaded server. Compare cluster sizes at saturation, with equal machines.
- 100,000/s with shared directories needs more machines than this series had.
