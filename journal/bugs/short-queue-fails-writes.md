# A saturated link with a short queue failed half of the writes

**Found by** an independent model-run test of the core. The fix in congestion-hides-dropped-packets.md had caused it.

**Symptom.** 24 mounts wrote and read 1 MiB each over links of 20 Mbit/s with 5 ms of queue. Writes failed with EIO or EROFS.

**Cause.** A ping under 20 ms ended a congestion, but a link that drops instead of queueing always answers that fast. TCP's backoff then counted as stalls.

**Fix.** If a slow transfer resumes after a pause of 0.25 s in which a ping was prompt, pings end no congestion for 20 s. On a path that drops all large packets, it never resumes.

| version | failed iterations of each run | `SlowTransferDoesNotHideDroppedPackets` |
|---|---|---|
| before | 24 of 61 | passes |
| any prompt ping beside slow progress marks a short queue | 0 of 73, 64 and 74 | fails |
| only one in a pause does | 0 of 69, 72, 74 and 70 | passes |

**Test.** `SaturatedLinkWithAShortQueueFailsNoWrite`.

**Cost.** The slowest iteration on that link took 48 to 55 s instead of 42 s. If a lossy link then drops all large packets, that is noticed up to 20 s late.
