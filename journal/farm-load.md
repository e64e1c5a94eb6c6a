# Measuring a farm of mounts

## Problem

Every large run used the library, which never asks for a directory's attributes. Through 4,020 mounts, publishing collapsed at a ninth of the library's rate.

`frame_load --rate` also hid queueing: it timed a frame from its actual start, and dropped the backlog at the end. With two servers paused for 1.5 s of a 6 s run, it reported a p99 of 33 ms;
the test now demands over 1,000. Only the optional `server-failure` workload of `bench/compare.py` used it, and the docs quote no result of that.
All benchmarks now take their schedule, content, histogram and Zipf distribution from `src/bench/workload`. `tests/promises` keeps its own.

## Choices in `farm_load`

- Frames are verified through separate mounts, whose walks would otherwise count as requests of a publish.
- The first version verified in the publisher's thread, so the queue of the one verifier became latency of the publishes. On 80 sets at 12 frames a second the
  median was 89 to 117 ms, against 5 to 10 ms with a thread for it; the machine's load differed too. The request counts were equal.
- An open loop stops at twice its duration and reports the rest as `unstarted`.

## The baseline

    farm_load run --depth 8 --steps publish:6:12,publish:10:1,scatter:6:12 MOUNT_POINT...

`b99bb52` with the counters; 16 mounts and one verifier, 4 KiB frames, servers on tmpfs, 32 cores with a load average of 12 to 55. Three runs. Every frame and every unlink was verified, with no error.
The figures are requests for a publish and its unlink.

| frames a second on each mount | 4 sets | of those, `getattr` | 80 sets | of those, `getattr` | goal |
|---|---|---|---|---|---|
| 12 | 46.5, 46.0, 46.3 | 9 | 127, 127, 128 | 89 | 50 |
| 1 | 147, 148, 148 | 89 | 889, 874, 871 | 820 | 80 |
| 12, each in another directory | 100, 101, 102 | 47 | 1,351, 1,295, 1,329 | 1,250 | 80 |

The last cell is an overloaded machine: the median was 1 to 4 s, and one run left 109 of 1,152 frames unstarted. A slower mount renews more for each publish, so it overstates the count at a rate that holds.
The short steps also include each mount's first walks, and unlink their last four frames at once.

At 12 frames a second, create, write, rename and unlink send 3 requests each, lookups 13 to 14, and background work 12 to 13, whatever the number of sets. **Even with a free `getattr`, 38 remain of the 50.**

The start of a job on 4 sets cost 107, 195 and 262 requests a task, and 115 to 123 once the directory existed, most of them for `getattr`. Reading the 50 small files cost about 690.
