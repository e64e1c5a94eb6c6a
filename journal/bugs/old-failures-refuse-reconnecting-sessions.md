# Idle sessions got EROFS after two servers had restarted in turn

**Found by** an independent model-run test of the core, as a lead.

**Symptom.** 2,000 idle library sessions published at once, 7 s after the second restart. All got EROFS.

**Cause.** Each still had both failures, which were older than 5 s, and so gave its new handshakes only 0.5 s.

**Fix.** No call is refused while new connections to a quorum advance. The rest was needed on real processes. Each figure is the failed publishes of one run, on a shared machine:

| version | load average up to about 85 | about 140 |
|---|---|---|
| before | 2,000 | |
| no refusal | 788, 1,179, 1,301, 1,038 | |
| and probes every 250 ms instead of 10 ms meanwhile, which had starved the handshakes | seven times 0, and one hang | |
| and no lost wakeup in `HandshakeThrottle` | | 1,268, 1,996, and four unfinished after 45 s |
| and a 32nd of the waiting connectors admitted in a turn, instead of four | | five times 0, and 8 |

The throttle stopped if all four admitted handshakes were cancelled before they resumed. That fits the hang, which was not reproduced.
The remaining errors are probably handshakes that a saturated process did not finish within the server's 10 s.

**Tests.** `OverloadErrorTest.SimultaneousReconnectionsAfterRestartsCauseNoError` had 236 errors. `HandshakeThrottleTest.AdmitsAWaiterAfterAllAdmittedOnesAreCancelled` failed too.
The probe interval and the share of connectors have only the runs above.

**Cost.** A call that waits for a slow handshake can resume 250 ms late.
