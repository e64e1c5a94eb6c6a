# Connection attempts kept slow servers down

## Problem

The first run of [the main job at full size](where-the-time-goes.md), at `122d5473`, had hosts that took up to 65% of a machine's cores. Its network carried 301,000 empty rounds a second. Commit `e0b37a56` has its whole table.

| 4,000 mounts, 50 frames each | 50%; 90%; last, in s | failed calls | connection attempts a second |
|---|---|---|---|
| healthy | 11.3; 17.4; 43.6 | 0 | 26,000 |
| a reboot in the root's set, and a dead disk | 60.1; 71.1; 106.4 | **29,733**, nearly all `EROFS` | 64,000 |

A client whose packets got no acknowledgment for 250 ms opened a new connection every 250 ms, without a backoff. That ends a short outage quickly. But a machine that is only slow looks the same to all 4,000 clients at once.
In the healthy run, two machines that had lost half of their cores crossed that delay. Five minutes later, with idle clients, such a machine still received **23,000 SYNs a second**, and `status` showed that no mount reached it.
The tunnels queue packets instead of dropping them, so it needed another 100 s after the mounts had exited.

In the second row, the root's third server took over for the rebooting one, became slow, and was flooded too. The farm published under 60 frames a second for 11 s. Later, sets 15 and 55 lost their quorum in the same way.

No byte was wrong. 28,170 of the 200,000 names were absent or had kept their temporary name, which agrees with the failed calls less the 5% that a racer made up for. The names were not matched one by one.

## Changes

| change | reason |
|---|---|
| While the other two servers answer, a silent one gets one attempt instead of four a second. | No call waits for it. Once another is silent for the hedge delay, or at most 125 ms, the attempts resume at once. |
| After a timeout, the next connection waits for up to as long as the server has been silent, at most 0.2 s for each further set. | The kernel repeats a SYN six times in 10 s, so even one attempt at a time is 5,700 packets a second at a machine with two servers. The set count stands in for the number of clients, which a client does not know. |
| An old attempt that advances postpones the next one. | It proves a queue. This is the only change that helps a server which its set needs. |
| A replaced connection starts no ping of all 240 servers if the set's other two have answered meanwhile. | 4,000 clients sent 960,000 pings for one slow machine. |
| Any reply within 5 s replaces a small probe, and the probes of all sets share their wake-ups. | Each set had a timer of 0.5 s, so an idle mount woke 160 times a second. |

Rejected: a backoff for all attempts, because a real outage would then end later. Rejected: fewer probes in a large cluster, because `status` would [lag again](bugs/status-lags.md).
My first version measured the silence from the channel's failure time, which each recheck resets; its test showed delays of 1 s instead of 2 to 4.

## Results

The second cluster had faster hosts, and ran the new mounts first and then the old ones. **The healthy job is no faster, and the gain over the first cluster is that of the hosts.**

| one run each, on the same machines | old | new |
|---|---|---|
| 50 frames each, s | 4.6; 6.1; 13.8 | 5.2; 7.3; 11.9 |
| 20 frames each in one directory, s | 2.0; 2.6; 6.7 | 2.1; 2.7; 5.9 |
| connection attempts a second in the first row | 4,600 | 78 |
| 200 frames each with the reboot and the dead disk | not run | no failed call; 4,000 attempts a second |

In the last run, two machines reached a round trip of over 700 ms for 5 to 10 s, one of them in the root's set during the reboot. Both recovered under the load. On the first cluster, such machines were still unreachable minutes later.
That is evidence, but no controlled comparison: the old mounts did not meet the faults on these hosts. The changes were not measured separately.

An idle mount on 80 local sets used 7.6, 12.3 and 12.2 ms of CPU time a second, and now uses 1.7, 1.7 and 1.9, side by side on a busy machine.

**Tests.** `SilentHostGetsFewNewConnectionsUntilItsSetNeedsIt`, `TimeoutsDelayTheNextConnectionUntilTheSetNeedsIt` and `ServerThatAnswersOtherRequestsGetsNoSmallProbe`. The simulator charges nothing for a SYN, so they count attempts (81 and 59 before, at most 7 and 5 now)
and show no storm. The third and fourth changes have no test of their own.

## A regression: heal and the next fault

The first version failed `latency.racers.power_cut` and `latency.backlog.partition`, with sets that were not healed after 6 and 10 s. It had two errors. It also throttled the heal connections between peers, although heal needs
exactly the silent server. And a client that had not yet returned to one server waited for 125 ms of another's silence before it tried. Heal connections are now exempt, and the limit is the hedge delay, which grows under overload.

| `racers power_cut`, seeds 1 to 3 | slowest call, ms (limit 200) | healed in, s |
|---|---|---|
| no throttling | 52, 54, 58 | 2.5 |
| all connections of servers and of `status` exempt | 262, 208, 148 | 2.3 to 2.5 |
| heal connections exempt; attempts after 3 hedge delays | 168, 95, 209 | 2.3 to 3.3 |
| the same after 2 | 176, 148, 168 | 2.0 to 2.5 |
| **the same after 1** | 53, 51, 118 | 2.0 to 2.5 |

The lower limit allows more attempts while a second server of the set pauses briefly. The main job at full size was not run with it.

## Cost, and what remains

On 80 sets, a client returns to a server whose host was silent up to 16 s later, and heal copies what it writes meanwhile. After the reboot of 13 s, the mounts' logs show outages of 13 s at the median and 16 s at most.

A slow server that its set needs still gets up to four attempts a second from each client whose oldest attempt does not advance. So does a cluster with few sets and thousands of clients, in part, because its delay is short.
