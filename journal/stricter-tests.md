# Tests that were weaker than the documents

A review found excuses and widened limits in the tests. All runs below shared 32 cores at a load average of 70 to 140.

| test | change | outcome |
|---|---|---|
| promise check | No EIO while large packets are dropped. EIO is never taken for ENOSPC: a long write continues after its whole parts, to get the real error. No longer lag of a directory after a fault of a link. A reboot beside three voters is a `server` fault. `return_late` runs in CI. | The 13 small groups of partial faults and of the month passed once each. `damaged_bytes` failed first, because it did not know the log line of an encrypted connection. |
| promise check, `full` | Time limits for `link`, `space` and `mtu` faults. | Only run on doctored records; the machine was too busy. |
| a write on a path that drops small packets | 8 s again, as an expected failure; 25 s still bounds it. | It passed in all 10 runs. Eight runs of an earlier build had taken 8.4 to 20.2 s, and no fix is known, so the marker stays. |
| two hours of absence | The learned records and the blobs have their old tolerances. | Passes. The logged records keep 60: 20 of 6,000 were not yet known to be chosen, and took a pending row by design. |
| `recover-keys` | `repair` and `fsck` follow. | `fsck` reported inodes without a name in 2 of 3 runs, which is now a known issue. |
| races beside a frozen server | 30 seeds, and 200 ms also in a sticky directory. | All pass, with at most 158 ms for `mkdir` and `rmdir`, and 73 ms for renames. The 2 of 16 seeds in [voting.md](voting.md) did not recur. |

Two limits of real processes stay loose, because CI shares its machine: 1.9 s beside a hung disk, and the wait for a link count in the test of a paused machine.
`simulation_hung_disk` and `simulation_directory_lag` hold the exact bounds.

## Models of the limits that are still missed

`simulation_overload_errors_test.cc` shows errors under overload, a catch-up that does not end, and a call of over 600 ms beside a restart at two thirds of the capacity.
Its machines are about 40 times slower than real ones. It does not model the stalls of a real event loop, whose causes were not traced.
A restarted server caught up in 4 s beside 200 closed loops, and not within 120 s beside 4,000.
