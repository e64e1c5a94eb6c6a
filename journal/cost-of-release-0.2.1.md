# What the fixes of release 0.2.1 cost

This compares `d216006` with `54c8cd7`. No fix was measured by itself. [An earlier comparison](cost-of-the-fixes.md) covers release 0.2.0.

- **Frames of 8 MiB were 39 to 68% slower, in all three rounds.** The median fell from 113 to 40 a second. Each run of `54c8cd7` had a publish
  of over 3 s, but so had the first run of `d216006`. The cause was not traced.
  **A second comparison did not repeat that.** It ran only this workload (four sets, 64 clients, 256 frames) on another machine, alternately six times after a warm-up:
  112, 111, 114, 105, 109 and 98 a second for `d216006`, and 127, 101, 125, 108, 96 and 95 for `54c8cd7`. No publish exceeded 1.3 s.
- **Frames of 4 KiB** show no cost, with or without a race: the median rates differ by less than 2%.
- **In `rename-race`, the load's slowest publish** took 206 to 309 ms instead of 618 to 1,173 ms. **The observers' slowest call** was slower in
  all three rounds: 1,081 to 1,537 ms instead of 772 to 1,078 ms. All six runs missed the 200 ms for both.
- **The peak of `rename-race`** was 2 to 13% lower in each round, and its median 12% lower.

## Method

Both commits were built with `./dev build`, without profile-guided optimization. They ran alternately three times, `d216006` first and without a warm-up,
on one otherwise idle virtual machine with 32 AMD EPYC cores, 128 GiB of memory and ext4. Encryption was off.
Each run had a new cluster, and a pause of 2 s preceded each `bench publish`:

    mendfs cluster up DIR --sets 4 --mounts 0
    mendfs bench publish --config DIR/cluster.toml --json --clients 1024 --size 4096 --duration 5
    mendfs bench publish --config DIR/cluster.toml --json --clients 80 --directories 1 --raced-share 1 --duration 4
    mendfs bench publish --config DIR/cluster.toml --json --clients 64 --size 8M --count 256
    mendfs cluster down DIR; rm -rf DIR; sync
    python3 bench/scenarios rename-race full

The 80 clients race onto four names in one directory, because `bench publish` has no option for a single name.

The host disturbed `54c8cd7` more. The virtual processors waited for it for 9, 10 and 9 s in the runs of `d216006`, and for 24, 22 and 90 s
in those of `54c8cd7`. Each run used about 2,600 s of CPU time.

## Publishing through the library

None of the 18 measurements had an error or a failed verification. Latencies are in ms.

| work | commit | round | publishes/s | p50 | p99 | slowest publish | slowest call | client CPU for each publish, µs |
|---|---|---|---|---|---|---|---|---|
| 4 KiB, 1,024 clients | `d216006` | 1 | 34,528 | 27.0 | 70.5 | 397 | 379 | 368 |
| | | 2 | 32,349 | 29.5 | 69.1 | 491 | 470 | 392 |
| | | 3 | 37,266 | 25.4 | 68.5 | 370 | 350 | 347 |
| | `54c8cd7` | 1 | 34,308 | 27.8 | 74.8 | 422 | 401 | 366 |
| | | 2 | 28,696 | 33.6 | 73.4 | 337 | 318 | 412 |
| | | 3 | 35,439 | 26.2 | 76.3 | 538 | 525 | 360 |
| 4 KiB, 80 clients onto four names | `d216006` | 1 | 6,863 | 11.1 | 24.4 | 64.7 | 53.6 | 629 |
| | | 2 | 6,641 | 11.2 | 29.5 | 83.7 | 60.8 | 634 |
| | | 3 | 7,884 | 9.7 | 17.8 | 72.4 | 56.2 | 557 |
| | `54c8cd7` | 1 | 6,974 | 11.1 | 21.9 | 66.4 | 42.5 | 621 |
| | | 2 | 6,872 | 11.2 | 21.5 | 83.8 | 61.3 | 626 |
| | | 3 | 6,984 | 10.9 | 23.3 | 120 | 87.0 | 613 |
| 8 MiB, 64 clients | `d216006` | 1 | 42.1 | 661 | 4,425 | 4,613 | 3,630 | 25,591 |
| | | 2 | 112.7 | 516 | 982 | 996 | 813 | 24,326 |
| | | 3 | 124.6 | 501 | 701 | 740 | 546 | 22,851 |
| | `54c8cd7` | 1 | 25.7 | 2,670 | 4,211 | 4,389 | 2,930 | 28,746 |
| | | 2 | 48.1 | 716 | 3,255 | 3,334 | 2,848 | 25,830 |
| | | 3 | 39.7 | 688 | 4,007 | 4,256 | 3,447 | 26,300 |

## `rename-race`

Each run had 240 faults, and passed its checks of correctness and `fsck`. Each exited with status 1, because a publish of the load and a call of an
observer missed the 200 ms. The cells have the three runs, in order.

| | `d216006` | `54c8cd7` |
|---|---|---|
| peak, publishes/s | 5,087; 5,986; 5,546 | 4,871; 5,874; 4,828 |
| offered load, publishes/s | 3,561; 4,190; 3,882 | 3,410; 4,112; 3,379 |
| healthy: slowest publish, ms | 86; 93; 67 | 83; 53; 45 |
| healthy: slowest call, ms | 64; 67; 45 | 66; 45; 38 |
| racing: p99 of the load's publishes, ms | 174; 354; 124 | 125; 214; 186 |
| racing: the load's slowest publish, ms | 1,173; 946; 618 | 206; 309; 306 |
| racing: the load's slowest call, ms | 1,154; 936; 602 | 152; 186; 208 |
| racing: an observer's slowest call, ms | 772; 969; 1,078 | 1,081; 1,537; 1,377 |
| racing: acknowledged renames of private temporary names | 7,260; 7,212; 7,242 | 7,411; 6,713; 6,368 |
| racing: duration, s | 98; 95; 97 | 99; 103; 103 |
| racing: CPU steal time, % | 0; 0; 0 | 1; 0; 6 |

The load is 70% of each run's own peak, so `54c8cd7` was offered less in each round, which may explain part of its lower latency.
The latency of the racers' own renames was not recorded.

## The observers' slow calls

Two later runs of `4cee4ac`, at raised priority on a busy machine with the stores on tmpfs, traced them. Without the scenario's background load, the observers' slowest call in 240 faults took 114 ms.
With it, and 96 faults, it took 1,386 ms, and each of the eight calls above 500 ms came while a killed server was down or starting.

- A lookup of the contended name polled the two remaining replicas, about 6 ms each time, without a result. Its repair meanwhile waited for 1,002 ms in the key's queue, behind the renames.
- A listing repaired many names at once, and waited for about 650 ms for those updates.

So with one server down on a saturated set, a read does queue behind writers. No fix was tried.
