# Bursts of deletions stall calls for seconds after a restart

Fixed later, together with the second cause: see repair-latency.md.

**Found by** a model-run trace of `KnownIssueRestartBlocksNoCallFor200Milliseconds`, continued through all twelve restarts. At 100 publishes a second, a create took up to 20 s of simulated time.

**Cause.** Each sweep starts up to 256 deletions of orphans at once, and the requests of servers bypass the queue of the clients. The servers in that test are over 90% busy, so the clients' backlog drains slowly.
The simulator charges a request's whole cost on arrival, while a real server defers a part of it to background steps. The effect on real servers was not measured.

| deletions | longest create in twelve restarts, for each schedule |
|---|---|
| 256 at once | 20,441 ms |
| none | 5,177 ms |
| a pause of half the clients' delay before each, while there is a delay | 51,548 ms |
| 2 at once, or one for each 512 orphans, while clients have a delay | 62, 102, 60 and 1,466 ms |
| the same while the server is busy | 1,914, 63, 73 and 88 ms |

**The attempt failed.** The last row also cut the stall from a backlog of 600 orphans from 1,953 to 32 ms. But a narrow limit keeps deletions running all the time after an overload, and
`ThreeTimesTheCapacityKeepsThePeakRate/ServerCpu` requires a median below 16 ms there. No variant met both limits. These restart runs ended at the first call over 200 ms:

| concurrent deletions on a busy server | median after the overload | longest create |
|---|---|---|
| 256, as now | 9 ms | see above |
| 2, or one for each 512 orphans | 17 ms | see above |
| 4, or one for each 256 | 17 ms | 964, 272 and 328 ms |
| 16, or one for each 128 | 9 ms | 1,270 and 2,582 ms |
| 2 or one for each 512 within 2 s of a queueing delay, otherwise 256 | 55 ms | 410 and 5,836 ms |
| the same, otherwise 16 | 26 ms | 134 and 168 ms |

**Left to try.** Passing the servers' deletions through the clients' queue. The run without deletions shows a second cause, which was not found.
