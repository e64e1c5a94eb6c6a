# What the fixes up to release 0.2.2 cost

This compares `8e6d415` with `722a4cc`. `8e6d415` precedes release 0.2.0, so the difference includes the fixes of
[0.2.0](cost-of-the-fixes.md) and [0.2.1](cost-of-release-0.2.1.md). Those of 0.2.2 were not measured by themselves.

- **Frames of 4 KiB from 1,024 clients are 10% slower.** The median fell from 40,850 to 36,743 a second, and the ranges do not overlap. The cause was not traced.
- **The raced workload's median is 4% lower**, 8,508 instead of 8,896 a second. The ranges overlap, so that difference is uncertain.

## Method

Both commits were built with `./dev build`, without profile-guided optimization. They ran alternately three times, `8e6d415` first and without a warm-up,
on one otherwise idle virtual machine with 32 AMD EPYC cores and 128 GiB of memory. Encryption was off.
Each run had a new cluster, and a pause of 2 s preceded each `bench publish`:

    mendfs cluster up DIR --sets 4 --mounts 0
    mendfs bench publish --config DIR/cluster.toml --json --clients 1024 --size 4096 --duration 5
    mendfs bench publish --config DIR/cluster.toml --json --clients 80 --directories 1 --raced-share 1 --duration 4
    mendfs cluster down DIR; rm -rf DIR; sync

Each run used 207 to 218 s of CPU time, and its virtual processors waited for the host for less than 0.6 s.
Mounts and large frames were not measured.

## Runs

| work | commit | round | publishes/s | p99, ms | errors |
|---|---|---|---|---|---|
| 4 KiB, 1,024 clients | `8e6d415` | 1 | 39,597 | 68.5 | 0 |
| | | 2 | 41,214 | 61.4 | 0 |
| | | 3 | 40,850 | 63.2 | 0 |
| | `722a4cc` | 1 | 36,743 | 66.4 | 0 |
| | | 2 | 37,011 | 81.8 | 0 |
| | | 3 | 36,410 | 68.5 | 0 |
| 4 KiB, 80 clients onto four names | `8e6d415` | 1 | 8,382 | 23.7 | 0 |
| | | 2 | 8,963 | 21.5 | 0 |
| | | 3 | 8,896 | 24.0 | 0 |
| | `722a4cc` | 1 | 8,508 | 17.6 | 0 |
| | | 2 | 7,934 | 20.5 | 0 |
| | | 3 | 8,781 | 24.2 | 0 |
