# Where the time goes

## The question

When 4,000 mounts publish frames on 240 servers, how far is the job from the limit of its hardware, and what fills the gap?
Does a directory with 8 or 16 shards still take the creates of the whole farm? One machine cannot tell: the answer depends on the fan-in of
4,000 clients at each server, and on a real round trip. A rehearsal on 9 machines checks the scripts first.

## The answer

**The main job took 22 times its limit, and one reboot with one dead disk made it take 53 times, with 15% of the publishes refused.** Large frames took twice their limit.
Most machines were not busy. The clients waited for a few sets, on which every path depends, and then overloaded those machines with connection attempts.

## Method

Commit `122d5473` at `-O3`, with encryption and polling. 240 servers ran on 120 virtual machines with 4 cores, and 4,100 mounts (`never_paused`) on 100 with 6 cores. 4,000 mounts ran one task of
`farm_load` each, and another machine read the frames back. Directories have depth 6 and 64 shards, and a task uses one of 64 (Zipf). 5% of the frames are raced by four machines.
Each column is one run. [The manual](../docs/scale.md#commands) has the commands.

The hardware, measured before the servers started, on all machines at once:

| resource | measured |
|---|---|
| round trip | p50 2.6 ms, p99 13 ms |
| quorum rounds that do no work (`null_rounds`, 4,000 clients, 3 times 200 bytes) | **301,000 a second** |
| bandwidth from the clients (`iperf3`) | **20.8 GB/s**; 60 to 385 MB/s a machine |
| synchronous write of 8 KiB, and of 1 MiB (`fio`) | 0.32 ms on the median machine; 71 GB/s in all |
| AES-128-GCM on one core | 1.4 to 4.4 GB/s, median 2.5 |

All traffic passes through user-space tunnels, and a machine received at most 20,000 to 50,000 packets a second. The hosts were oversubscribed: other guests took up to 65% of a machine's cores.
A real network carries far more packets, so the rates say little about real hardware. The ratios, and the reaction to a slow machine, do.

The limit of a job is the larger of two times: its durable rounds (a create, each write and a rename) at 301,000 a second, and three copies of its bytes at 20.8 GB/s. The disks and the round trip bind no column.

## The table

Times are seconds since the common start, as *50% of the clients; 90%; the last*. Latencies are *p50; p99* in ms. Shares of machine time cover the run up to its 90%.

| | small frames | the same, with a reboot and a dead disk | one hot directory | frames of 8 MiB | frames of 1.25 MiB in pieces of 8 KiB | job start: `mkdir -p` and one frame |
|---|---|---|---|---|---|---|
| clients, and frames for each | 4,000; 50 of 4 KiB | 4,000; 50 | 3,920; 20 | 3,920; 1 | 3,920; 1 | 4,000; 1 |
| **time** | **43.6** | **106.4** | **15.7** | **9.2** | **13.7** | **5.4** |
| **limit** | 2.0 (rounds) | 2.0 | 0.8 | 4.7 (bytes) | 2.1 (rounds) | 0.08 |
| time over limit; at the 90% | 22; 8.7 | 53; 36 | 20; 9.3 | 1.9; 1.1 | 6.5; 2.7 | 68; 49 |
| first create | 1.2; 2.2; 6.9 | 0.4; 1.1; 5.2 | 0.4; 3.0; 9.6 | 0.8; 1.4; 3.4 | 0.3; 0.6; 1.4 | |
| its writes | 1.2; 2.2; 7.0 | 0.5; 1.2; 5.5 | 0.4; 3.0; 9.6 | 3.0; 4.9; 8.8 | 2.8; 5.6; 13.3 | |
| its close | 1.2; 2.2; 7.0 | 0.5; 1.2; 5.5 | 0.4; 3.0; 9.6 | 3.0; 4.9; 8.8 | 2.8; 5.6; 13.3 | |
| its rename | 2.1; 3.9; 7.6 | 0.5; 1.9; 32.5 | 0.5; 3.3; 9.7 | 3.5; 5.4; 9.2 | 2.9; 5.7; 13.7 | |
| all frames | 11.3; 17.4; 43.6 | 60.1; 71.1; 106.4 | 4.9; 7.3; 15.7 | 3.5; 5.4; 9.2 | 2.9; 5.7; 13.7 | 3.7; 3.9; 5.4 |
| `open` with `O_CREAT` | 32; 1,335 | 29; 9,026 | 27; 2,467 | 415; 1,445 | 279; 864 | |
| `write` | 12; 199 | 12; 293 | 11; 144 | 225; 1,283 | 14; 85 | |
| `close` | 0.2; 10 | 0.2; 8 | 0.2; 8 | 0.2; 8 | 0.2; 7 | |
| `rename` | 41; 1,258 | 48; 16,843 | 30; 2,234 | 395; 2,004 | 117; 688 | |
| raced `rename` | 83; 1,489 | 86; 15,871 | 60; 2,566 | 463; 2,085 | 144; 642 | |
| most frames in a second | 20,100 | 17,600 | 17,700 | | | |
| failed calls | 0 | **29,733** | 0 | 0 | 0 | 0 |
| requests for a frame; of those, background | 45; 23 | 116; 85 | 47; 27 | 321; 233 | 768; 226 | 303; 199 |
| server machines, %: computing; sending; waiting for disk; stolen; idle | 17; 33; 6; 17; 31 | 15; 27; 3; 18; 40 | 17; 31; 5; 17; 33 | 16; 39; 6; 16; 26 | 16; 30; 6; 17; 34 | 10; 19; 1; 15; 56 |
| their disks are busy, % | 50 | 26 | 48 | 58 | 50 | 10 |
| client machines, %: computing; sending; stolen; idle | 30; 17; 21; 37 | 24; 16; 22; 41 | 30; 18; 21; 35 | 28; 18; 21; 35 | 27; 17; 20; 39 | 19; 13; 22; 49 |
| a frame waits, ms: lookups; `getattr`; create; writes; rename | **134**; 24; 25; 23; 27 | 240; **799**; 48; 29; 51 | **128**; 43; 29; 19; 22 | 677; 119; 57; **2,261**; 67 | 336; 63; 19; **2,847**; 32 | **3,371**; 151; 14; 12; 12 |
| connection attempts a second | 26,000 | 64,000 | 68,000 | 50,000 | 64,000 | 190 |
| why the last were last | Slower machines: the last 400 ran on 14 machines, which lost 2.8 to 3.9 of 6 cores (median 1.0). | Waiting for sets 0, 15, 40 and 55, which lost their quorum. | Waiting for one set with a key of the path: 71% of the time of slow calls. | Slower machines: the correlation with stolen time is 0.82. | The same: 0.88. | Waiting for the two sets with the new names: 95% of the time of slow calls. |

"Computing" is the servers, or the mounts and tasks, with their system calls and polling. "Sending" is the tunnels and the kernel's threads. The sums exceed 100%, because the kernel counts some stolen time twice.

**Mounting and connections.** All 4,100 mounts started at once, and were ready after 2.2; 3.7; 4.5 s. Their 984,000 connections were open after about 6; 10; 12 s, because a mount adds one set every 0.1 s.
A job start at 11 s took 4.0; 5.2; 26.9 s. One `mkdir` in it failed with `EROFS`, and one machine missed its start time.

**The faults.** At 3 s one machine was cut off and lost its power, and its servers voted again at 16 s. It has a server of the root's set, 0, and one of set 40. A server of set 62 lost its disk, started empty at 10 s, and voted 1.4 s later.

**Answers.** All 200,000 frames of the first column were read back, and all temporary names were gone. So were all frames in pieces, and a fifth of the hot and the large ones. No byte was wrong.
Of the 200,000 names of the second column, 28,170 were absent or had kept their temporary name. That agrees with the 29,733 failed calls less the 5% that a racer made up for; the names were not matched one by one.
`heal wait` passed at the end, and `fsck` was stopped after 25 s without a result.

**Flaws.** The last 80 clients of three columns are missing because a barrier had let two machines run another step, in which one `write` of a large frame failed with `EIO`. Those three columns ran after the faults, while
2 to 6 server machines were unreachable for the first reason below. Each column should be repeated once that is fixed.

## What stands in the way

1. **Connection attempts keep a slow machine down.** A client whose packets are not acknowledged for 250 ms opens a new connection every 250 ms, without a backoff. In the first column two machines that had lost half
   of their cores crossed that delay. With idle clients, 5 minutes later, such a machine received **23,000 SYNs a second** and all 4,100 mounts reported it as unreachable. It recovered only when they exited.
   In the second column the root's third server took over for the rebooting one, became slow, and was flooded too. **The farm then published under 60 frames a second for 11 s.**
2. **Every path depends on a few sets.** Lookups and `getattr` are 64% of a frame's 246 ms. The sets with the top directories served 9,000 to 11,000 reads a second, and the median set 1,100. The round trip to two machines of the busiest was 92 and 249 ms,
   beside 6 ms to the median one, although a server answers a read in 0.16 ms. Two of a set's three servers get all renewals, and an early renewal hides only 0.1 s.
   From 384 sessions of the library, with a path of depth 2, the same machines took 55,000 publishes a second.
3. **One slow set delays the path walks of all clients.** A directory has shards on 64 of the 80 sets, and `getattr` reads those whose summary is late, although a path walk needs only the permissions. That was 22% of the time of slow calls in the first column,
   and 56% in the second.
4. **Idle mounts use a quarter of the network.** Each sends 52 probes a second, so the farm sends 210,000, which equals 70,000 rounds. With no task running, they took 24% of the server machines' cores and 25% of the client machines'.
5. **A slow client machine finishes last**, 26 s after the 90%. A file system cannot move a task, but it can cost less: a mount used 15 ms of CPU time for a small frame, with its probes. The largest symbols in its profile are those of polling (`sched_yield`, `epoll_wait`).
6. **A publish sends 45 requests where the limit counts 9.** Create, write and rename send 11 of them. A durable round takes a mean of 24 ms, of which 7.7 are in the server, whose disk needs 0.3.
7. **A herd's turn takes seconds.** In the job start, 4,000 lookups of each new name go to one set, and half of the wait is for its batch lock.

## Narrower directories

| 3,920 mounts | 64 shards | 8 shards |
|---|---|---|
| 20 frames each into one directory, s | 4.9; 7.3; 15.7 | 9.5; 10.9; 19.9 |
| job start, s | 3.7; 3.9; 5.4 | 1.4; 1.7; 5.2 |
| list 200 frames, s | 3.0; 4.1; 4.5 | 0.8; 1.1; 1.5 |

384 sessions of the library published 48,000 to 57,000 frames a second into one directory of 64 shards, and 30,000 to 36,000 with 16. No spread is best for both a hot directory and a job start.

## The second question

Do the changes of reconnection-storms.md let the same job pass a reboot, and what do they gain on the same machines?
