# Large frames

## Problem

On a quiet 32-vCPU AMD EPYC virtual machine, 8 MiB frames through a mount ran at 22/s from one thread, with 165 ms of server CPU a frame, and at
85/s from 64 threads, with 58 ms. The goals are 48/s, and 90% of the disk's bandwidth at 40 ms.

The floor: a frame is 24 MiB on one disk of about 2.5 GB/s, or 10 ms. Each MiB is copied five times on its way to one
disk (into the daemon, into a buffer, into the socket, out of it, and into the log batch with its checksums), and the next
`write` starts only when two disks have the last one.

Everything below was measured while other work kept the load average at 65 to 100 on 32 cores, and shared the disk. A
synced write of 1 MiB then took 4 ms (median), so rates say little. CPU times and fault counts are the evidence.

## Experiments

A throwaway program wrote and synced 1 MiB, 150 times in each variant, interleaved. CPU µs a write, two runs:

| buffer | blocks | CPU |
|---|---|---|
| 4 KiB pages | `fallocate` 2 MiB ahead (as it was) | 412, 381 |
| huge pages | the same | 316, 308 |
| huge pages | whole file allocated first | 293, 293 |
| huge pages | whole file allocated, `RWF_DSYNC` | 287, 239 |
| huge pages | allocated by the write | 247, 261 |
| huge pages | overwritten | 227, 205 |

In the whole system, 4 sets and 4 mounts, two alternating runs, for each frame:

| | threads | server ms | server faults | client ms |
|---|---|---|---|---|
| first version | 1 | 51, 50 | 506, 426 | 19, 17 |
| | 64 | 40, 51 | 2,339, 3,286 | 23, 26 |
| CUBIC instead of the host's BBR | 1 | 51, 56 | 577, 423 | 14, 16 |
| | 64 | 40, 47 | 3,016, 3,395 | 21, 24 |
| the allocator never returns memory | 1 | 57, 53 | 218, 179 | 19, 19 |
| | 64 | 38, 35 | 930, 996 | 24, 22 |

Later, on a newer version:

| | threads | server ms | server faults | client ms | frames/s |
|---|---|---|---|---|---|
| before | 1 | 57, 69 | 712, 630 | 20, 22 | 9.6, 8.3 |
| | 64 | 43, 52 | 3,183, 3,378 | 22, 26 | 25, 24 |
| with changes 1 to 4 | 1 | 45, 52 | 217, 237 | 17, 18 | 11.1, 10.9 |
| | 64 | 36, 40 | 630, 775 | 17, 17 | 39, 28 |

## Choice

1. Disk buffers of 512 KiB or more use huge pages: about 85 µs less for each MiB and replica. The virtual disk takes 254
   segments in a request, so 1 MiB in small pages was also two requests.
2. A write of 512 KiB or more allocates its own blocks: about 55 µs less.
3. mimalloc keeps freed memory for 2 s instead of 25 ms: about a third of the faults remain. jemalloc has since
   replaced it, and needs no setting: 241 and 485 faults a frame with 1 and 64 threads (one run).
4. A large write keeps the memory of its FUSE request, which saves one of the five copies. It was not timed alone.
5. XXH3 uses the widest vectors: 25 µs for each MiB instead of 125 or more.
6. Log buffers are freed after 2 idle seconds instead of 0.1. Zeroing new huge pages was 8.5% of the server's profile
   after change 1; the gain was not timed.
7. The first read of a large blob bypasses the page cache, and a second one fills it. Frames are read once, and textures by
   everyone. Server CPU for reading 256 MiB went from 525 ms (one run) to 342 ms (two runs), together with change 5.

The memory returns: a server held 61 MB four seconds after a 64-thread run, and 32 MB fifteen seconds after another.

## Wrong guesses

- BBR's pacing was suspected of delaying 1 MiB messages. CUBIC changed nothing beyond the noise, so the host's choice stays.
- Heal was suspected of copying what a lagging third replica was about to receive. `healed_bytes` stayed 0 on all 12
  servers through a 64-thread run. Socket buffers had grown to megabytes by themselves.

## The spread at 70 MB

One host gave 284 MB/s for 70 MB frames from 16 threads, and another 916. These experiments ran on one 8-core AMD EPYC virtual
machine whose host was shared. **The 284 did not recur**, so its cause is inferred, not shown.

One binary gave between 398 and 933 MB/s there within an hour. The rate followed the disk. Twelve `dd` processes with durable
direct writes, seconds before two runs each:

| `dd`, MB/s | 848 | 987 | 1,129 | 1,231 | 1,250 | 1,431 |
|---|---|---|---|---|---|---|
| three copies of the frames, MB/s | 1,226; 1,194 | 1,705; 1,591 | 2,005; 1,838 | 1,871; 1,861 | 1,845; 1,419 | 1,740; 1,402 |

The columns of 848, 1,231 and 1,250 are the older version. When a single `dd` wrote 2,200 MB/s, three copies of the frames took 2,800.
The disk received 3.02 bytes for each byte of a frame in all twelve runs, and no byte was healed.

| suspect | experiment | result |
|---|---|---|
| a replica that lags and is healed | one server of each set stopped for 0, 0.3 and 1.2 s | 804, 719 and 723 MB/s; 0, 0 and 472 MiB healed |
| a slow disk | eight `dd` processes beside the load | 145 MB/s, nothing healed, no repeated accepts |
| `kBusy` | | 16 threads have 16 MiB in flight, and the limit is 256 MiB a server |
| merges and audits | | two merges in 67 accepts; neither shows in the profile |
| the load generator | it faulted in its 1.1 GB of frames within the timed phase | 499, 383, 424 MB/s; before that phase: 558, 509, 554 |

The generator now allocates first, for every system. With 10 s, 70 MB frames gave 737 MB/s, against 474 for `baseline`. Figures from before that change are up to a quarter too low at 70 MB.

## Overload

`kBusy` does matter with 512 writers of 8 MiB frames on one set. An accept that two replicas refused counted as an unknown outcome,
so the client prepared again, fetched the blob from the third replica and rewrote it to all. It now sends the same accept again to
the busy replicas, after up to 40 ms and then twice as long each time. A sixth of the simulator's seeds lower the limit.

| 600 frames | MB/s |
|---|---|
| a new round | 463, 410, 443 |
| the same accept again | 567, 493 |
| the same, starting at 160 ms | 512 |

An eighth of all copies are still made by repair, which reads them first. Refusing to read the socket instead
would avoid that, but also hold up pings and small requests behind the large ones. It was not built.

**Memory.** A server was once seen to keep 930 MiB after large frames. In the overload above the servers peaked at 549 to 591 MiB,
and held 61 to 69 MiB after 7 s and 45 to 50 MiB after 21 s. The 930 MiB may predate jemalloc; that was not checked.

## One thread

A traced write of 1 MiB takes 4.6 ms on that machine: 0.6 ms into the daemon, 1.4 ms for three sends, 0.3 ms until the last replica
writes, 1.6 ms for three writes that the one disk completes together, 0.4 ms for the sync and 0.3 ms for the replies. I expected a
fifth less from sending to the third replica later. Frames/s in three alternating runs:

| third replica | |
|---|---|
| at once (kept) | 26.3, 28.3, 26.4 |
| after 2 ms | 29.7, 27.0, 29.6 |
| 2 ms after the quorum | 27.8, 29.1, 27.2 |
| right after the quorum | 29.4, 27.4, 25.8 |

The late copy only delays the next write on the shared disk, and with a disk for each server it would no longer hide a slow one.

## Not built

- Writing straight from the receive buffer needs checksums apart from the data, which is another disk format. The copy is 5%
  of the server's profile.
- Reusing deleted segments would make every write an overwrite, but only for a store that deletes as fast as it writes.

## The 70 MB gap was the disk's rate limit

On an idle 32-core machine, alternating with `baseline`, 70 MB frames gave 354, 315 and 291 MB/s against 461, 585 and 509. I took
that for a regression and suspected the deletion of segments. Samples of `/sys/block/vda/stat` every half second, through four
runs of each version, showed otherwise. MB/s written in one run, during the 8 MiB workload:

    2,097  3,044  2,912  556  425  494  462  477  506

The queue held 13 to 21 requests throughout, and nothing was discarded. The virtual disk allows a burst, and then about 450 MB/s. Both
versions hit that limit: at 70 MB they gave 138 to 172 MB/s and, in three of four runs, 137 to 184. The newer one is faster in the
preceding workloads, so it spends the burst earlier, and the last workload pays. That probably also explains the 284 MB/s above.

`bench/compare.py --idle` now pauses before each workload, for every system. With 10 s, 70 MB frames gave 737 MB/s, against 474 for `baseline`.
