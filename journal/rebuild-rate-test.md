# The rate test of a busy rebuild depended on its schedule

`BusyHardDisksRebuildFramesInPieces` demanded 64 MB/s from one simulated copy of 2 s. It failed with 62.8 MB/s after a change of the membership protocol that does not touch the copy.

| commit | MB/s with the seeds 1 to 6, sorted |
|---|---|
| 8e6d415 | 55, 64, 65, 71, 74, 81 |
| after the change | 62, 69, 70, 73, 77, 78 |

The released code thus passed with seed 1 by less than 1 MB/s, and fails with another seed. The test now applies the same limit and workload to the total of the seeds 1 to 5, each of which also checks the 200 ms.

A further limit of 60 MB/s for each seed had the same fault. Seed 2 missed it after a change of the FIFO locks, and the released code misses it with seed 15:

| commit | MB/s with the seeds 1 to 15 | mean |
|---|---|---|
| d216006 | 80, 66, 83, 63, 68, 81, 72, 62, 72, 73, 71, 78, 63, 73, 56 | 70.7 |
| after that change | 74, 58, 75, 74, 66, 81, 59, 61, 64, 74, 77, 76, 73, 78, 70 | 70.7 |

The 60 MB/s now apply to each two consecutive seeds together. That is looser for a single copy, which must reach 54 MB/s, just below the lowest rate of a release.
