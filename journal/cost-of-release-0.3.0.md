# What the fixes of release 0.3.0 cost

`c68881f` against `5c844d1`, three alternating runs of 7 s on an idle machine with 32 cores: four sets, two mounts, encryption, frames of 4 KiB. The table has medians and ranges. No run had an error.

| workload | before, per s | after, per s | change |
|---|---|---|---|
| `bench publish`, 64 clients | 10,473 (10,005 to 10,717) | 10,120 (9,779 to 10,540) | −3% |
| the same, 1 client | 573 (512 to 574) | 503 (489 to 540) | −12% |
| `--publish-file`, 1 client | 1,112 (979 to 1,132) | 1,045 (1,041 to 1,056) | −6% |
| 20 racers on one name, through mounts | 859 (768 to 899) | 698 (680 to 765) | −19% |
| 64 threads, through mounts | 2,243 (2,079 to 2,266) | 2,217 (2,070 to 2,397) | −1% |

Only the racers' ranges do not overlap, but one client was slower in all three pairs. No cause was traced.
A guess for the racers: a mount's creator counts as an observer for up to 1 s after its close, so each rename over its file waits for the link count. The simulator's racers, which have no mount, lost nothing.
The later change from a read of the directory's inode to a ping (directory-stamps.md) is not in these figures.
