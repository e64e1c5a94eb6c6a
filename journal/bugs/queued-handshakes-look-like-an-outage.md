# Clients that connected at once took busy servers for an outage

**Found by** the farm load on real machines (farm-load.md), and by an independent model-run test of the library.

**Symptom.** 2,000 sessions that connected at once got EROFS with all servers up.

**Cause.** A server admits four handshakes in a turn of its loop. A client at the end of that queue received nothing, just as from a frozen server, and refused its calls after 5 s. After 10 s it lost its position.

**Fix.** The server sends a zero byte every 0.25 s to each queued connection. The client skips these bytes before TLS, and counts them as progress, for at most 2 minutes because they are not authenticated.
The server accepts 128 connections in a turn instead of 16, because one in the kernel's backlog gets no byte.

**Tests.** `OverloadErrorTest.SimultaneousConnectionsCauseNoError`: 1,726 of 2,000 publishes failed without the bytes, and none with them. The simulator now models the queue; before, it ran all handshakes in one
turn of 12 s. `TcpNetworkTest.ReportsProgressWhileAHandshakeIsQueued` covers the real sockets.

On real processes, three servers ran for 2 of every 202 ms on a busy machine, and `mendfs ls` started behind 2,000 connecting sessions:

| build | runs with EROFS |
|---|---|
| before | 5 of 6 |
| the bytes, with 16 accepts in a turn | 2 of 3 |
| with 128 | 1 of 7; not traced, probably the backlog |

**Cost.** One system call per queued connection each 0.25 s. A turn can accept eight times as many connections. A client of an earlier release that is queued reports a TLS failure in place of the wire versions.

## What stayed open

slow-transfers-look-like-an-outage.md continues with both.

- **A queue that sends nothing**: the kernel's backlog, or a link whose queue holds more than 8 s (`KnownIssueBurstOnASlowLinkCausesNoError`). The client observes exactly what it observes in an outage, in which it
  must fail within 8 s. Only admission control before the burst could keep both promises, and that was not attempted.
- **A saturated client** (`KnownIssueSaturatedClientMachinesGetNoError`). Its first error is an unknown outcome: the repetition of an accept comes after the 30 s for which a value remembers its authors. No fix was attempted.
