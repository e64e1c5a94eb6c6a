# Flow control

## Problem

One connection carried everything, a request was abandoned after 2 s, a read was hedged after 50 ms, and a silent connection was replaced
after 4 s. On a saturated link each of those rules added load. The figures come from network namespaces with `tc tbf` and nftables, on a
shared machine. "Before" is `da8983d`, and "after" is one run of the first version of this design.

| situation | before | after |
|---|---|---|
| one reader of 256 MiB on 1 Gbit/s | 42 MiB/s, 694 MiB received | 113 MiB/s, 259 MiB |
| 16 mounts read 16 MiB, servers on 40 Mbit/s | EIO on half, about 1,000 MiB sent | no error, 20 s, 276 MiB |
| 64 writes of 1 MiB on 100 Mbit/s | half fail, lock and open file lost | no error, 18 s |
| rebuild of 128 MiB on 100 Mbit/s | 21 MiB stored after 60 s | 12 s, 129 MiB received |
| a drop moves between servers every 1.9 s | stalls of 15 to 34 s | 0.2 s |
| a firewall forgets its connections, 4 sets | 8.1 s | 0.5 s |
| large packets dropped, write of 64 KiB | EIO after 38 s, `stat` 12 s | EIO after 5.6 s, `stat` 0.0 s |

The mechanisms were built together and were not measured one by one. [architecture.md](../docs/architecture.md#transport) lists them.

## Choices

- **A second connection, not priorities within one.** The kernel's send buffer and a lost segment both hold back whatever follows them.
- **One window for each server, none for the process.** A window of at least one request is far above the bandwidth-delay product of a slow
  link, so it is TCP that keeps a router's queue short. The window keeps requests where they can still be withdrawn or sent elsewhere. A
  shared window would let one frozen server throttle the others. It was not built.
- **Acknowledgments decide about reconnection.** Silence alone would make 4,000 clients add their handshakes to an overloaded server.
- **Requests fail with a replaced connection, and are not sent again.** A replica refuses an accept that it already has, and three refusals
  mean "not applied".
- **The time of stalls is counted by each call.** State in the channel would be cleared by a ping, or by a read when only writes stall.
- **A write waits before its round.** It would otherwise block the other changes of its key for the length of the whole queue.

## What failed

- Digests counted against the window. A repair digest makes the peer fetch from its sender, so two full windows waited for each other. The
  simulator found that with a window of one request.
- A promise lasts 4 s, and 1 MiB at a farm's share of the bandwidth takes longer, so the client now renews it.
- After a replacement I first kept requests above 1 KiB off the control connection. The simulator passed, but a real write failed only after
  20 s: small messages added up to packets above 1,500 bytes, which blocked each new connection. A replacement now sets
  `TCP_MAXSEG`, which also removed that rule.
- Failing large transfers on such a path made the small writes of the same file wait 8 to 12.5 s behind them. A stalled bulk connection now gets
  a successor with small packets, and in the promise check no call of that mount waits over 1.3 s. The large probe then needs a connection of its own.
- Leases and reachability reports belonged to a connection. After a replacement a recall waited for the whole lease, and `check-stop` could miss the
  client. Both now belong to the channel, which announces itself on each connection.
- Waiters for a FIFO lock that stopped renewing lost their turns at a round trip of 25 to 50 ms, and 9 of 2,800 seeds of the `VerySlow` contention
  test failed. A waiter now keeps renewing if the *shortest* round trip is long; the current one would rise with the load of the renewals.
- The first sample of a connection's byte counters after an idle time took the bytes of earlier requests for progress, and kept forgotten
  bulk connections open for a second each.
- A server whose replies were delayed by 0.5 s was never silent, because they kept arriving. Two slow pings in a row now make clients ask it last.
- A full disk is noticed after one window of writes, not after all concurrent ones, so the later writes fail with ENOSPC earlier.
