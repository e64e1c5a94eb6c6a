# Counters and slow calls of a mount

## Problem

On 4,000 mounts a publish took seconds, and only the servers had counters. Finding the cause, the attributes of the directories on the path,
took prototypes on further clusters. The counters show it in one run: `getattr` sends 70 to 95% of the requests on 80 sets ([farm load](farm-load.md)).

## Options

| option | result |
|---|---|
| Pass a trace to every function | Not built: it changes nearly every signature of the client. |
| The task carries a pointer to the trace | Not built: proposers, renewals and prefetches outlive the call that spawned them, so it dangles. With a reference count, a loop that a call happened to start would count for that operation for ever. |
| The task carries an id, like its priority | Chosen. The id of a finished call finds nothing, and its requests count as `background`. |

Spans are in four places: the wait for replies in `rpc/call` (every round and FIFO lock), `Retry::BackOff`, the proposer's queue, and the wait for a file lock,
which is subtracted. Updates that share a round count it for the first of them.

The counters are an extended attribute, because it needs no socket, port or name in the tree. In the `user` namespace the kernel would first check the
permissions, which needs the servers; `system` skips that, so the counters are readable during an outage.

The library has no counters yet: its operations have no names inside `ClientSession`.

## Cost

A loop that traces one call with one span and three requests takes 199, 198 and 198 ns of CPU for each, with warm caches. A publish of 4 KiB from 64 threads is 10 calls, so
2 µs, and took 299, 349 and 443 µs of the mount's CPU: 0.5 to 0.7%. The machine was too busy to resolve that in a comparison of two builds.
A call with up to four spans and a name of up to 80 bytes allocates nothing more.
