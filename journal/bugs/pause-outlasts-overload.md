# The pause under an overload outlasted it (partly open)

- **Found by** an independent model-run test of the clients' fixes, from the code.
- **Symptom.** A call slept for up to 96 s, through the end of the overload, an outage and signals.
- **Cause.** `Retry::ShedLoad` was one sleep.
- **Fix.** It wakes every 0.4 s. It ends once a set has lost its quorum since the attempt began, and either 5 s have passed or a signal is pending.
  A signal alone does not end it: the call would use up its attempts, and a signal must not fail a call on a set with a quorum.
- **Tests.** `OverloadPauseTest`. It was not shown on real processes.
- **Cost.** One timer for each step.
- **Left.** A client that sends nothing observes neither frozen servers nor a lower latency (`KnownIssuePauseUnderOverloadEndsWithTheOverload`). Pings would add to the overload, and were not tried.

## A failed attempt

The pause also ended once the peak delay had expired. That passes the test above, but the delay of a pausing client expires while the overload lasts, so the calls return too early.
These are the calls with `EBUSY` in `OverloadErrorTest.SaturatedClientMachinesGetNoError`, with other costs of a message, one run each:

| the pause ends | 7 ms | 8 ms | 9 ms | 11 ms |
|---|---|---|---|---|
| never early | 0 | 0 | 12 | 307 |
| **in an outage** | 0 | 1 | 3 | 332 |
| also with the peak delay | 29 | 32 | 47 | 444 |
