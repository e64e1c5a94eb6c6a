# Measuring a farm of mounts

## Problem

Every large run used the library, which never asks for a directory's attributes. Through 4,020 mounts, publishing collapsed at a ninth of the library's rate.

`frame_load --rate` also hid queueing: it timed a frame from its actual start, and dropped the backlog at the end. With two servers paused for 1.5 s of a 6 s run, it reported a p99 of 33 ms;
the test now demands over 1,000. Only the optional `server-failure` workload of `bench/compare.py` used it, and the docs quote no result of that.
All benchmarks now take their schedule, content, histogram and Zipf distribution from `src/bench/workload`. `tests/promises` keeps its own.

## Choices in `farm_load`

- Frames are verified through separate mounts, whose walks would otherwise count as requests of a publish.
- The first version verified in the publisher's thread, so the queue of the one verifier became latency of the publishes. On 80 sets at 12 frames a second the
  median was 89 to 117 ms, against 5 to 10 ms with a thread for it; the machine's load differed too. The request counts were equal.
- An open loop stops at twice its duration and reports the rest as `unstarted`.

## The baseline

    farm_load run --depth 8 --steps publish:6:12,publish:10:1,scatter:6:12 MOUNT_POINT...

`b99bb52` with the counters; 16 mounts and one verifier, 4 KiB frames, servers on tmpfs, 32 cores with a load average of 12 to 55. Three runs. Every frame and every unlink was verified, with no error.
The figures are requests for a publish and its unlink.

| frames a second on each mount | 4 sets | of those, `getattr` | 80 sets | of those, `getattr` | goal |
|---|---|---|---|---|---|
| 12 | 46.5, 46.0, 46.3 | 9 | 127, 127, 128 | 89 | 50 |
| 1 | 147, 148, 148 | 89 | 889, 874, 871 | 820 | 80 |
| 12, each in another directory | 100, 101, 102 | 47 | 1,351, 1,295, 1,329 | 1,250 | 80 |

The last cell is an overloaded machine: the median was 1 to 4 s, and one run left 109 of 1,152 frames unstarted. A slower mount renews more for each publish, so it overstates the count at a rate that holds.
The short steps also include each mount's first walks, and unlink their last four frames at once.

At 12 frames a second, create, write, rename and unlink send 3 requests each, lookups 13 to 14, and background work 12 to 13, whatever the number of sets. **Even with a free `getattr`, 38 remain of the 50.**

The start of a job on 4 sets cost 107, 195 and 262 requests a task, and 115 to 123 once the directory existed, most of them for `getattr`. Reading the 50 small files cost about 690.

## 4,020 mounts on real machines

The servers ran on 60 virtual machines with 4 cores, and the mounts on 60 with 6. Each column is another cluster, on hosts of unknown speed, so only large differences count. Cells are p50 and p99 in ms.

| step | `da8983d` | first summaries, batches and queue | with spares and streams | `56cbbff` plus `4b96593` | goal |
|---|---|---|---|---|---|
| about 2,000 publishes a second | 3,100, 27,000 | 73, 246 | 43, 150 | 73, 192 | |
| 6,400 to 8,000 a second | | 126, 864 | 93, 299 | 90, 372 | p99 within 3x of the row above's p50: **missed**, 5.1x |
| the same beside a killed machine | | | 120, 648 | 167, 4,468 | p99 within 2x: **missed** |
| new directory; existing one | 88,000; | 1,851; 532 | overlapped the listing | 730; 372 | 2x and 80 requests: met |
| 50 small files | 9,500 | 10,575, 21,574 | 7,478, 9,298 | 4,885, 6,840 | half: **missed**, 51% |
| listing | 3,300 | 5,667, 8,256 | 4,424, 11,334; **186 EIO** | 2,724, 4,253 | |
| library, a second | 17,500 | 13,000 | 4,700; **454 errors** | 10,200 falling to 1,600, **4,262 errors**; again: 14,500 falling to 11,800, **16 errors** | |

The last build lacks the commits `0ca84db` to `b2848ea`, which renew a path's leases in one round trip and bound the delay of summaries; the third had most of them.

A quarter of the farm (1,005 mounts, 60 servers, the second column's build) kept its p99 of 145 ms beside a killed machine, and its library reached 9,000 a second. So the full farm's limit is not the sum of its machines.

- **The listing's errors came from the clients' machines.** Each mount opened about 190 connections at once, and sets that had not answered within 5 s counted as dead. The first guess, the search for a set's
  members, was wrong: it does not run without spares. `rpc/path_delay` now takes late replies of eight sets as the client's own delay, and extends every limit on silence by it.
- **Open: the machines of the root's set.** The library's errors name mostly the four sets on those three machines. Their servers used 0.3 cores each, and the tunnels 1.4, at 100,000 packets a second each way.
  One of them had six times the retransmissions of another machine, 12,962 failed connection attempts against 647, and 1,584 resets against 64. Its server of the root's set answered five times the reads
  of another set's. Lost packets start new connections, which add handshakes: slowness is still answered with more work there. The library ran right after the kill in both bad runs.
- **Open: the killed server stayed out.** Two minutes after its restart, under the library's load, it answered 9 reads and 299 accepts in 5 s, beside 16,600 and 3,200 on each peer, and was still catching up.
  `status` listed "Connection refused" from nearly all clients 11 s after the restart.
- **Open: the shared lock** takes 3 s, and 24 ms for 2,000 simulated clients.
- The overload row ran for 15 s, not a minute, with 5% verified.
