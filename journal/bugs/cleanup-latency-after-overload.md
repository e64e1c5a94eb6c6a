# Deleting the orphans of an overload tripled the latency of a light load

**Found by** the unit test `ThreeTimesTheCapacityKeepsThePeakRate/DeepClients`: the median after the overload was 16,958 µs,
against a limit of 15,111.

**Cause.** The orphans of the overload's last seconds become due during the test's last measurement. In a healthy set their
deletion took a full step in each turn, so a publish took about 18 ms instead of 7 for two or three of the five seconds. The
median depended on whether that was more than half. The released code has the same bursts, at about 15 ms instead of 5.6.

**Fix.** Cleanup has the short target turn of a degraded set whenever the store has space. Its guaranteed share, which follows
the growth of the backlog, and its step on a store that is short of space are unchanged. So is the test.

| code | seeds | median after / before (limit 2) | worst median of one second |
|---|---|---|---|
| released (8e6d415) | 24 | 1.11 to 1.81 | 22.5 ms in the 5 seeds read |
| before the fix | 16 | 1.10 to 1.37, and 2.24 for the test's seed | 23.9 ms in 8 seeds |
| after the fix | 6 | 1.11 to 1.35 | 12.8 ms |

**Cost.** A busy server with space works off a backlog of deletions in shorter steps. In the simulation the backlog was gone
15 s after the overload, as before. The effect on real servers was not measured.

**Not explained.** The median *before* the overload rose from about 5.6 ms in the released code to 7.2 ms, with the same peak
rate and requests per publish. The commit was not identified.
