# Where the time goes

## The question

When 4,000 mounts publish frames on 240 servers, how far is the job from the limit of its hardware, and what fills the gap? One machine cannot tell: the answer depends on the fan-in of
4,000 clients at each server, and on a real round trip.

## The answer

[The last section](#after-the-change-of-path-walks) has the latest run. The others describe the one before it.

**Small frames take 8.7 times their limit, and 13 times with a reboot and a dead disk. Frames of 8 MiB take 1.2 times.** No call failed. Up to the 90%, the clients wait for the few sets on which every path depends,
and for server machines that are busy with messages. The tail is slower client machines. During the reboot of a server of the root's set, **the whole farm fell from 44,000 frames a second to 600**.

An earlier cluster, on slower hosts, collapsed under the same job. [Reconnection storms](reconnection-storms.md) has that run, and the fix that this one includes.

## Method

Commit `122d5473` with that fix, at `-O3`, with encryption and polling. 240 servers ran on 120 virtual machines with 4 cores, and 4,100 mounts (`never_paused`) on 100 with 6 cores. 4,000 mounts ran one task of
`farm_load` each, in a closed loop. Directories have depth 6 and 64 shards, and a task uses one of 64 (Zipf). 5% of the frames are raced by four machines.
Each column is one run, and counts every client. [The manual](../docs/scale.md#commands) has the commands.

The hardware, measured on all machines at once, before the mounts started:

| resource | measured |
|---|---|
| round trip | p50 2.6 ms, p99 31 ms |
| quorum rounds that do no work (`null_rounds`, 4,000 clients, 3 times 200 bytes) | **440,000 a second** |
| bandwidth from the clients to 100 of the server machines (`iperf3`) | **22.0 GB/s**; 77 to 380 MB/s a machine |
| synchronous write of 8 KiB, and of 1 MiB (`fio`, on the earlier cluster) | 0.32 ms on the median machine; 71 GB/s in all |
| AES-128-GCM on one core | 1.7 to 4.5 GB/s, median 2.8 |

All traffic passes through user-space tunnels, and a machine receives at most 25,000 to 45,000 packets a second. Other guests took up to 55% of a machine's cores.
A real network carries far more packets, so the rates say little about real hardware. The ratios, and the reaction to a slow machine, say more.

The limit of a job is the larger of two times: its durable rounds (a `mkdir`, a create, each write and a rename) at 440,000 a second, and three copies of its bytes at 22.0 GB/s. The disks and the round trip bind no column.
A frame is acknowledged before its third copy, so large frames can pass that limit.

## The table

Times are seconds since the common start, as *50% of the clients; 90%; the last*. Latencies are *p50; p99* in ms. Shares of machine time cover the run up to its 90%.

| | small frames | the same, with a reboot and a dead disk | one hot directory | frames of 8 MiB | frames of 1.25 MiB in pieces of 8 KiB | job start: `mkdir -p` and one frame |
|---|---|---|---|---|---|---|
| frames for each client | 50 of 4 KiB | 200 | 20 | 1 | 1 | 1 |
| **time** | **11.9** | **71.4** | **5.9** | **5.7** | **6.2** | **3.7** |
| **limit** | 1.36 (rounds) | 5.5 | 0.55 | 4.6 (bytes) | 1.47 (rounds) | 0.055 |
| time over limit; at the 90% | 8.7; 5.4 | 13; 6.5 | 11; 5.0 | 1.2; 0.9 | 4.2; 2.1 | 68; 64 |
| first create | 0.38; 0.61; 1.28 | 0.23; 0.41; 1.33 | 0.37; 0.67; 1.13 | 0.56; 0.94; 1.90 | 0.18; 0.26; 0.66 | |
| its writes | 0.40; 0.63; 1.32 | 0.24; 0.43; 1.37 | 0.39; 0.69; 1.18 | 3.07; 4.00; 5.53 | 1.85; 3.01; 6.13 | |
| its close | 0.40; 0.63; 1.32 | 0.24; 0.43; 1.37 | 0.39; 0.69; 1.18 | 3.07; 4.00; 5.53 | 1.86; 3.01; 6.13 | |
| its rename | 0.43; 0.70; 1.59 | 0.27; 0.49; 2.48 | 0.42; 0.75; 1.63 | 3.49; 4.28; 5.70 | 1.93; 3.12; 6.18 | |
| all frames | 5.2; 7.3; 11.9 | 30.8; 35.4; 71.4 | 2.1; 2.7; 5.9 | 3.5; 4.3; 5.7 | 1.9; 3.1; 6.2 | 2.7; 3.5; 3.7 |
| `open` with `O_CREAT` | 28; 395 | 24; 759 | 27; 537 | 261; 814 | 162; 411 | |
| `write` | 12; 86 | 11; 76 | 12; 59 | 263; 1,002 | 10; 39 | |
| `close` | 0.2; 5 | 0.2; 4 | 0.2; 5 | 0.1; 3 | 0.1; 3 | |
| `rename` | 30; 266 | 25; 1,322 | 28; 181 | 354; 1,186 | 65; 212 | |
| raced `rename` | 63; 506 | 51; 1,851 | 63; 391 | 411; 1,504 | 69; 216 | |
| slowest call, s | 2.5 | **16.7** | 1.1 | 3.8 | 0.6 | |
| most frames in a second | 39,600 | 47,000 | 37,100 | | | |
| requests for a frame; of those, background | 33; 13 | 37; 18 | 38; 19 | 293; 205 | 669; 131 | 236; 144 |
| server machines, %: computing; sending; waiting for disk; stolen; idle | 19; 40; 7; 9; 28 | 18; 36; 6; 7; 34 | 18; 38; 6; 8; 32 | 18; 42; 7; 7; 29 | 19; 37; 7; 8; 32 | 11; 20; 2; 8; 60 |
| their disks are busy, % | 57 | 49 | 52 | 57 | 57 | 13 |
| client machines, %: computing; sending; stolen; idle | 31; 20; 12; 40 | 26; 18; 9; 49 | 29; 19; 11; 41 | 20; 18; 9; 51 | 24; 19; 10; 48 | 10; 11; 11; 68 |
| a frame waits, ms: lookups; `getattr`; create; writes; rename | **48**; 6; 16; 16; 18 | 45; **53**; 18; 15; 19 | **53**; 4; 15; 15; 16 | 422; 144; 38; **2,372**; 68 | 128; 72; 11; **1,804**; 17 | **2,456**; 250; 21; 7; 7 |
| why the last were last | Slower machines. The last 400 ran on 12, most of which lost 2.1 to 3.3 of 6 cores (median 0.5). | The fault delayed all alike. The last 22 s are one machine that lost 2.8 cores. | Slower machines | Slower machines | Slower machines | Waiting for others: one set with a new name has 89% of the time of slow calls. |
| correlation of a machine's time with its stolen time | 0.90 | 0.78 | 0.83 | 0.69 | 0.87 | |

"Computing" is the servers, or the mounts and tasks, with their system calls and polling. "Sending" is the tunnels and the kernel's threads. The sums can exceed 100%, because the kernel counts some stolen time twice.

**Mounting and connections.** All 4,100 mounts started at once, and were ready after 1.5; 2.3; 2.7 s. Their 984,000 connections were open after 5.5; 8.8; 11 s, because a mount adds one set every 0.1 s.

**The faults.** At 7 s one machine was cut off and lost its power, and its servers voted again at 20 s. They belong to the root's set, 0, and to set 40. A server of set 62 lost its disk, started empty at 12 s, and voted at 16 s.

**Answers.** Another machine read back all raced frames of the first two columns and a fifth to a quarter of the others, 277,810 in all, and checked that their temporary names were gone. Another mount read each frame of the job start. No answer was wrong.
The hot, large and pieced frames were read back only on the earlier cluster. At the end `heal wait --timeout 10` timed out with 6,113 repairs pending, and `fsck` then found no problem in 1,326,040 files.

## What stands in the way

1. **Every path depends on a few sets, and the farm stops with them.** Each mount renews each directory of its path every second. The three sets with the top directories served 15,000 to 17,000 reads a second, and the median set 2,500.
   Lookups and `getattr` are 54 of a frame's 112 ms. When one server of the root's set rebooted, one of the other two machines reached its packet limit, with a round trip of over 700 ms, although a server answers a read in 0.1 ms.
   **Nine seconds had under 6,000 frames each**, and sets 0 and 40 had 89% of the time of slow calls. To try: leases of many seconds for directories that do not change, or more readable copies of them.
2. **A late set gets more load, and delays every path walk.** A directory has shards on 64 of the 80 sets. `getattr` reads those whose summary is late, although a path walk needs only the permissions. That was 34% of the time of slow calls in the second column,
   and 22% in the first. Set 40 holds no top directory, and served 7,300 reads a second, six times the median. To try: one read by the inode's replicas for all clients.
3. **A publish sends 33 requests where the limit counts 9.** Create, write and rename send 11.5, path walks and the lookups of the two names 8.7, and background work 13. Server machines spend twice as long on sending as in the servers.
   A frame costs 3.3 ms of the servers' CPU time, 6 ms of the mounts', and 11 ms of the network's. A durable round takes a mean of 16 ms, of which 5 are in the server, whose disk needs 0.3; the median round trip under load is 7.6 ms.
   To try: one register for a name and its temporary names, and no lookup before an exclusive create.
4. **Probes.** An idle mount on 80 sets sends 49 a second, so the farm sends 200,000, which is 15% of the network's limit. They keep the promise that `status` shows one client's broken path within seconds.
5. **A job start takes 64 times its limit**, while the machines are 60% idle. All 4,000 lookups of a new name go to one set, each mount sends 53 requests for its lookups, and one machine of that set had a round trip of 334 ms.
   An [earlier commit](farm-load.md#4020-mounts-on-real-machines) took 0.7 s on other hosts, and [8 shards](shard-count.md#narrower-directories) took under half of the time. Whether it is a regression is not traced.
6. **The tail is slow client machines**: 39% of the first column's time, and half of the second's. A file system cannot move a task, but a mount can cost less. On the earlier cluster, the largest symbols in its profile were those of polling
   (`sched_yield`, `epoll_wait`). `mount_polling = false` was not measured here.

Large frames are within twice their limit, and pieces nearly so at the 90%.

## After the change of path walks

Commit `0f9c29de`, with [path walks that read no shard](path-walks.md), ran on another cluster of the same size. A round trip took 2.3 ms, and the network carried 454,000 empty rounds a second. Its bandwidth was not measured again.
About 5 s into the second column's job, a machine of sets 0 and 40 was cut off and lost its power, and its servers voted again at 21 to 24 s. A server of set 62 lost its disk meanwhile.
The first, second and last columns had three runs, which [the manual](../docs/scale.md) lists. This table has the last run of the first and last columns, and the slowest at 50% of the second.

| | small frames | the same, with a reboot and a dead disk | one hot directory | frames of 8 MiB | frames of 1.25 MiB in pieces | job start |
|---|---|---|---|---|---|---|
| **time** | **11.4** | **46.9** | **6.3** | **4.6** | **4.7** | **2.3** |
| **limit** | 1.32 | 5.3 | 0.53 | 4.6, at the earlier bandwidth | 1.43 | 0.053 |
| time over limit; at the 90% | 8.6; 4.6 | 8.9; 5.3 | 12; 7.9 | 1.0; 0.8 | 3.3; 1.8 | 44; 35 |
| first create | 0.53; 0.91; 2.96 | 0.21; 0.44; 0.92 | 0.53; 3.00; 3.69 | 0.42; 0.80; 1.69 | 0.19; 0.28; 0.79 | |
| its rename | 0.57; 0.99; 3.23 | 0.25; 0.50; 1.24 | 0.57; 3.32; 3.76 | 3.14; 3.74; 4.63 | 1.76; 2.64; 4.66 | |
| all frames | 4.7; 6.1; 11.4 | 22.7; 27.8; 46.9 | 3.3; 4.2; 6.3 | 3.1; 3.7; 4.6 | 1.8; 2.6; 4.7 | 1.4; 1.9; 2.3 |
| `open` with `O_CREAT` | 25; 537 | 29; 324 | 15; 2,516 | 234; 701 | 174; 391 | |
| `write` | 12; 67 | 13; 73 | 7; 44 | 250; 944 | 9; 32 | |
| `rename` | 26; 196 | 32; 344 | 15; 1,489 | 291; 926 | 47; 169 | |
| slowest call, s | 3.0 | 8.1 | 3.7 | 3.2 | 0.7 | |
| requests for a frame; of those, background | 32; 13 | 36; 19 | 36; 15 | 273; 183 | 652; 112 | 180; 88 |
| server machines, %: computing; sending; waiting for disk; stolen; idle | 20; 25; 7; 7; 28 | 19; 25; 7; 11; 27 | 19; 21; 5; 7; 38 | 18; 25; 6; 7; 31 | 19; 22; 6; 7; 35 | 15; 14; 2; 7; 54 |
| client machines, %: computing; sending; stolen; idle | 32; 13; 11; 39 | 32; 13; 10; 39 | 25; 10; 8; 53 | 19; 13; 8; 54 | 24; 11; 8; 50 | 13; 7; 9; 67 |
| a frame waits, ms: lookups; `getattr`; create; writes; rename | **45**; 1; 16; 15; 16 | **47**; 9; 18; 17; 19 | **83**; 31; 16; 10; 11 | 424; 44; 31; **2,210**; 61 | 146; 47; 11; **1,609**; 15 | **1,335**; 100; 7; 6; 6 |
| correlation of a machine's time with its stolen time | 0.92 | 0.83 | 0.59 | 0.69 | 0.91 | −0.15 |

Here "sending" counts only the running time of the tunnel and of the kernel's threads, and up to 14% of a machine is in no share. It may not be comparable with the first table.

No call failed in either build. Other machines read back all raced frames of the last small run and of the next four columns, and 5% of their others. `heal wait` passed, and `fsck` found no problem in 5,884,402 files.
After one of the simultaneous restarts of all mounts, `status` reported one machine as unreachable for 2,089 of them, and was healthy some seconds later. The hot directory's job was the first after such a restart, and stalled for 2 s, which was not traced.

**What stands in the way now.** Of the list above, the second item is fixed for calls other than `stat`. Lookups are half of a small frame's time, and the last tenth of the mounts doubles the job.
The job start took 1.9 to 3.3 s in six runs of both builds, with 38 to 67 requests for each mount's lookups. That is 150,000 to 270,000 requests, many of them for the sets of three new names, whose machines receive 25,000 to 45,000 packets a second.
So fan-in can explain it, and the simulator shows [no regression](path-walks.md#wrong-guesses-and-what-stays).
