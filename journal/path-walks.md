# Path walks beside a slow set

## Problem

In [the main job at full size](where-the-time-goes.md), a reboot in the root's set cut the farm from 44,000 frames a second to 600, and a call took 16.7 s. The other two servers had a round trip of 700 ms.
Lease renewals alone do not explain that: a path's leases are renewed together, so a mount would still work for 250 ms of each second.

The rest is `getattr`. A slow set publishes its directory stamps late, and nearly every directory has a shard on it. The kernel asks for the attributes of each directory of a path, one after another, and the mount read the late shards for each.
A walk of depth 6 then takes 7 round trips, or 4.9 s. Each read counts for one second, so the next walk repeats all of them. A frame has three walks, or 15 s. A walk needs only the permissions, but the kernel's request is the same as for `stat`.

## Options

| option | verdict |
|---|---|
| Leases of many seconds on top directories | Not built. A rename would wait that long for a dead client. |
| The inode's replicas read the late shards once for all clients | Not built. It removes the load, but each directory still waits for the slow set. |
| Read the shards in the background, and always answer at once | Not built. `stat` would miss the bound of 2 s. |
| **Ask `/proc` for the caller's system call, only if shards are late** (`fuse/path_walks`) | Chosen. `open`, `rename`, `unlink`, `mkdir` and similar calls get the leased inode with the timeout 0, as a lookup does. Any other or unknown call reads the shards as before. |
| Renew a busy directory's lease after 0.85 s instead of 0.5 s | Built, and not kept: see below. |
| `mount_polling = false` by default | Measured, and not changed: see below. |

While a set is late, the kernel caches no such reply, and each costs a read of `/proc`. After 256 of them in a second, the mount reads the shards in the background, so that the kernel can cache the directory again.
A `stat` of any path still waits for the late shards of all its ancestors, because the mount cannot tell which request is for the last component.

## Measurements

`bench/scale/run_farm.py`, on an otherwise idle virtual machine with 32 cores, at `-O3`, with encryption and the stores on tmpfs. Each mount is offered 10 frames of 4 KiB a second, and latency counts from the scheduled start.
In the fault phase, each server of the root's set may receive 1.1 times its healthy packet rate. One of them is silent for 8 s and restarts, and another set loses a disk. The builds alternated, and each cell has all three runs.
Other mounts read a fifth of the frames and all raced ones. No call failed, and no answer was wrong.

| 240 servers, 200 mounts: saturated | before | after |
|---|---|---|
| **faults: frames in the worst second** | **13, 14, 25** | **719, 975, 654** |
| faults: seconds with under 500 frames, of 16 | 2, 7, 3 | 0, 0, 0 |
| faults: seconds until the last mount has finished | 28.0, 36.3, 27.0 | 33.7, 27.0, 27.6 |
| closed loop, frames a second | 1,530, 1,470, 1,680 | 1,650, 1,740, 1,500 |
| `getattr` requests for a frame in it | 1.2, 1.1, 1.0 | 0.6, 0.6, 0.6 |
| one frame of 8 MiB each, s | 3.0, 4.0, 1.6 | 1.9, 1.8, 2.5 |
| job start, s | 1.1, 0.7, 0.6 | 1.0, 0.9, 3.1 |
| a new set and 8 restarts: frames in the worst second | 264, 128, 248 | 31, 278, 229 |

| 72 servers, 160 mounts: 1,600 frames a second | before | after | and later renewals | before, without `mount_polling` |
|---|---|---|---|---|
| healthy: p99, ms | 27, 30, 24 | 38, 31, 36 | 41, 34, 44 | 25, 30, 30 |
| healthy: requests for a frame | 30.5, 30.6, 30.4 | 29.5, 29.5, 29.7 | 29.7, 29.6, 29.8 | 30.1, 30.3, 30.5 |
| healthy: cores of the mounts | 8.7, 8.6, 8.4 | 9.0, 8.9, 9.5 | 9.1, 9.2, 10.1 | 5.3, 5.7, 5.9 |
| closed loop, frames a second | 3,710, 3,610, 3,660 | 3,700, 3,600, 3,380 | 3,540, 3,550, 3,330 | 4,410, 4,250, 4,190 |
| faults: frames in the worst second | 796, 271, 1,211 | 762, 1,344, 987 | 919, 1,336, 744 | |
| faults: p99, ms | 8,762, 9,484, 4,338 | 7,478, 4,128, 5,082 | 7,188, 4,211, 8,094 | |
| job start, ms | 152, 153, 160 | 142, 157, 150 | 163, 162, 163 | |

**The farm no longer stops, but the job is not measurably shorter**: the limited links, or the 32 cores, bound it. With 24 sets the ranges overlap. There the links carry mostly frames, and the mounts that need them wait.
The healthy p99 and the mounts' CPU time rose, probably through the reads of `/proc` in the first second of a set's use. That was not traced.

The first farm is larger than the machine: its servers use 20 cores, and the offered load is never reached. Its growth row was not traced either. The mover shares those cores, which it would not on separate machines.

## Wrong guesses, and what stays

- **Later renewals.** A mount renews a busy directory after 0.5 s, so that the kernel can cache it without a gap. That rate matches the 16,000 reads a second on the top directories' sets. The patch renewed early only after 64 uncached answers
  at the end of one lease. One mount that only walked a path then sent 143 and 148 requests in 10 s instead of 186 and 198, and the simulator passed. The farm showed no gain in requests or latency, for an unknown reason, so it was left out.
- **Polling** costs a third of the mounts' CPU time, and 15% of the closed loop's rate if they share cores with the servers. That is 0.02 cores for a mount at 10 frames a second, and a render node has one mount, so the default stays.
  A machine with many busy mounts should turn it off.
- **The job start is no regression in the protocol.** 500 simulated clients take 112 ms and 64.8 requests, where [the herds' entry](herds.md#measurements) has 142 and 66. A mount's 44 to 48 requests for lookups are about what its cold path, three new
  directories and two names need. Its `mkdir -p` uses `stat`, which reads late shards: 30 to 253 requests on the saturated farm, and 12 on the other.

## At full size

**The question.** With 4,000 mounts, does the farm still stop when a server of the root's set reboots? One machine cannot tell, because its cores bind first, and its packet limit is an assumption.

**The answer: it slowed to a fifth, and did not stop.** The [machines and faults](where-the-time-goes.md#after-the-change-of-path-walks) were the same for both builds, which differ only in this change. All mounts restarted between the runs, in the order after, before.

| 200 frames on each mount, with a reboot and a dead disk | before | after |
|---|---|---|
| **frames in the worst second**, until half of the mounts had finished | **700; 32,000; 100** | **9,500; 8,300; 35,800** |
| seconds with under 6,000 frames | 3; 0; 4 | 0; 0; 0 |
| a frame's mean wait for `getattr`, ms | 41; 1; 23 | 9; 2; 1 |
| a frame's p99, ms | 1,445; 282; 553 | 661; 723; 358 |
| slowest call, s | 9.4; 0.7; 9.0 | 8.1; 7.0; 2.2 |
| until 50% had finished, s | 28.6; 17.1; 21.2 | 22.7; 21.2; 16.8 |
| until all had, s | 52.4; 33.7; 36.6 | 46.9; 39.8; 57.0 |
| without faults, 50 frames: until 50% had finished, s | 4.9; 5.1; 4.4 | 5.0; 5.1; 4.7 |
| the same: until all had, s | 12.0; 8.3; 8.5 | 11.7; 15.7; 11.4 |

Three runs each are little evidence, because a stall needs a machine that is slow at that moment, and one run of each build had none. The stalls of the old build were in `getattr`, as predicted. But the root's other two machines answered
pings in a median of under 25 ms during both, so **any slow set could stop the farm**, and the reboot was only one cause. The only run with a round trip of 390 ms to one of them is the first of the new build.
The durations overlap, and the last mounts finished later with the new build in four of six pairs. That time follows the stolen time of their machines (correlation 0.83 to 0.92), but a cost of the change is not excluded.
