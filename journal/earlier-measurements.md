# Measurements before release 0.3.0

This was the page on performance up to release 0.2.2. The [current page](../docs/performance.md) has the figures of later releases.

All figures are for the named commits, with leases. Except in the sections on releases [0.2.2](#release-022) and [0.2.0](#release-020), they precede release 0.2.0 and are without encryption.
They are for default settings otherwise, with every acknowledgment durable and the answers verified. [Repair](../docs/repair.md) and
[scale](../docs/scale.md) have their own pages.

**Hardware.** A virtual machine with 32 AMD EPYC cores, 128 GiB and one virtual disk runs 12 servers, 4 mounts and the load.
A durable 4 KiB write takes 136 µs alone and 407 µs beside seven others, and a loopback round trip 96 µs. Such machines
share their hosts, and the same run differs by up to 50% between two of them, so compare only within a row.

**Method.** `bench/compare.py` runs the systems alternately. A cell is the median of three runs of 3 to 5 s at `857a52e`, with the worst in
parentheses. mendfs is built like its package; `baseline` is the tagged commit of that name. GlusterFS 10.3 is tuned, gets temporary
names that hash to the final name's set, and syncs no rename. MooseFS 3.0 syncs nothing. The disk falls to about 450 MB/s after a
burst of some gigabytes, so frames of 1 MiB or more ran with `--idle 10`.

    ./dev optimize && ninja -C build-optimized frame_load file_load
    sudo bench/compare.py --mendfs build-optimized/mendfs --tools build-optimized --duration 3 \
        --baseline PATH/TO/BASELINE/mendfs --summary

## Release 0.2.2

`8e6d415` precedes release 0.2.0, so this is the combined cost of the fixes from 0.2.0 to 0.2.2. Both commits were built with `./dev build`, and ran
`mendfs bench publish` on four sets without encryption or mounts. A cell is the median and the range of three alternating runs. No run had an error.

| work | `8e6d415` | `722a4cc` |
|---|---|---|
| library, 4 KiB, 1,024 clients, per s | 40,850 (39,597 to 41,214) | 36,743 (36,410 to 37,011) |
| its p99, ms | 63.2 (61.4 to 68.5) | 68.5 (66.4 to 81.8) |
| library, 4 KiB, 80 clients racing onto four names, per s | 8,896 (8,382 to 8,963) | 8,508 (7,934 to 8,781) |
| its p99, ms | 23.7 (21.5 to 24.0) | 20.5 (17.6 to 24.2) |

The rate with 1,024 clients is 10% lower; in the other rows the ranges overlap. The [journal](cost-of-release-0.2.2.md) has the commands and each run.

## Release 0.2.0

`1083d46` has most of this release's fixes, and `8e6d415` precedes them. The named rows are workloads of `bench/compare.py`, through mounts; `4k-x64` is frames of 4 KiB from 64 threads.
A cell is the median and the range of three alternating runs. The host was busy, so a difference is uncertain where the ranges overlap.
Encryption is the default, but `cluster up` turns it off: the last column needs `encryption = true` in its `cluster.toml`.

| work | `8e6d415` | `1083d46`, `encryption = false` | `1083d46`, encrypted |
|---|---|---|---|
| library, 8 MiB, 64 clients, per s | 119 (116 to 130) | 126 (98.4 to 128) | 98.5 (97.8 to 117) |
| `4k-x1`, frames/s | 385 (360 to 393) | 362 (269 to 379) | 311 (225 to 342) |
| `4k-x64`, frames/s | 3,118 (2,410 to 6,109) | 2,228 (1,800 to 5,549) | 2,880 (2,808 to 5,134) |
| `4k-x64-random`, frames/s | 2,378 (2,350 to 2,434) | 1,865 (1,243 to 5,320) | 2,884 (2,197 to 4,349) |
| `8m-x64`, MB/s | 1,046 (861 to 1,127) | 1,035 (851 to 1,062) | 820 (794 to 985) |
| `race`, renames/s | 667 (487 to 694) | 1,001 (496 to 1,181) | 843 (760 to 976) |
| `stat`, per s | 5,243 (2,932 to 6,639) | 5,707 (1,979 to 7,924) | 5,646 (5,192 to 7,156) |
| `read-small-files` (open and read 4 KiB), per s | 1,160 (739 to 1,186) | 736 (424 to 938) | 703 (591 to 759) |
| `read-sequential`, MB/s | 995 (970 to 1,021) | 940 (927 to 1,289) | 660 (505 to 796) |

The [journal](cost-of-the-fixes.md) has each run, the latencies and the CPU times.

## Publishing through mounts

| frames | mendfs | baseline | GlusterFS | MooseFS | ratio to GlusterFS | goal |
|---|---|---|---|---|---|---|
| 4 KiB, 64 threads, per s | 7,515 (7,300) | 4,689 (4,592) | 686 (581) | 3,971 (3,464) | 11.0 | 20, and 3 times MooseFS: **missed** |
| the same with unrelated temporary names | 6,201 (6,083) | 4,350 (4,052) | 534 (474) | 3,352 (3,203) | 11.6 | the same: **missed** |
| 4 KiB, one thread, per s | 549 (546) | 254 (254) | 84 (76) | 255 (241) | 6.5 | 7: **missed** |
| 20 racers and 8 readers, renames/s | 1,254 (1,182) | | deadlock | | | 1,000: met |
| 1 MiB, 64 threads, MB/s | 609 (566) | 416 (409) | 386 (378) | 864 (778) | 1.6 | 1: met |
| 8 MiB, 64 threads, MB/s | 788 (678) | 508 (496) | 457 (445) | 842 (729) | 1.7 | 1: met |
| 70 MB, 16 threads, MB/s | 737 (705) | 474 (452) | 453 (418) | 898 (839) | 1.6 | 1: met |
| 8 MiB, one thread, per s | 30.1 (27.8) | 22.8 (22.2) | 16.9 (16.8) | 20.8 (20.3) | 1.8 | 2: **missed** |

Except in the second row, a temporary name starts with the final name, so the rename is [predicted](../docs/architecture.md#names).

Three copies of the large frames are 1,830 to 2,360 MB/s. Twelve `fio` jobs that sync each MiB wrote 1,030 to 1,200 MB/s on the same
machine. Against the 2,500 MB/s that such a disk reaches at best, 8 MiB meets the goal of 90%, and 70 MB (88%) and 1 MiB (73%) **miss** it.

| CPU per frame, ms: servers, clients | mendfs | baseline | GlusterFS | MooseFS |
|---|---|---|---|---|
| 4 KiB, 64 threads | 1.22, 0.49 | 1.05, 0.82 | 24.1, 8.6 | 3.3, 1.2 |
| 4 KiB, one thread | 4.5, 1.8 | 3.2, 1.4 | 21.9, 7.8 | 4.9, 1.4 |
| 8 MiB, 64 threads | 28, 18 | 37, 22 | 128, 58 | 153, 21 |
| 70 MB, 16 threads | 210, 120 | 258, 152 | 851, 408 | 1,170, 192 |

Below saturation an event loop polls briefly instead of sleeping. That lowers latency and about doubles the servers' CPU time.

The [roofline](mount-speed.md) of this machine is about 600 frames/s for one thread and 8,000 to 11,000 for 64, so
mendfs reaches about 90% and 70 to 95% of it. The limits are three disk rounds on one shared disk, the kernel's directory lock,
and each mount's single thread, which spends 70% of its time in the kernel.

## Publishing through the library

    mendfs bench publish --config FILE --clients 1024 --size 4096 --duration 5 [--random-names]

| | publishes/s | p99, ms | server CPU, µs | publishes per server CPU second | client CPU, µs |
|---|---|---|---|---|---|
| mendfs | 44,530 (38,827) | 71 (76) | 265 | 3,770 | 282 |
| baseline, with random names and 8 client threads instead of 16 | 34,249 (30,561) | 76 (77) | 385 | 2,600 | 201 |
| goal, **missed** | 100,000 | | 200 | 5,000 | 100 |

`./dev build`, which uses no profile, takes 3 to 16% more server CPU. Servers and clients together keep about 25 of the 32 cores busy. The [roofline](publish-cpu.md) is 75 µs of server
CPU, and the profile is flat and bound by memory latency. Five seconds end before the first tombstones are dropped and the
index grows: over 40 s, one set falls from 20,000 to 17,000 publishes/s.

With unlinks at the same rate for 10 minutes (`bench/scenarios steady-unlink full`; one run at `29bee3f`), four sets publish 21,561
frames/s at 677 µs of server CPU: **missed**. The used space stays level, between 5.1 and 8.3 GiB. An unlink adds four accepts, a
prepare and an audit on each replica, and the run wrote 650 MB/s to the one disk.

## Through a failure

    bench/failure_timeline.sh build-optimized/mendfs OUTPUT_PREFIX

One set takes 70% of its sustained peak in an open loop, and a publish counts from its scheduled start. A server is killed for 5 s and
then repaired. No publish failed. The build is `6f6c9ff`, and the plot shows the first run.

![Latency of a publish while a server is down and while it is repaired](../docs/images/failure-latency.png)

| offered per s | healthy: median of the per-second p99, and maximum, ms | server down | repair | repair took |
|---|---|---|---|---|
| 10,494 | 28, 75 | 33, 86 | 184, 308 | 6 s |
| 9,845 | 22, 75 | 44, 80 | 48, 122 | 5 s |
| 9,877 | 25, 115 | 39, 86 | 227, 453 | 6 s |

The goal of twice the healthy p99 and the promise of 200 ms are met while the server is down. During the repair, p99 is **missed** in all three runs and 200 ms
in two: the set falls behind the offered rate for about 4 s. [Repair](../docs/repair.md#figures) has the cause and harsher cases.

## The rest of a render night

    sudo bench/compare.py --systems mendfs mendfs-buffered moosefs-strict --workloads stat stat-missing \
        ls-20k mkdir rm-r read-sequential read-pieces read-texture write-pieces

MooseFS runs with syncs of file data and without mount caches, as the only peer whose reads are current. It syncs no change of a
name, so no peer gives the guarantee of mkdir and `rm -r`. The goal is twice its rate. These runs used `29bee3f`.

| work | mendfs | MooseFS, uncached | ratio |
|---|---|---|---|
| stat at depth 6, per s | 23,783 (18,889) | 849 (792) | 28 |
| failed lookups, per s | 26,215 (21,569) | 897 (809) | 29 |
| `ls -l` of 20,000 names, per s | 18,147 (14,092) | 309 (273) | 59 |
| one texture read by all, MB/s | 7,181 (6,802) | 1,619 (1,539) | 4.4 |
| mkdir, per s | 1,238 (1,017) | 626 (547) | 1.98, **missed** |
| sequential read, MB/s | 1,245 (1,217) | 751 (710) | 1.7, **missed** |
| frames read in 3,000 pieces, per s | 10.8 (9.7) | 7.5 (6.8) | 1.4, **missed** |
| `rm -r` of 500 files, per s | 1,824 (1,473) | 1,821 (1,720) | 1.0, **missed** |
| frames written in 3,000 pieces, per s | 0.83 (0.78) | none is durable at each write | |
| the same with `-o buffered_writes` | 8.9 (8.7) | 6.3 (5.9) | 1.4, **missed** |

A read or buffered write in pieces costs one kernel request each, 31 to 38 µs. mkdir, an unlink and an unbuffered write each
wait for one durable write on two servers.

`ls -l` of a million names in one directory takes 107 s (9,300 names/s; one run on a busy 8-core machine), and the mount stays under 100 MiB.
