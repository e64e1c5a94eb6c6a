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

## Not built

- Writing straight from the receive buffer needs checksums apart from the data, which is another disk format. The copy is 5%
  of the server's profile.
- Reusing deleted segments would make every write an overwrite, but only for a store that deletes as fast as it writes.
