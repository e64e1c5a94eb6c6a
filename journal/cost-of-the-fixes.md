# What the fixes of release 0.2.0 cost

Several fixes add a round, and encryption became the default. This compares `8e6d415` with `1083d46`. Later fixes are not measured, and
no fix but encryption was measured by itself.

## Rates

Both commits were built with `./dev optimize`, and ran alternately three times on one otherwise idle virtual machine with 32 AMD EPYC cores
and one ext4 disk. Each run had a new cluster of four sets and four mounts. It ran the named workloads of `bench/compare.py` for up to 3 s or 2 GiB, and
`mendfs bench publish` for 5 s (4 KiB) or 256 frames (8 MiB). A pause of 2.5 s preceded each, or 10 s for frames of 8 MiB.
None of the 90 measurements had an error or a wrong answer.

`cluster up` writes `encryption = false`, so each cluster was created, stopped, given its setting and started again.
`8e6d415` ran without encryption, its default. All clients used leases, because the servers had loopback addresses.
The cost of [a guest without leases](bugs/paused-guest-default.md) is therefore not measured.

The rates of the three runs, in order:

| work | `8e6d415` | `1083d46`, `encryption = false` | `1083d46`, encrypted |
|---|---|---|---|
| library, 4 KiB, 1,024 clients, per s | 22,420; 25,529; 39,444 | 17,090; 29,129; 20,026 | 21,942; 34,746; 13,354 |
| library, 8 MiB, 64 clients, per s | 130; 116; 119 | 128; 126; 98.4 | 117; 98.5; 97.8 |
| `4k-x1`, frames/s | 360; 393; 385 | 362; 379; 269 | 311; 342; 225 |
| `4k-x64`, frames/s | 2,410; 3,118; 6,109 | 2,228; 5,549; 1,800 | 2,808; 5,134; 2,880 |
| `4k-x64-random`, frames/s | 2,434; 2,378; 2,350 | 1,865; 5,320; 1,243 | 2,197; 4,349; 2,884 |
| `8m-x64`, MB/s | 1,127; 1,046; 861 | 1,062; 1,035; 851 | 820; 985; 794 |
| `race`, renames/s | 487; 694; 667 | 1,001; 1,181; 496 | 843; 976; 760 |
| `stat`, per s | 5,243; 6,639; 2,932 | 5,707; 7,924; 1,979 | 5,646; 7,156; 5,192 |
| `read-small-files` (open and read 4 KiB), per s | 1,160; 1,186; 739 | 736; 938; 424 | 703; 759; 591 |
| `read-sequential`, MB/s | 995; 970; 1,021 | 927; 1,289; 940 | 505; 796; 660 |

Latency in ms: the medians of p50 and of p99, and the maximum of all runs:

| work | `8e6d415` | `1083d46`, `encryption = false` | `1083d46`, encrypted |
|---|---|---|---|
| library, 4 KiB, 1,024 clients, per s | 37.4; 92.1; 451 | 47; 107; 527 | 43.8; 92.1; 693 |
| library, 8 MiB, 64 clients, per s | 506; 723; 891 | 463; 782; 1,036 | 575; 830; 1,145 |
| `4k-x1`, frames/s | 2.36; 6.23; 77.8 | 2.58; 6.23; 13.3 | 3; 6.88; 153 |
| `4k-x64`, frames/s | 18.2; 48.9; 106 | 25.2; 71.2; 138 | 19.7; 55.6; 87.9 |
| `4k-x64-random`, frames/s | 24; 64.5; 106 | 30.1; 86.8; 147 | 19.3; 54.5; 112 |
| `8m-x64`, MB/s | 506; 708; 1,197 | 506; 898; 1,008 | 623; 907; 1,130 |
| `race`, renames/s | 28.6; 52.4; 80.4 | 19.7; 31.3; 104 | 23.5; 36; 49.9 |

Median CPU time of the servers and of the clients for each frame, call or file, in ms. For the library, the servers' time includes setup and verification.

| work | `8e6d415` | `1083d46`, `encryption = false` | `1083d46`, encrypted |
|---|---|---|---|
| library, 4 KiB, 1,024 clients, per s | 0.344; 0.339 | 0.454; 0.446 | 0.454; 0.444 |
| library, 8 MiB, 64 clients, per s | 37.8; 22.1 | 42.3; 21.6 | 60.7; 40.7 |
| `4k-x1`, frames/s | 6.34; 2.3 | 6.88; 2.47 | 7.97; 2.89 |
| `4k-x64`, frames/s | 2.69; 0.928 | 3.29; 1.23 | 3.28; 1.16 |
| `4k-x64-random`, frames/s | 3.28; 1.16 | 3.79; 1.42 | 3.65; 1.27 |
| `8m-x64`, MB/s | 26.4; 16.7 | 28; 17.1 | 46.1; 35.9 |
| `race`, renames/s | 7.44; 4.55 | 5.73; 3.46 | 7.06; 4.02 |
| `stat`, per s | 0.531; 0.0916 | 0.414; 0.0969 | 0.399; 0.0974 |
| `read-small-files` (open and read 4 KiB), per s | 1.59; 0.82 | 2.42; 1.21 | 2.5; 1.31 |
| `read-sequential`, MB/s | 305; 200 | 335; 185 | 500; 325 |

- **The host was noisy.** The virtual processors waited for it for 3 to 34% of their CPU time, and one build's rate varied by up to a factor of 4.3.
  Encrypted medians above unencrypted ones are that noise. The cost for parallel small frames, `stat` and `race` cannot be told from it.
- **Opening and reading a small file** was 21 to 43% slower without encryption, in all three rounds. The likely cause is the
  [durable report of an open](bugs/open-returns-before-its-report.md).
- **Encryption** lowered the median sequential read by 30%, and the median rates of 8 MiB frames by 21 and 22%. Such a frame takes 1.4 to 1.6 times the servers' CPU time,
  and about twice the clients'.
- **One thread** published 11 to 42% fewer small frames with the new defaults.

## Scenarios

`bench/scenarios NAME full` ran alternately on a second such machine, with `./dev build` and without encryption. Three rounds were planned.
The time sufficed for two of `rename-race` and `half-healed`, and one of the others. A third `rename-race` of `8e6d415` was stopped after 49 s for that reason.
All twelve complete runs passed their checks of correctness and `fsck`. All but `server-fault` of `1083d46` missed the 200 ms.

Each cell has the slowest publish and the slowest call of the load, in ms.

| scenario and phase | `8e6d415` | `1083d46` |
|---|---|---|
| healthy, the range of all six runs | 104 to 149; 69 to 100 | 48 to 78; 38 to 46 |
| `rename-race`, run 1 | 1,951; 1,244 | 1,947; 1,830 |
| `rename-race`, run 2 | 1,027; 1,059 | 968; 920 |
| `half-healed`, run 1 | 322; 208 | 338; 127 |
| `half-healed`, run 2 | 477; 427 | 595; 154 |
| `corruption`, `rot_blob_and_read` | 78; 65 | 82; 64 |
| `corruption`, `rot_log` | 288; 273 | 77; 46 |
| `corruption`, `rot_blob_and_scrub` | 536; 397 | 83; 56 |
| `corruption`, `delete_segment` | 244; 128 | 107; 88 |
| `corruption`, `rot_index` | 565; 542 | 317; 304 |
| `corruption`, `delete_index_files` | 525; 499 | 108; 79 |
| `corruption`, `fail_syncs` | 72; 68 | 172; 164 |
| `server-fault`, `killed` | 64; 49 | 137; 95 |
| `server-fault`, `frozen` | 234; 216 | 199; 183 |
| `server-fault`, `cut_off` | 111; 76 | 98; 77 |
| `server-fault`, `cut_off_inbound` | 60; 46 | 66; 46 |
| `server-fault`, `cut_off_outbound` | 189; 177 | 124; 109 |

| other figures, by run | `8e6d415` | `1083d46` |
|---|---|---|
| peak of `rename-race`, publishes/s | 6,006; 4,937 | 4,634; 4,497 |
| peak of `half-healed` | 4,955; 5,154 | 4,448; 4,822 |
| peak of `corruption` | 5,143 | 4,495 |
| peak of `server-fault` | 4,822 | 4,838 |
| `rename-race`: an observer's slowest call, ms | 1,391; 1,118 | 1,007; 1,302 |
| `rename-race`: a racer's slowest logged rename, ms | 3,816; 2,521 | 2,935; 2,633 |

The median peak of one set, with unlinks, fell by 10%. The load is 70% of each run's own peak, so `1083d46` was mostly offered less, which may explain part of its lower latency.
Its slowest renames waited in one `Lock`; whether their mounts were frozen meanwhile was not traced. In `rot_index`, its slowest call still repeats `Read`.
