# A slow transfer hid a later loss of packets for 10 s

**Found by** an independent model-run test of the fix in slow-transfers-look-like-an-outage.md, which had caused it.

**Cause.** A congested channel ignored stalls for 10 s, even if the queue had gone.

**Fix.** A ping that returns within 20 ms ends the congestion. A replacement of the control connection sends one at once.

| a mount writes and reads 1 MiB over 20 Mbit/s, and then | before | two runs after |
|---|---|---|
| packets above 1,280 bytes are dropped | 11.5 to 12.8 s | 3.3 and 3.5 s |
| packets above 700 bytes are dropped | EIO after 22 s | EIO after at most 6.1 and 6.2 s |
| the link is cut for 4 s | 8.5 s | 5.5 and 6.8 s |

**Test.** `SlowTransferDoesNotHideDroppedPackets` took 12.4 and 24.6 s without the fix.

**Cost.** The three bursts on slow links had 0, 6 and 0 errors in one run each, against 0, 3 and 0.

**What stays open.** On a path whose pings always take over 20 ms, the stall of a slow transfer is still detected 10 s late.
