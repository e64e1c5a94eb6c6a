# A slow link or a saturated client looked like an outage

**Found by** the simulated overload tests (overload.md) and the farm load (farm-load.md).

**Symptom.** With all servers up, a burst gave EROFS, EIO or EBUSY.

| cause | fix |
|---|---|
| Only a reply ended a silence. A handshake or an upload that advanced, or a reply in the socket, did not. The client then opened further connections, and failed the requests on the old ones. | `rpc/progress_sampler`. Only the bytes that were under way at first count, because the host of a frozen server acknowledges later ones too. Hedging still uses the plain silence. |
| A long turn of the client's own loop counted as the server's silence. | A turn counts as at most 100 ms. |
| Each connection attempt was replaced after 0.25 to 1 s, so none survived a longer queue. | The oldest stays open, and its steps end the silence. |
| Under packet loss, TCP's backoff looked like a stall, and writes of 32 KiB blocked the control connection. | A congested channel keeps its bulk connection, and moves such writes to it. |
| An accept that took over 4 s met the floor of evicted promises, and so did each repetition. | A replica that refuses one keeps promises for 30 s. |
| With rounds above 3 s, the servers aborted every rename as abandoned. | The third attempt of a call waits for a random time, which lowers the load. |
| A listener with a full backlog closed handshakes that waited in its own queue. | Only the time that the peer takes counts. |
| After the loss of the quorum, an accept waited for its slow transfer to the third replica: 18.8 s. | It ends 5 s after the loss. |

## Real processes

`bench publish` behind `tc tbf` on what each server receives, on a shared machine at a load average of up to 110. Each figure is the failed publishes of one run.

| load | link and its queue | `d216006` | sampler and turns | and congestion | all |
|---|---|---|---|---|---|
| 2,000 sessions on one thread, 4,000 frames | 10 Gbit/s | 3,715, with 35,516 connections | 0, with 6,008 | | 0 |
| 100 sessions, 400 frames of 32 KiB | 4 Mbit/s, 3 s | 204 | 12 | 10, 25 | 0, 0 |
| the same | 4 Mbit/s, 50 ms | 311 | 303 | 2, 1 | 3, 3 |
| 100 sessions, 100 frames of 256 KiB | 20 Mbit/s, 50 ms | 1 | 1 | 0 | 0 |

The last figures of the first and the last row precede the oldest attempt.

**Tests.** In `OverloadErrorTest`, `BurstOnASlowLinkCausesNoError` had 324 errors and `SaturatedClientMachinesGetNoError` 607. The second had 493 before the longer promises, and 154 before the random wait.
Both pass with 25 slightly different rates and costs. `SlowLinkOutageTest` and `TcpNetworkTest.BacklogDisplacesNoQueuedHandshake` failed without their fixes.

**Cost.** A transfer that was already slow resumes after an outage only with TCP's retransmission, or after 10 s, and needs as long to change to small packets. A client with long turns refuses calls later.
A replica can hold more promises, within the same limit. A call under an overload can sleep for up to 96 s between attempts. A silent server costs one more socket.

## What failed

- Forgetting a congestion whenever the lane had been idle, so that a later loss of large packets is detected at once, raised the errors of the third row to 39. It is now forgotten only while the lane uses large packets.
- Not counting the stall of a connection that had moved 4 KiB changed nothing (the second 3), and was removed.
- Longer attempts only on a path of known latency left 41 errors in the second row: the average grows too slowly.

## What stays open

A client that receives nothing for 5 s observes exactly an outage, and one whose full packets are all lost for 5 s, as in the third row, where half of all segments were retransmitted, observes exactly a path that drops them.
Both must fail within 8 s, so no rule of the client keeps both promises (`KnownIssueLinkThatQueuesPacketsForSecondsCausesNoError`). The same holds in the kernel's backlog.
Only credits that a server grants before a client sends could keep such a queue from forming. They need a new wire version, and were not attempted.

Small calls on a saturated link still exceed 1 s: 3.3 s instead of 4.0 s in `KnownIssueSaturatedServerLinksBlockNoSmallCallForASecond`, where each round waits 0.65 s for the segments of 100 other clients.
In the link faults of `run-partial full` on `d216006`, the slowest of 179 such calls took 3.7 s, as the last of 128 `mkdir` calls in one directory, which the kernel passes on one by one. Both need shorter queues too.
