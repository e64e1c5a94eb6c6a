# Refusing calls without a quorum

## Problem

The kernel passes the creates of one directory to a mount one after another, so every wait of one call adds to the waits of all that
are queued behind it. A call must still not be refused on old evidence: the servers may have returned while the client was idle or paused.

## Options

Seconds until the last of the threads that create files in one directory was refused, with two of three servers killed:

| option | 16 threads | 256 | 512 | 1,024 | 4,096 |
|---|---|---|---|---|---|
| Each call probes for 0.5 s. | 20.6 | | | | |
| The same, but calls in the 0.1 s after a refusal probe for 1 ms. | 5.1 | 8.3 | 12.1 | | |
| One task probes for all callers. **Chosen.** | 5.0 | 5.2 | | 5.6 | 6.8 |
| The same, with frozen servers | 5.0 | 5.1 | | 5.5 | 7.6 |

Each figure is one run on a loaded machine. The last two rows used tmpfs, and Python threads.

`QuorumProber` refuses once the quorum has been lost for 5 s and the current series of probes has lasted 0.5 s. The series continues
while callers are less than 0.1 s apart, so they share its evidence. During continuous calls, service resumed within 0.01 s after a frozen
server was resumed, and 1.04 s after a killed one was started, which first waits a second for its leases to expire.

A refusal still sleeps for 0.1 ms. Without a suspension, a caller that retries at once would keep the event loop from the replies.

## What failed

My first version ended a series when the task stopped probing, which it noticed only at its next probe. A call exactly 0.1 s after the
last one was then refused on the old series, although the servers had been started. The arrival of a caller now decides, which also
covers a pause of the process and removed one field.
