# Slow and flapping servers

**Problem.** With a third of the servers at 10% CPU, `status` said `healthy`. One answered poll reset the absence of a member, so one that crashed every few minutes was never replaced. A member whose capacity was below the load stayed behind for ever.

## Seeing a slow server

| option | result |
|---|---|
| Time the hellos of its peers | Rejected by reasoning. A hello follows the previous reply by exactly 1 s, so under a CPU quota with a period of 0.1 s each would arrive while the server runs. |
| Further pings at random intervals | They add requests to a server that has too many. |
| The age of the backlog | At a light load a server at 10% CPU keeps up. |
| The server samples the lateness of a timer, its queue and its syncs | Built (`server/node/health_sampler`): it uses the timer of the incident log, and no message. It does not see a slow link; a spare adds the round trip of its own poll. |

The figure is a median, so one pause does not count, and it is compared with the slower peer, so an overload names nobody. The cost of that: beside saturated peers, a server must be far slower to be named.
The first version gave each sample one slot. A server whose turns took 2 s then needed 40 s to move its median, so a late sample now fills up to four.
It also used the decaying peak of the syncs, which named a server for seconds after its disk had recovered. It now takes the age of the pending sync. It had a timer of its own too, with varying intervals. The incident log's 250 ms can hide a throttle whose period divides them, but not the usual 100 ms.
That further timer changed the simulator's schedules: in `TwoHoursOfAbsenceCostWhatWasMissed` 32 blobs then travelled twice with their records, and one seed of `BusyHardDisksRebuildFramesInPieces` fell 4% below its bound. Neither was traced. The real runs below had this first version. The first was repeated with the final one, which named the same four from 13 s on, with 71 ms against 0 ms.

## Replacing it

A spare judges quarters of `replace_after_seconds` (`server/node/slow_member_tracker`). Each rule has a test with and without it, in `simulation_slow_members_test.cc`.

| rule | without it |
|---|---|
| The member was slower than both peers in most polls. | An overload of all links, in which repair falls behind, starts a rebuild. |
| Its backlog is not below that at the start of the lag. | A slow member is replaced while it catches up. |
| Its peers are current. | A rebuild starts between two members that cannot reach each other. |
| Slow and flapping members count toward the limit on mass replacement. | A throttled rack uses up the spares. |
| Absences add up until the member has been present for a third of the time. | A flapping member stays. |
| Its peers have had no absence. | The failures of a whole set replace one member. |
| A flapping member does not take its index back. | It displaces its successor, and fails again. |

**What failed.**
- *Growth in each quarter.* Blobs are repaired in batches, so a growing backlog went 100, 139, 118, 156, 201, 164, and the count kept restarting.
- *Peers current within 5 s.* Beside a member whose queue was 4 to 17 s long, the peers confirmed each other's records only after 3 to 13 s, with about 20 keys pending. The cause was not traced. The limit is 20 s. For the same reason `status` can call those peers "catching up".
- *The first tests passed without the new code.* A simulated server that was 10 to 100 times slower than saturated peers missed their hellos, and was replaced as silent. The rule for lag needs a member that still answers, and its test now asserts the cause.
- *A score that decays slowly* instead of the reset was rejected by reasoning: for an hour after the outage of a rack, a short reboot would start a rebuild.

**Not built.** Clients do not slow down for a lagging member, because repair may delay no call by more than 200 ms. A replaced server becomes a spare, although it is suspect.

## On real processes

One run each, on a shared machine with 32 cores, with `replace_after_seconds = 20` and two spares. SIGSTOP and SIGCONT throttled the servers. No run had an error, and `fsck` passed.

| fault | publishes/s | `status` | replacement |
|---|---|---|---|
| 4 of 12 servers at 10% CPU | 600 | names two after 6 s, and exactly those four from 13 s on; delays of 150 ms against 15 ms | none: they keep up |
| 1 of 3 at 10% CPU | 1,357, the limit of the load | slow from 7 s on | none in 70 s: its backlog rose to 15,000 records and fell to 2,800 |
| 1 of 3 at 0.5% CPU | 1,000 | unreachable, and flapping from 25 s on | as flapping, between 39 and 47 s |
| 1 of 3 down for 6 s and up for 2 s | 100 | flapping from 20 s on | between 33 and 39 s |

No real run reached the rule for lag. Only the simulator has shown it.

## Restarts of many servers

A stress test had seen EROFS in an approved rolling restart (`quorum-refusal.md` has the fix), and half the rate for 15 s after a restart of all servers. Its 150 to 300 sessions shared six event loops.
`bench/scenarios restarts full` gives each of 120 sessions a process, beside 240 servers.

| 32 cores | errors in the rolling restart | its slowest call | all vote after | offered rate, after all vote |
|---|---|---|---|---|
| idle, three runs | 0 in 17,168, 17,535 and 17,591 publishes | 359, 316, 334 ms | 4.0, 4.0, 4.2 s | from the first second; the backlog of the open loop had ended after 2 s |
| shared, load average 390 | 0 in 58,533 | 14.2 s | 11.3 s | from the first second; the backlog had ended after 7 s |

The slow recovery did not show, so nothing was changed for it. On the shared machine a probe without mendfs code stalled too. The rolling restart kept 21 cores busy and the outage 7.5, in which 120 clients try 240 addresses. Neither figure was analysed.
