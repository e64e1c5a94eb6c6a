# The baseline

The tag `baseline` is commit `8e0d351`: the first on which the main job, the real-process tests, the simulator and its
mutation searches all pass (139 ctest cases and 157 pytest cases, in the release build).

Median (worst) of three runs, on an idle virtual machine with 32 AMD EPYC cores and one disk; 12 servers, 4 mounts.

| work | rate | server, client CPU per frame |
|---|---|---|
| 4 KiB frames, one thread | 254/s (212) | 3.2 ms, 1.4 ms |
| 4 KiB frames, 64 threads | 4,427/s (2,350) | 1.14 ms, 0.86 ms |
| 4 KiB frames, library, 1,024 clients | 22,893/s (22,122) | 0.40 ms, 0.25 ms |
| 20 racers and 8 readers | 589/s (509) | 4.3 ms, 2.6 ms |
| 8 MiB frames, one thread | 22.9/s (20.2) | 35 ms, 15 ms |
| 8 MiB frames, 64 threads | 631 MB/s (563) | 30 ms, 20 ms |

[Earlier measurements](earlier-measurements.md) has later figures beside it.
These figures come from a busy host; on a quieter one the baseline reached 4,821/s with 64 threads and 36,750/s through the library.
