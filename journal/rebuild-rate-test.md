# The rate test of a busy rebuild depended on its schedule

`BusyHardDisksRebuildFramesInPieces` demanded 64 MB/s from one simulated copy of 2 s. It failed with 62.8 MB/s after a change of the membership protocol that does not touch the copy.

| commit | MB/s with the seeds 1 to 6, sorted |
|---|---|
| 8e6d415 | 55, 64, 65, 71, 74, 81 |
| after the change | 62, 69, 70, 73, 77, 78 |

The released code thus passed with seed 1 by less than 1 MB/s, and fails with another seed. The test now applies the same limit and workload to the total of the seeds 1 to 5, each of which also checks the 200 ms.
Each seed must also reach 60 MB/s.
