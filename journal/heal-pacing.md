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

## Admission, measured on an idle machine

The step alone was not enough. One set, 4 KiB frames in an open loop, one run each; the steady peak was 17,000/s.

| pacing | offered | fault | p99 per second, ms: healthy → worst | repair took |
|---|---|---|---|---|
| steps only | 13,800 | frozen 3 s, then another killed | 16–36 → 5,900, still growing | 20 s |
| steps only | 13,500 | frozen 3 s | 10–30 → 324 | about 5 s |
| admission, at most 100 µs a key | 12,000 | killed 8 s | 23–32 → 79 | 18 s |
| the same | 12,000 | wiped | 17–29 → 130 | 17 s |
| the same | 12,000 | frozen 3 s | 17–31 → 372 | 8.5 s |

A step bounds only the work inside it. Scans, decoding and index reads around it took as much again, so repair used over
a third of each source, and the sources are the two voters. Bulk work is now admitted at an interval that grows with the
square of the turn length. The frozen server was worse than the killed one because clients asked it first again as soon as
it answered a ping; they now ask it last for 2 s. With that, the longest interval became 200 µs. The 200 ms bound and the
rate of 50,000 files/s compete for one thread per server, and I chose the bound.

## Priorities in the scheduler replace the pacer

Admission kept one kill under 200 ms, and failed every long repair: 1,600 to 3,200 files/s, and latencies of tens of seconds.
I had blamed the single thread, and planned more of them. Profiles by coroutine showed other causes.

| cause | how it showed | change |
|---|---|---|
| Deleting orphans was not paced at all, and cost each peer a prepare and an accept. A fault made a backlog of deletions, which then ran 768 at a time. | The delays came after a freeze had ended. | Requests with the admin key run in the background too. |
| Scans, decoding and index reads lay outside the steps. | See above. | A task has a priority, which its children inherit, and the scheduler charges whatever it does. An overrun is a debt. |
| Admission throttled repair on a server that had time left. | 200 µs a key is 5,000 keys/s. | Removed. |
| A returning server tried to settle every change that it had last seen unsettled. | | It leaves that to its peers while it catches up. |

One set, 1 million owed files, 3,000 publishes and unlinks a second, on a 32-vCPU machine shared with builds: 26,000 files/s and at
most 76 ms. These changes were measured together.

**One background queue was not enough.** A digest or a scan needs several resumptions in a row, and each waited behind hundreds
of deletions. Repair and cleanup now have a queue each, and share the step by time.

**How much must cleanup get?** With a fixed ninth of a saturated server, a closed loop of unlinks would fill the disk. With a
fixed third, 70% of the peak would overload a degraded set. The share therefore follows the rate of unlinks, and falls to the
minimum while the set is degraded and has space.

**A rebuild under load took 42 s for 300,000 records**, and left 240,000 pending marks that drained at 1,200 a second. One peer had
dropped tombstones that the other still held, so the learner read each of them as a disputed key, and then offered it back
through Paxos rounds. It now skips a lone tombstone whose whole history lies below the horizon. Lagging keys are also repaired
eight digests at a time, and the peers scan the next page while the learner installs the current one.

**Tried and removed: a niceness of 10 for the repair threads.** On 8 cores, the event loops waited for a core 12% of the time. With
the niceness they still did, and also blocked for up to 7 ms in `pthread_cond_signal`, which waits for the threads that it woke.

**What limits it now.** The scenarios take their peak from seconds 12 to 16, before tombstones are dropped and the index is
compacted. The sustained peak is 10 to 30% lower, so "70%" is 80 to 100% of it. Their 256 publishers also make 7 rounds in
sequence each, so the open loop falls behind once a round takes about 5 ms. I kept both, because they make the test stricter.

**A healthy set owed itself 11 million records** after 12 minutes of 2,048 clients in a closed loop. With turns of 30 ms, 16 deferred
digests in flight carried fewer keys than the accepts added, and I had also made them fail after 30 ms of silence. The marks went
to the tables, which the sweeps then emptied with a ninth of the thread. Each deferred batch now has its own task and a random
delay, and waits a second for its reply. The same load then keeps 10,000 to 30,000 marks. A restarted server had waited its full
20 s for such peers to agree.

**The wait at a restart feeds itself.** Under `rename-race`, a server that waits 20 s for its peers to agree returns with 20 s of backlog,
which the next restarted server then waits for. With a wait of 5 s, the slowest publish took 353 ms, against 11.9 s (one run each, on
different commits). I kept the 20 s, because the wait is the only cover for a zeroed sector in the last batch. Waiting only for the keys
that changed just before the crash would give both.

## The cost of an absent peer

With one server dead, a publish cost each survivor's loop about 20% more, so 70% of the healthy peak was near saturation. The
largest item was avoidable: five times a second a sweep read the first marks for the dead peer, which sorted all new ones, and then failed
to send them. Sweeps now wait until the peer votes. A retired key's state is also erased while it is warm, not evicted later.

Simultaneous closed loops on one set in memory, three runs on a noisy host. The two changes were not timed apart; their shares of
the profile were 5% and 3%.

| | publishes/s | p99, ms |
|---|---|---|
| healthy | 9,118; 10,031; 10,677 | 53, 44, 44 |
| one server dead, before | 7,313; 8,250; 8,479 | 72, 56, 56 |
| after | 7,717; 8,738; 8,993 | 64, 50, 49 |

Skipping the first digest of a fresh mark too gained about 2% more, and was wrong: for a moment after a peer starts to vote, the
latest header says otherwise, and a healthy set wrote pending rows. What remains is the insertion of the rows themselves.

## A short outage at 70% of the peak

`bench/failure_timeline.sh` first took the peak as the mean of a new set's first 40 s, and offered 12,543 to 14,036 publishes/s. The slowest
publish of three runs took 0.4, 2.5 and 4.8 s, and the third set fell behind before any fault. A new set is faster until it drops tombstones,
so the script now takes the last 10 of 45 s. With that and the change above: 0.09, 0.45 and 0.87 s. Two survivors have about 85% of the
healthy capacity, and repair leaves at most 89% of that. The margin over 70% is smaller than the drift of a shared host. A smaller share for
repair would trade against the rate of a long repair, which already misses its goal; I did not measure that.

## Steps that shrink

A fixed step added its length to each of the 15 turns of a publish, even when requests already queued. The step now shrinks once a turn would
exceed 1.2 ms, down to a sixteenth of the requests' time. Cleanup is guaranteed only what stops its backlog from growing: working off the
backlog right after a repair had delayed publishes by 450 to 530 ms.

Sealing a log batch in the turn in which the disk becomes free, instead of the next one, lowered the median at 7,000 publishes/s from 11.0 to
8.3 ms and from 3.2 to 1.9 ms in two pairs of runs.

## What a background share costs the requests

Whole runs could not tell settings apart: the host's peak varied between 4,300 and 9,700 publishes/s within an hour. I therefore switched the
setting every second *within* one repair, in all three servers at once, and counted publishes and learned records per second. The load was 256
clients in a closed loop, so the rate is the capacity that an open loop could use. A file is 2.3 records. Release build; 9 to 16 seconds per row.

| step, target turn | background share of a source | publishes/s | records/s |
|---|---|---|---|
| only the minimum | 10% | 8,460 | 20,600 |
| 200 µs, 0.7 ms | 17% | 6,780 | 38,100 |
| 400 µs, 1.2 ms (kept) | 18% | 6,180 | 48,900 |
| the same with 48 digests | 19% | 5,940 | 53,300 |
| 800 µs, 2 ms, 48 digests | 29% | 5,070 | 76,400 |

The healthy peak was about 9,000, so 70% of it sits at the kept row. That explains the misses: a slightly slower host lets the queue grow.
A source spends about 6 µs on a file, so 50,000 files/s need 30% of its loop, and the last row shows what that leaves. No setting meets both goals.
The rows ran in a fixed order, which may exaggerate the first: a later run that alternated it with one similar setting showed 7%, not 30%.

**A time-weighted average of the turns** was meant to detect a growing queue. It was about 1.4 ms at 6,200 publishes/s and in the closed loop alike,
and three controllers on it gave the rates of the kept row. A server cannot see a queue that forms in its clients. Removed.

**Cleanup filled every gap of repair.** Its weight was a sixteenth, but it took 5 to 10% of a source's loop, beside 10 to 13% for repair, and 12 to
15% with a peer dead. A degraded set now gives it a target turn of its own, 200 µs. One run, with the settings in a shuffled order:

| | publishes/s | records/s | mean turn, µs |
|---|---|---|---|
| before | 6,040 | 48,900 | 1,309 |
| own target for cleanup (chosen) | 6,810 | 54,600 | 779 |
| and 48 digests | 6,340 | 57,500 | 925 |
| and a target of 0.8 ms for repair | 6,200 | 36,900 | 975 |

The last row should have had the highest rate, so the noise is about as large as the gain. Three alternating pairs of `half-healed` decided nothing:
888, 204 and 404 ms before; 493 and 1,401 ms after, the second with a healthy maximum of 198 ms, and one run ended by a fault of the firewall.
I kept the change for its shorter turns.

**Seen in the profiles, and not changed.** A checkpoint copies the carried work tables on the loop, which takes 30 to 45 ms with 6,000 unlinks a second.
The returning server spends a sixth of its repair time reading the same shard summary for each entry, but the sources are the limit. Socket reads are
6% of the loop, too little for a reader thread. This machine's disk serves 58,000 random reads a second, which three servers share.

**Two faults of `half-healed` itself** showed on the slow host. The scenario ended before the copy had reached the firewall's quota; it now waits for that.
And once the copy passed the quota. A SYN that reuses the port of a connection that was reset has the tracked state `established`, as a small
reproduction confirmed, so `ct state new` did not mark it. One of 18 diagnostic runs had such an unmarked SYN.
