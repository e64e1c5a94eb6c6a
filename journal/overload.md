# Overload

## Problem

A saturated server read its sockets in the order of arrival and handled everything that it had read, so a ping waited as long as any request. Clients took the
silence for a failure, and every timer that expired added work. The simulator had no CPU cost and could not show that. It now charges for messages, requests and
handshakes (`CpuCosts`). One set with a capacity of about 300 publishes a second, and 200 clients with 4 tasks, were offered 900 a second for 10 s:

| version | rate until the backlog ended | requests for a publish | errors | half the capacity, 5 s later |
|---|---|---|---|---|
| `ec35eaa` | 34 | 190 | 6,752 of 9,000 | every publish fails |
| a fair queue, and timeouts that follow the delay | 308 | 34 | 0 | median 6 ms, against 4 |

The queue and the timeouts were not measured apart. All figures are single runs.

## What answered slowness with more work

| mechanism | now |
|---|---|
| hedged reads, after at most 125 ms | while the replicas answer, after three times the set's latency |
| pings after 125 ms, a new connection after 0.5 s, failure after 1 s, close after 4 s | pings are answered at once; the limits grow up to fourfold with the set's latency |
| a round repeated after 2 s, and the deadline of a call to one replica | extended by the latency of that replica |
| a ballot dropped after 1 s, a predicted rename after 0.5 s, an intent fenced after 50 ms | extended by the longest recent latency of any set |
| a FIFO lock lost after 50 ms, and renewed every 17 ms | both extended; renewals do not queue |
| a promise evicted after 4 s | extended by the server's longest recent queueing delay |
| servers settle a change after 3 s, and healers rewrite an unchosen version after 0.3 s or so | extended by the queueing delay of any server that they talk to |
| `kBusy` for all once 1 GiB is reserved | the last quarter is divided equally between the connections |
| a handshake for a peer that has already timed out | skipped |
| a directory's summary, written twice a second, ends all leases on it | the batch delay is extended by the queueing delay: 107 and 118 publishes a second became 125 and 127, of a peak of 141 |
| a connection whose handshake has waited for 4 s starts again | it waits for the setup's own timeout |
| every client sends a probe of 16 KiB to a server that has returned | a small one; the large one follows at its regular time |
| a file that stays open for a second is reported | unchanged, because the report protects data; 3 to 5 requests for such a publish |
| a lease of 1 s that expires in the queue | unchanged, because its length is a matter of safety; concurrent reads share one renewal |

An extension is eight times the delay, and applies only above 10 ms (`rpc/peak_delay.h`). The client measures the latency of one read or ping at a time, because the server
cannot see a delay in a link or in the client, and takes the server's figure if that is higher, because it rises at once.

## Overtaken changes

The fair queue reorders the changes of a busy directory, so many missed their shard's list of eight (`directory-times.md`). Each then cost a read of the shard on all three replicas, which
always confirmed it, and a second accept. The second stamp need not be on the same name, though: any change that the session stamps later in that directory and set will do. In a slow
set an overtaken change now waits for one, for at most three times the latency. If none is running, one second stamp serves all waiters.

Requests for a publish in `SimulatedBottleneckTest`, seed 1; the peak rate is 142 to 144 a second:

| load | accepts of entries | shard reads | directory reads | open files | pings | rate |
|---|---|---|---|---|---|---|
| peak | 16.3 | 0.2 | 0.2 | 0 | 1.1 | |
| 200 clients, with a limit on the gap between two copies that ignores the delay | 22.4 | 4.2 | 2.3 | 1.6 | 1.4 | 112 |
| that limit extended | 19.2 | 1.0 | 2.4 | 2.2 | 1.5 | 128 |
| and shared stamps | 18.6 | under 0.1 | 1.9 | 1.6 | 1.2 | 137 |
| 10 clients of 200 tasks, in the same three steps | 24.7, 21.1, 18.1 | 6.6, 3.0, under 0.1 | 0.4, 0.5, 0.3 | 0.4, 0.4, 0.3 | 0.1 or less | 108, 129, 155 |

Seeds 2 and 3 gave 136 and 137 with 200 clients, and 154 and 155 with 10. The second rate exceeds the peak because the servers delete some orphans later.

Settling receipts less often, by two or three times the delay, gave 143 and 148 with 200 clients. With 10 clients the median latency 5 s after the overload was then over twice the normal one,
so I dropped it. Not built: a replica that holds its reply until a later change arrives, which cannot know when the other copy is stored.

## Real processes

Three servers shared one core of a busy machine, on tmpfs, under `bench publish --sessions 1000 --clients 16000`. Two runs each, of 10 and 25 s, which include 3,000 handshakes:

| version | publishes a second | errors |
|---|---|---|
| `ec35eaa` | 964 and 522 | 31 and 109 |
| `705b4a4` | 1,248 and 1,190 | 0 |

`status` called the old set unavailable. With the new one it reached two of three servers in one run, and now asks again while others report an overload. 4,000 publishers
gave 1,923 a second, so the deeper overload kept only about 63%. The cause was not found. With 256 publishers a publish took 178 to 232 µs of server CPU, against 193 to 214 before the queue.

On a real farm, 4,195 idle mounts still reported a restarted server as unreachable after 39 s. The simulator shows the same when their large probes saturate its link. The fix was not confirmed on that farm.

## What failed

- **A turn of 128 requests.** With turns that took up to 100 ms for other reasons, a server handled a seventh of the offered accepts. The bound is now a time, and grows with the rest of the turn.
- **Only the clients' timers.** With 20 clients of 200 tasks the rate still fell to 77, with EIO. I suspected the servers' settling, but the cause was the healer: the third replica has the shortest
  queue, so it held versions that the others had not reached yet, and its Paxos rounds preempted their authors. A minimum age gave 316.
- **The sync time of each reply as part of the latency.** With it, a contended rename took 410 ms beside servers that froze in turn. It now enters only through pings, as a bounded sample.
- **The slowest replica's latency for locks.** One thawed server then lengthened every lock. The set's figure is the median.

## Not done

- **A sudden burst on a slow link causes EROFS and EIO:** 100 idle clients each started 4 frames of 32 KiB at once, on links of 1 MB/s. The limits on silence had not grown yet, by my guess.
- **Deeply saturated client machines get EIO and EBUSY:** 50 clients with 4 tasks on each machine, at 3 ms a message, lost the history of their entries. At 1 ms there is no error.
- **A saturated client machine keeps 56% of its peak rate** when a round takes about a second, without errors. The servers cannot see that delay, and settle its changes. The next step is a ping that
  states the client's delay, with a limit, so that one slow client cannot defer the settling of dead ones for long.
- **A client whose own machine is saturated may report a large probe as lost.** Five simulated loads of 1 to 4 ms a message did not reproduce that.
- **A client with one task still stamps an overtaken change again.**
- **`status` waits one second** for a server behind a saturated link if another member of its set answers within 250 ms, and always for a spare.
- **The p99 at half the capacity** rose from 45 to 65 ms when a first voter restarted, and to 133 ms when the third replica did. The simulator does not throttle handshakes.
- **The deletion of orphans is paced by CPU only.** After an overload of small requests on a slow link, its backlog kept that link full for over 10 s.
- Above 256 MiB of unsynced blobs a replica still answers `kBusy`, and a writer repeats its accept for at most 20 s. That case was not measured.
