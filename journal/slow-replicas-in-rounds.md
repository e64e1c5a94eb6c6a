# What a round waits for while one replica is slow or silent

**Problem.** After the [first fixes](repair-latency.md), three suspected causes of calls above 200 ms were left, `racers slow_cpu` failed, and the misses on real processes had no traces.

## In the simulator

The changes had temporary switches. Each figure is the slowest call of one seed, in ms. Any change shifts the schedule, so single seeds prove little.

| change | why |
|---|---|
| A, unqueued locks | A lock's release and grant waited in the first voter's request queue, so a waiter paid that delay once for each turn ahead of it. |
| B, a long queue moves back | A replica whose requests wait 2 ms, and four times as long as the others', is asked last for 250 ms. The first voter stays, because all clients must agree on it. A slow second voter had made prepares ask the third one late, which preempted the lock's holder. |
| C, pings for locks | A waiter left a frozen first voter after nine times the set's latency. It now leaves after three ping timeouts, if both others answer pings. |
| D, no wait for the third | A read with two different replies polls again after the hedge delay. A round ends when the voters' epochs differ and the third is unresponsive. |
| E, early hedge | A round asks the next replica at once if all that it waits for are unresponsive. |
| F, the flag `holds_lock` | Peers ran a healer's accept of an entry in their cleanup queue, while clients waited for its lock. `HealerLockTest` covers it. |

| case | before | after |
|---|---|---|
| `racers slow_cpu`, seeds 1 to 20 | 4 fail, up to 303 | with A and without B: 4 fail, up to 287 |
| the same, seeds 3 to 10 | | without B: 92 to 234; with B: 75 to 177 |
| `busy_racers freeze` (new), seeds 5 to 7 | 181, 233, 315 | 130, 90, 77; without B 85, 90, 69; without D 130, 90, 89 |
| the same, seeds 1 to 4 | 85 to 176 | **1,110**, 122, **730**, 60 with the rejected report below |
| `slow_servers kill`, seeds 1 to 4 | 111, 160, 169, 197 | 120, 95, 99, 115, before B |

A, C, D and E were not shown to gain anything by themselves.

The final build ran 50 new seeds, 1000 to 1049, spread over 17 cases. **One failed**: `racers slow_cpu`, seed 1003, with a rename of 226 ms. It waited about 100 ms for a lock on the slow first voter, and again
for its second stamp. The other nine seeds of that case had 77 to 150 ms, ten of `busy_racers freeze` 59 to 172, and six of `slow_servers kill` 78 to 105.

**Failed attempts.**

- *Servers report silent peers in each reply*, so that thousands of clients need not find that out one by one. A peer's background queue looks like silence, and a false report made a lock's holder
  give it up. It gained nothing (141, 94 and 82 ms without it, against 130, 90 and 77). Removed.
- *C at any latency.* The waiters' pings took a saturated set from 130 to 86 publishes a second. It also made one of 30 seeds of `SimulatedFrozenServerTest` fail. It now applies at latencies of 10 to 50 ms.
- *Dropping a lagging replica's requests from a queue of 100 ms* instead of 1 s, for `slow_servers partition`: 15 s instead of 17 s. Removed.

**Still failing**, on servers that are over 90% busy:

- `slow_servers partition`: calls of 12 to 18 s. The returning server gets 200 handshakes of 6 ms, its catch-up and every accept, keeps a queue of a second, and is still behind when the next server is cut off.
  The set then needs it for each quorum. `busy_racers partition` passes.
- `slow_servers wipe`: 219 to 317 ms when the epoch changes. The learner's 256 concurrent reads stopped both voters for 110 ms; with 64 that gap is gone. Each call in flight still repeats its rounds in the new epoch.
- The two long calls of `busy_racers freeze` polled a directory's inode for about a second after the frozen server resumed, while the two others disagreed. I did not find what kept the repair waiting.

## On real processes

Release builds on an otherwise idle virtual machine with 32 AMD EPYC cores. The event loops waited for a processor 0.4 to 1.7% of the time, so the host is not the cause, except where noted.

**The turn of 397 ms with 27 ms of processor time is the scenario's own SIGSTOP**, of up to 400 ms. With the faults in the trace, a freeze of 256 ms is followed by a turn of 263 ms with 9 ms of processor time, and so on.

**A read of 501 ms beside a frozen server** (`server-fault`, a publish of 586 ms):

    -27 ms  both other servers: a turn of 44 ms, 42 of them in foreground tasks
      0 ms  a call of the load: Read 501 ms, Read 501 ms, Accept 5 ms

The explanation is from the code. The digests of a whole second fail together, and their batches went into the missed log in one turn. That made both survivors unresponsive for a moment, and the frozen server no longer came last. Its slowly filling
socket buffers had counted as latency, and with a failing replica the highest latency counts, so the hedge delay was at its limit of 500 ms. The batches now end one at a time, a failing replica
comes last and has no latency, and E applies.

**The other misses are the generator's queue.** No call of the load took 160 ms while publishes took 409 and 452 ms. Its 256 publishers make about eleven rounds each, so they fall behind the offered rate once a round takes 5 ms.
In `half-healed` the five slow seconds are those after the two kills, in which the scenario also reads 512 MiB four times. Healthy phases reached 186 and 214 ms too.

In `rename-race --scale 0.25`, none of 4,152 calls of the observers waited for a lease, and the slowest took 163 ms. The observer's call of 1,222 ms did not recur in three short runs.

**The promise check** (`run full --seed 81 --duration 30`, before the fix of that read) had 37 calls of up to 810 ms, the last three of them renames of 0.5 to 0.8 s that began together. They have no traces. It also had one ENOMEM and one violation of `error_codes`, which I did not examine.
Both runs of `corruption` were stopped before their end. The second waited for the report of a blob that the server had restored from its parity, so the scenario now damages twelve blocks.

**A degraded set has the capacity of a healthy one**, because it postpones deletions. A closed loop of 256 clients, one run, in publishes a second:

| healthy, seconds 12 to 21 | one server dead, 9 s | its first 6 s back |
|---|---|---|
| 4,686 to 6,412 | 6,376 to 8,218 | 6,850 to 7,419 |

At a fixed 2,000 publishes a second, `perf` took 17,281, 17,052 and 16,762 samples of a survivor's loop in 10 s of those phases (one run on a loaded host; the last is scaled from 5 s). A loop that batches fills its time at any such rate, so that says little.
The missed log's own functions had under 1%. I changed nothing there.

**Tried: a target turn of 0.4 ms instead of 1.2 ms**, to pace repair by a shorter queue. The host took 81 and 242 s of processor time from two of the four runs. Both runs of `half-healed` with the short turn had not ended their load when they were stopped after 85 s; the one without it had, with a publish of 2,248 ms.
`rename-race --scale 0.25` had a publish of 241 ms, against 409 ms at `--scale 0.4` before. That decides nothing, and it was not kept. A controller needs a signal that the server lacks: `accept_latency` includes the peers' background accepts,
and a request queue forms only at turns of 2 ms, where the step is at its minimum already. Not tried: a limit on the bytes that one connection writes in a turn.
