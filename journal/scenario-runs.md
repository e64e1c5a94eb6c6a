# Runs of the fault scenarios

[Benchmarks](../docs/benchmarks.md#scenarios) has the method, and [repair](../docs/repair.md#figures) the latest figures.

## Release 0.1.0

Each figure is one run of the profile-guided build of `6f6c9ff`, on an otherwise idle virtual machine with 32 AMD EPYC cores and one disk.
The peak was 6,700 to 7,600 publishes/s. `backlog` ran on `7ac97bc` and a slower host, with a peak of 5,700. Every run passed its correctness checks and `fsck`.
[Runs of later builds](../docs/repair.md#figures) supersede these figures for `server-fault`, `rename-race`, `corruption`, `half-healed` and `backlog`.

A *publish* is four calls, timed from its scheduled start, so it includes the queue that forms when the set falls behind the offered
rate. A *call* is the slowest single one of those calls. The 200 ms are judged on the publish.

| scenario | slowest publish, ms (healthy) | slowest call | 200 ms | other results |
|---|---|---|---|---|
| `large-file` | 116 (67) | 93 | met | 61 ms for an operation on the file. Idle copy at 688 MB/s, 58% of the disk's bandwidth. |
| `server-fault` | 110 (67) | 66 | met | |
| `disk-loss` | 156 (88) | 99 | met | |
| `quorum-loss` | 72 (83) | 45 | met | |
| `full-disk` | | 22 | met | |
| `restarts` | | 359 | no target | No error, and the offered rate from the first second after all vote, in three runs of a later build. |
| `backlog` | 249 (114) | 202 | **missed** in 2 of 278 seconds | 18,000 files/s: **missed**. p99 at 1.9 times the healthy one, and 620 MiB: met. |
| `rename-race` | 280 (54) | 175 | **missed** | A lookup, read or listing took up to 248 ms. |
| `corruption` | 304 (63) | 223 | **missed** in 3 of 7 faults | Only the call of 223 ms, as a server was killed and restarted, exceeded 200 ms by itself. |
| `half-healed` | 365 (79) | 129 | **missed** | The scenario writes 512 MiB and reads them five times, beside the load and on the same disk. |

**The limit is the event loop of the two voting servers.** At this load, requests take about three quarters of it, and repair gets the rest.
Without load, an earlier build healed 56,000 small files a second on a faster host.

The margin over 70% is small, and a virtual machine's speed drifts. When a degraded set falls below the offered rate, the queue grows until that ends:
in a `rename-race` run of `ed550b6` whose peak measured 9,061 publishes/s, it reached 17.5 s, while no call of the load took over 200 ms.

`backlog` predates the missed log. With it, 1.6 million files healed at 43,600 a second under 4,000 publishes/s, and an empty replacement of 4.7 million files
voted after 11 s, in one run on the same kind of machine. One call of that run took 4.1 s, for an unknown reason.

`steady-unlink` is in [the journal](earlier-measurements.md#publishing-through-the-library), and `large-set` in
[scale.md](../docs/scale.md#one-set-with-19-million-files).

## During the work on release 0.3.0

These are single runs of `bench/scenarios NAME full` on an otherwise idle virtual machine with 32 AMD EPYC cores, with builds from shortly before `39f0dd95`. The peak was 5,700 to 6,700 publishes a second.
The [journal](slow-replicas-in-rounds.md) has the traces, and further runs that were stopped early. Only `backlog` **meets the 200 ms**.

| scenario | slowest publish (healthy), ms | slowest call of the load, ms | remarks |
|---|---|---|---|
| `rename-race --scale 0.4` | 409 (94) | 147 | An observer's call took up to 190 ms. |
| `half-healed` | 452 (103) | 122 | |
| the same, stopped before its `fsck` | 2,248 (167) | 158 | The host withheld 81 s of processor time. |
| `server-fault`, frozen | 586 (186) | 506 | The suspected cause is fixed, and the run was not repeated. |
| `server-fault`, its four other faults | 106 | 72 | Stopped before its `fsck`. |
| `backlog --scale 0.1` | 80 (55) | 59 | p99 at 1.3 times the healthy one. 21,000 files/s: **missed**. |
| `corruption`, of `1083d46` | 317 | 304 | A damaged index. Its six other faults: 172 ms. |

With `--fixed-rate`, `rename-race --scale 0.4` had a slowest publish of 95 ms, against a limit of 50, and a p99 of 34 ms, against 6 ms when healthy.
In `check_promises.py run full --seed 81 --duration 30`, 37 of 253,506 calls failed **`latency`**, with up to 810 ms, and one failed **`error_codes`**.

## Release 0.3.0

These are all runs of `bench/scenarios NAME full` on `77eba542`, built with `./dev build`, on an otherwise idle virtual machine with 32 AMD EPYC cores and one disk. Three runs of each were planned, and `corruption` used up their time.

| scenario | peak, publishes/s | slowest publish (healthy), ms | slowest call, ms | remarks |
|---|---|---|---|---|
| `server-fault` | 6,047 | 99 (115) | 62 | Met. Frozen: 77 ms. |
| `server-fault` | 5,478 | 131 (55) | 111 | Met. The slowest fault was the frozen server; the others took up to 88 ms. |
| `rename-race --scale 0.4` | 4,930 | 167 (62) | 118 | Met, with 96 faults. The slowest of 8,565 calls of the observers took 112 ms, and none waited for a lease. |
| `backlog --scale 0.1` | 4,638 | 54 (40) | 37 | p99 at 1.29 times the healthy one, and 572 MiB. 21,447 files/s: **missed**. |
| `half-healed` | 5,787 | 431 (100) | 149 | **Missed.** |
| `corruption` | 6,206 | 182, 209, 205, 120 (82) | 90, 128, 135, 89 | **Missed** in two of its first four faults, and **stopped after 800 s** in the fifth. |
| `growth` | 200 offered | 2,444 (1,924) | 2,030 | The latency is **missed**, also before the growth, with 240 to 300 servers on 32 cores. |

**`corruption` did not finish.** Its fifth phase, `rot_index`, began after 174 s. 626 s later all three servers voted, and `heal wait` showed 66% and 630,823 repairs with under 1 MB of data, so the count had peaked near 1.9 million.
It fell by 12,000 to 22,000 with each report, under 4,344 publishes a second. The cause of that count is not traced, and the run has no latency for this phase, no final `fsck` and no read-back. The same phase ended in earlier builds, so this may be a regression.

**`growth`** took 80 sets with 100,000 files and 1,562 MiB to 100. The moves took 7.6 s and their release 3.3 s. 312 MiB moved, which is 1.00 times the new sets' share. No set was more than 1% from the mean in bytes (7% before),
and 13% in slots. No call failed, `fsck` was clean, and every file was read back.
