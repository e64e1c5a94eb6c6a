# Repair takes the time that requests leave

**Problem.** The first healer paused for as long as its last step had taken if any client had been served. That halves
the rate under a trivial load, and does nothing about the length of a step: 256 cold keys blocked the event loop for
milliseconds, and a publish crosses the loop about ten times.

**Options** (reasoned)

1. A controller that watches foreground latency. It needs a healthy baseline, which a server that has just started lacks.
2. A fixed rate. It is wrong for every machine but one.
3. One short step of repair in each turn of the event loop, shared by all healers.

**Choice: 3** (`heal/pacer`). With a step `s` and a foreground utilization `u`, a turn lasts `s / (1 - u)` and repair gets
the whole idle share, with no measurement. A step is 200 us. On a saturated server that share would be zero, while the
requests themselves create digest work, so a step also lasts a quarter of the time that requests took in the turn.
The step length has not been tuned: the latency of the shared machine (32 AMD EPYC vCPUs) was noise.

**Tried and removed: spreading the deletion of orphans** over its 750 ms period, on the guess that its bursts caused the
healthy cluster's latency peaks. Two clusters ran side by side at 1,200 publishes/s, twice. Their p99 per second was the
same to within about 25%, peaks included, and also with the scrub off: the peaks came from the machine.

**Large blobs** cost the disk and the network more than the loop, so they are bounded by bytes in flight: 2 MiB while
clients are active and 32 MiB otherwise.

| copy of 1.5 GB, three servers on one disk, load average 65 to 120 | MB/s | bytes read per byte copied |
|---|---|---|
| cached reads, hedged after 50 ms | 475, 454 | 1.8 |
| direct reads, hedged after 1 s | 386, 457, 503 | 0.9 (device counters, one run) |
| fio, writes only | 1,053 to 1,694 | |
| fio, a reader and a writer together | 708 + 372 | |

The copier's own queue triggered the hedge, so most blobs were read twice. Removing that was expected to double the rate
and did not change it: the receiver's log thread was busy throughout, three quarters of the time in its write and sync,
and the disk moved 522 + 560 MB/s, the same sum as fio. With sources and target on one disk, half of its bandwidth is the
ceiling. The change stays, because it spares the peers' disks and page caches.

**Files with one copy.** No replica knows which blobs its peers lack, and a per-blob index would cost a row per blob. A
replica with a long queue instead reads its peers' audit queues, and a file in both queues goes first. It is an
overestimate, since the peer may only have garbage to free, but it costs nothing while the set is healthy.
