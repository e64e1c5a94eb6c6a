# Frames and small files: the results of release 0.3.0

**Every goal for a rate or for CPU time that was measured here is missed.** Against release 0.2.2, these are faster, with ranges that do not overlap: frames in pieces (medians +29%, buffered +31% and +54%), frames of 8 MiB (+18%),
sequential reads (+20%), 64 small publishers (+17%), small reads (+47%) and `rm -r` (+32%). The ranges of all other rows overlap.
Three medians are lower: the racers (-10%), the texture without `cached_reads` (-9%), and the library with shared sessions (-6%, and lower in each round).

[Later runs](release-benchmarks.md) supersede these figures.

## Method

"New" is `b70ffc9a` and "old" is `c68881f`, both built with `./dev build`. [The manual](../docs/performance.md#method) describes the machine. Its processor has VAES but no AVX-512, so intel-ipsec-mb 1.3 used no VAES.
Each of three rounds called `bench/compare.py --runs 1` once for each system, in the order of the next table's columns and then of the options, without a warm-up or a pause.
The library, `fio` and `1m-x64` came last. The order was the same in each round, new before old. The virtual processors waited for the host for 21.6, 4.2 and 4.5 s in rounds of about 220 s. No run failed, and none was discarded.

Two later commits change reads, and were not measured here: `ed71fc28` returns the replies of direct reads to the event loop, and `2774a940` fixes a short cached read.
In [other runs](cached-reads.md#speed), the reply threads did not change the rate.

    fio --name=w --directory=DIR --rw=write --bs=1m --size=256m --numjobs=12 --direct=1 --fdatasync=1 --runtime=2 --group_reporting

## Every run

| workload | new | old | GlusterFS | MooseFS, durable |
|---|---|---|---|---|
| `frames-x32`, frames/s | 97.6; 98.3; 89.4 | 62.9; 75.6; 78.2 | 127; 155; 180 | 240; 269; 243 |
| `frames-x32`, buffered | 299; 289; 269 | 221; 194; 220 | | |
| `write-pieces`, buffered, frames/s | 3.49; 3.91; 3.10 | 2.14; 2.27; 2.42 | 1.99; 1.71; 1.88 | 3.74; 4.24; 4.00 |
| `8m-x1`, frames/s | 26.4; 26.1; 24.4 | 18.4; 22.1; 23.9 | 17.4; 19.6; 20.4 | 12.6; 15.3; 18.4 |
| `1m-x64`, MB/s | 566; 639; 516 | 546; 533; 544 | | |
| `read-sequential`, MB/s | 964; 871; 838 | 664; 727; 728 | 332; 331; 407 | 547; 613; 611 |
| `read-sequential`, cached | 776; 770; 765 | | | |
| `read-pieces`, frames/s | 8.25; 7.96; 6.82 | 6.61; 7.20; 7.45 | 21.4; 24.0; 26.9 | 38.5; 42.3; 39.6 |
| `read-pieces`, cached | 29.9; 30.1; 31.0 | | | |
| `read-texture`, MB/s | 5,525; 6,170; 5,613 | 5,390; 6,154; 6,179 | 14,492; 15,800; 14,802 | 14,670; 17,014; 17,416 |
| `read-texture`, cached | 16,442; 15,570; 16,385 | | | |
| `4k-x64`, per s | 4,855; 4,261; 4,685 | 3,894; 4,019; 4,113 | 649; 846; 775 | 475; 541; 484 |
| `4k-x64`, no leases | 1,670; 1,866; 1,775 | | | |
| `4k-x64-zipf` | 2,644; 2,204; 2,521 | 2,325; 2,497; 2,406 | 406; 475; 487 | 443; 522; 492 |
| `4k-x1` | 407; 298; 378 | 312; 339; 356 | 78.6; 79.1; 76.0 | 164; 206; 208 |
| `4k-x1`, no leases | 124; 150; 143 | | | |
| `race` | 805; 828; 792 | 700; 897; 957 | | |
| `read-small-files` | 915; 800; 895 | 592; 608; 666 | 803; 748; 994 | 741; 972; 787 |
| `read-small-files`, no leases | 209; 231; 227 | | | |
| `rm-r` | 1,113; 961; 924 | 605; 728; 736 | 408; 505; 537 | 1,565; 1,834; 1,901 |

`fio` wrote 1,704, 1,596 and 1,373 MB/s in blocks of 1 MiB, and 11,900, 12,500 and 11,200 blocks of 8 KiB a second.

CPU ms for one frame or file, with polling, summed over the 12 servers or the 4 mounts:

| workload | servers: new | old | mounts: new | old |
|---|---|---|---|---|
| `frames-x32` | 97.6; 95.3; 97.9 | 136; 114; 110 | 33.5; 32.9; 34.7 | 57.9; 47.7; 47.0 |
| `frames-x32`, buffered | 12.9; 13.2; 13.5 | 15.6; 16.0; 14.4 | 13.1; 13.4; 13.8 | 28.3; 30.4; 27.6 |
| `write-pieces`, buffered | 208; 167; 220 | 265; 235; 212 | 258; 222; 282 | 605; 570; 538 |
| `8m-x1` | 64.8; 63.7; 67.3 | 80.4; 67.6; 60.8 | 27.2; 26.8; 27.3 | 38.6; 33.2; 30.3 |
| `1m-x64` | 8.93; 7.83; 8.35 | 9.15; 8.37; 8.46 | 5.73; 4.52; 5.50 | 6.31; 5.73; 5.97 |
| `read-sequential` | 395; 480; 475 | 520; 460; 450 | 675; 725; 660 | 500; 590; 470 |
| `read-sequential`, cached | 400; 440; 400 | | 310; 335; 325 | |
| `read-pieces` | 59.2; 60.8; 70.9 | 67.0; 60.9; 55.8 | 116; 122; 141 | 146; 125; 132 |
| `read-pieces`, cached | 32.5; 27.5; 30.6 | | 23.1; 22.5; 23.7 | |
| `read-texture` | 1.24; 1.16; 1.41 | 1.27; 1.10; 1.12 | 11.4; 10.1; 11.1 | 11.7; 10.2; 10.1 |
| `read-texture`, cached | 0.33; 0.40; 0.38 | | 0.68; 0.69; 0.65 | |
| `4k-x64` | 2.19; 2.52; 2.31 | 2.74; 2.61; 2.57 | 0.79; 0.86; 0.79 | 0.98; 0.97; 0.94 |
| `4k-x64`, no leases | 6.88; 6.12; 6.27 | | 2.37; 2.14; 2.25 | |
| `4k-x64-zipf` | 3.56; 4.37; 3.78 | 4.08; 3.80; 3.85 | 1.34; 1.62; 1.42 | 1.48; 1.37; 1.43 |
| `4k-x1` | 5.96; 7.61; 6.23 | 7.37; 7.07; 6.59 | 2.34; 3.02; 2.46 | 2.95; 2.73; 2.62 |
| `4k-x1`, no leases | 22.4; 20.4; 19.5 | | 7.70; 6.26; 6.56 | |
| `race` | 9.40; 9.08; 9.55 | 8.83; 7.13; 6.92 | 4.27; 4.15; 4.33 | 4.88; 4.01; 3.78 |
| `read-small-files` | 2.15; 2.54; 2.31 | 3.04; 3.00; 2.80 | 1.01; 1.13; 1.04 | 2.20; 1.89; 1.95 |
| `read-small-files`, no leases | 11.4; 10.2; 12.6 | | 4.52; 4.01; 4.19 | |
| `rm-r` | 2.52; 3.16; 3.02 | 4.22; 3.74; 3.60 | 1.34; 1.32; 1.48 | 1.70; 1.40; 1.42 |

Two costs rose beyond the old range: the servers' for a raced rename (+32%), and the mounts' for a sequential read (+35%, with the reply threads that `ed71fc28` has since removed from that path).

The library on one set, without encryption. The servers' time is that of the whole command, with its connections and its verification, divided by the publishes.

| 256 publishers | publishes/s | servers, µs | client, µs |
|---|---|---|---|
| 256 sessions, new | 5,125; 5,483; 5,397 | 768; 704; 711 | 2,622; 2,470; 2,514 |
| old | 5,041; 5,628; 5,147 | 785; 679; 759 | 2,591; 2,449; 2,607 |
| default sessions, new | 11,055; 12,442; 11,561 | 349; 304; 333 | 888; 791; 832 |
| old | 11,455; 12,721; 12,291 | 348; 298; 316 | 840; 776; 798 |

## The goals for frames

A goal that names a peer uses its median in these runs. The bottlenecks come from the linked entries; these runs had no profiler.

| work | goal | result | bottleneck | tried |
|---|---|---|---|---|
| durable pieces | above GlusterFS: 155 | 97.6, **missed** | The request rate of the one disk under twelve logs, and 1.0 ms for a piece outside the disk. The [roofline](durable-pieces.md) is 103; tmpfs gave 194. | Zero fill (+24%, kept), growing blobs, the record layer. Group commit and AIO gained nothing. |
| buffered pieces, 32 threads | twice MooseFS: 486, or 90% of the disk | 289, **missed** | Not traced. Three copies are 1,140 MB/s, 71% of `fio`'s rate. | The [inspection on the event loop](buffered-writes.md), the record layer. |
| 3,000 buffered pieces | 3 times MooseFS: 12 | 3.49, **missed** | A piece takes 96 µs, with one kernel request and one read of `/proc`. Their shares are not traced. The mount's 258 ms compare with 138 at `857a52e`, which had no such read. | The same inspection. Four other ways were rejected or not built. |
| 8 MiB | twice GlusterFS: 39 | 26.1, **missed** | One stream waits for [each pass of the cipher](tls-records.md#results), which costs 22%. Without encryption it reached 33; the rest is not traced. | The record layer, 16 records for a system call, one pass for the parities. Sending threads gained nothing. |
| sequential read | 3 times MooseFS: 1,833 | 871, **missed** | [Probably](cached-reads.md#speed) the one disk and the benchmark's verification; not confirmed. Encryption costs 20%. | The record layer. Reply threads and sending threads gained nothing. |
| read in pieces, cached | twice MooseFS: 79 | 30.1, **missed** | Probably the same, since 79 cold frames are 970 MB/s; not confirmed. | A readahead of 1 MiB, reply threads, one round trip less for a page read. |
| read in pieces, direct | twice the old: 14.4 | 7.96, **missed** | A kernel request for each piece: two context switches, a poll and a wake-up. The mount's own code is 14%. | Pinning reader and mount to one processor helped, but a mount cannot do that. |
| texture, cached | 1.5 times MooseFS: 25,500 | 16,385, **missed** | The mount takes 0.7 ms for 16 MiB, which leaves the readers' own copy and verification. Not profiled. | Pages that outlast a `close`. |
| cost of encryption | under 10% | met for small messages; **missed** for large ones, at 20 to 22% ([other runs](tls-records.md#results)) | The passes of the cipher, as above. | As for 8 MiB. |

| further goal | result |
|---|---|
| 3 index rows for a frame; 1.03 bytes of space for a byte | Not measured on a cluster. In a [test of the store](growing-blobs-store.md#the-join), 32 MiB in pieces end as 32 locations and under 1.01 bytes for a byte. |
| 20 GB of index for 25 TB | Not measured. |
| Under 0.1% of the bytes healed in a healthy set | Met [in the simulator](needless-heal.md). |
| Server CPU for a frame in pieces of 8 KiB: 39% less | **Missed**: 14% less, with 12 polling servers, where the goal's figures are for one set without polling. The rest is not traced. |
| CPU for a MiB of a large frame: 31% less on servers, 38% on the mount | **Missed**: 4% and 18% less in `8m-x1`, with the same difference in set-up and without VAES. The rest is not traced. |
| One writer's latency, pieces of 64 KiB, and the limits of one server's event loop | Not measured. Receiving threads and the zeroing of segments on another thread were not built. |

## The goals for small files

[Fewer round trips for small files](small-files.md) has the changes, the rejected options and the request counts. The rooflines are [earlier estimates](mount-speed.md) for this kind of machine.

| work | goal | result | bottleneck | tried |
|---|---|---|---|---|
| 64 threads | 15 times GlusterFS: 11,600 | 4,685, 6.0 times: **missed** | The kernel's directory lock, held through a durable round. 43 to 59% of the roofline of 8,000 to 11,000. | The creator's lease gained nothing measurable; the record layer did. |
| Zipf directories | 15 times GlusterFS: 7,100 | 2,521, 5.3 times: **missed** | The same lock, on fewer directories. No roofline was computed. | The same. |
| one thread | 3 times MooseFS: 618 | 378, 1.8 times: **missed** | Three durable rounds, two in memory and nine kernel requests. 63% of the roofline of 600. | The creator's lease saves one round. |
| open, read, close | twice GlusterFS: 1,606 | 895, 1.1 times: **missed** | One durable round, one in memory and five kernel requests. No roofline was computed. | A lookup that brings the inode; reads beside the report. |
| `rm -r` | above MooseFS: 1,834 | 961, **missed** | One durable round for each file, beside three other keys on the same disk. No roofline was computed. | The announced unlink. |
| 20 racers | 1,250 | 805, **missed** | The directory lock. A raced rename now sends 11 to 12 requests instead of 5, which may explain the servers' CPU; not traced. | Nothing for this row. |
| server CPU with a session for each publisher | half of the old: 380 µs | 711, **missed** | Not traced, nor is the rise of 28% since `857a52e`. The [roofline](publish-cpu.md), with batches, is 75 µs. | Fewer renewals of leases, which saved 6% in a prototype. The creator's lease is for mounts only. |
| requests for a publish and its unlink | 30 | 46.1 (47.7 before), **missed** | Eight accepts of three requests each. | The creator's lease saves 4, and the announced unlink adds 3. Shared registers for names were not built. |
| requests for a file of `rsync -a` | 35 on 2 and 20 sets | 35.4 on 2 sets (67.5 before), **missed** narrowly; 20 sets not measured | Not traced. | The creator's lease. |
| requests for a small directory on 80 sets | an eighth | Not measured, and **missed** | A directory still has up to 64 shards. | Nothing. |

`no_leases` has no goal. It leaves 38% of the rate of publishes and 25% of that of small reads, because each permission check of a directory is a round.
