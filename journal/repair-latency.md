# A gate for the 200 ms, and two sources of bursts

**Problem.** On a saturated simulated set, single calls took up to 20 s, also without any fault. Real-process runs could not judge the promise, because the host's load decided them.

**The gate** (`tests/latency`) measures every call in simulated time, counts those that still run at the end, and also limits the time to heal and the backlog of deletions, so that no change passes by starving them.

**Causes.**

1. A client settles a file that is created and not written. An overload defers that, and its end made all deferred creations due at once. They queued on the connection of the client's calls, which a server serves in order, and renewed the overload.
2. Each sweep started up to 256 deletions of orphans at once, and requests of servers bypass the clients' queue.

| `slow_servers kill` | seeds | failed | slowest call, ms |
|---|---|---|---|
| unchanged | 1 | 1 | 19,595 (21,128 without a fault) |
| 4 creations at a time; each replica deletes at the rate at which orphans arise | 15 | 1 | 111 to 167, and 224 |
| the same; each replica at half that rate | 12 | 0 | 73 to 100 |

The two fixes were not measured apart here. An earlier prototype did: the limit on creations alone left 2 of 3 seeds failing at 215 ms, and the pace of deletions alone all 3, at up to 22 s.

The seed of 224 ms showed 170 small inode accepts in 250 ms, against a mean of about 75. A replica deletes only a third of the orphans, so at the full rate each, the sweeps of three can coincide at three times the rate.
At half the rate, any quorum still keeps up. The set heals in 4.3 to 4.6 s instead of 3.9 to 4.2, and holds 1,240 unsettled keys instead of 1,180.

The limit on creations is for each set, so that a dead set blocks no other, and grows by two for each running call, so that hundreds of creators do not outrun it. That growth has no test of its own.

**The other profiles passed before the fixes**, with one seed each: `racers` at 29 to 84 ms, `backlog` at 8 and 26 ms, `large_files` at 10 ms.

**Open: `racers slow_cpu`** failed 3 of 13 seeds, at 201 to 269 ms. The first voter has the FIFO locks. At 20 times the cost its queue delays each turn by about 10 ms, below the 30 ms from which clients avoid it, and 20 racers then wait for 20 turns.
Avoiding it from 10 ms left 1 of 13 failing, at 202 ms. That was not kept: it is no cure, and on a noisy host it would make clients disagree about the first voter.

**Open: `RestartedServerCatchesUpUnderLoad` failed once** with these fixes, on one commit: no heal within two minutes beside 4,000 closed loops. It passed on the next commit. With the status polled, the barrier passed after 40 s with the pace of deletions and after 30 s without it, one run each.
The backlog had fallen from 17,000 to about 1,000 keys after 25 s in both, and then swung between 1,000 and 5,000. The failure was not traced.

Nothing here was measured on real processes. [A later entry](slow-replicas-in-rounds.md) has such runs, and continues with `slow_cpu`.
