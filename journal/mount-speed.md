# Small frames through a mount

All figures are from an otherwise idle virtual machine with 32 AMD EPYC cores and one disk: 12 servers, 4 mounts, 4 KiB
frames, 16 directories, runs of 3 s. A single figure is a single run. Two such machines differ by up to 50%, so only
figures in one row compare.

## The roofline, and my wrong estimate

I expected a disk round of about 280 µs and a mount at 180 µs of CPU a frame. Measured, the machine gives:

| cost | µs |
|---|---|
| waking a thread on an idle core, for the waker | about 14 |
| a loopback TCP round trip | 96 |
| a 4 KiB durable write, with 1, 2 and 8 writers | 136, 178, 407 |

A frame is at best 3 rounds to disk, 3 in memory and 8 kernel requests of about 70 µs. For one thread that is
3 × (178 + 96) + 3 × 96 + 8 × 70 = 1,670 µs, or 600 frames/s. With 64 threads, every server syncs back to back, so a
round waits about one and a half syncs of 400 to 600 µs. The kernel also serializes changes within a directory on one
mount, and 16 threads on 16 directories collide about 40% of the time. That gives 8,000 to 11,000 frames/s. The goal of
20 times GlusterFS, about 17,000 here, needs fewer rounds than one per acknowledged call, or a disk per server.

The first profile of a mount showed 38% in wake-ups, 30% in other kernel work, and its one thread 93% busy.

## What each change gained

| change | one thread | 64 threads | 20 racers | kept |
|---|---|---|---|---|
| predicted renames, and the third replica in batches (together) | 267 → 343 | 4,656 → 5,490 | 584 → 678 | yes |
| `default_permissions` with kernel caching of busy directories (another machine) | 343 → 316 | 5,490 → 5,345 | 678 → 662 | yes |
| polling for 300 µs without yielding | 316 → 273 | 5,345 → 7,112 | 662 → 836 | no |
| polling for 300 µs with `sched_yield` | 307 → 472 | 5,049 → 7,450 | 664 → 1,160 | yes |
| the same for 100 µs; for 1 ms | 367; 465 | 6,661; not run | 1,002; 1,192 | no |
| 1, 2 or 3 output threads | | 5,632 → 6,090, 4,875, 5,049 | 654 → 664 | no |
| huge pages for the heap | 343 → 322 | 5,490 → 5,547 | | no |

I measured the first two changes apart only on a loaded machine, where the noise exceeded the difference. Unrelated
temporary names later isolated the prediction: 349 against 496 frames/s for one thread.

**Predicted renames.** The starting design suggests writing both rename records in parallel. Then a reader of the
destination must consult the source until the rename is settled, and settling takes three steps instead of two. Writing
the intent with the create needs no new rule: an intent only says that a link *may* move. The one consequence is that a
link can move while its entry still carries the creation, so a late materialization has to follow intents. Hashing
temporary names by their stem would save a pointer entry, but no round.

**Kernel caching.** Only `default_permissions` enforces the modes of FIFOs and sockets, and alone it doubled the requests
of a frame from 13 to 26. With caching there are 8, so the safe default costs nothing. Entries are never invalidated,
because that needs the parent's lock, which the changing call holds. A recall waits for their timeout instead, and only
names that are looked up 32 times in a row are cached, so that `rm -r` does not wait.

It had a real bug. The third replica's recall arrives 2 ms after a `chmod` has returned. If its invalidation met a getattr
answer on the way, the kernel discarded the answer and checked the caller against the *previous* mode: 71 of 2,800
trials. New permissions now go uncached first, and need no invalidation: 0 of 2,800.

**Polling** without yielding starved the kernel worker that completes the disk write, which this kernel packs onto the
same core. Its cost is CPU at partial load: server time per frame doubles (770 to 1,450 µs at 64 threads, 2.6 to 5.3 ms
for one thread). A loop that is idle, works in batches or loses its core does not poll, so the peak is unaffected.

**Output threads** (commit c50942b, removed in 0e28051) moved FUSE replies and TCP sends, 57% of the
mount's thread, to other threads. I expected twice the rate. The hand-offs cost 17% in futexes, the mount's CPU tripled,
and the disk was the next limit at almost the same rate. They did not help 8 MiB frames either.

**Fewer lookups.** A rename first looks up both names, under the directory's lock. I expected 12 to 15% from a lease on the new entry. Before
building one, I measured its upper bound with an unsafe mount that answers from memory. Frames/s in three alternating runs:

| answered without a round | one thread | 64 threads | 20 racers |
|---|---|---|---|
| neither | 583, 519, 482 | 7,577; 6,801; 6,858 | 1,260; 1,093; 1,140 |
| the temporary name | 582, 558, 478 | 8,050; 6,719; 7,426 | 1,399; 1,180; 1,165 |
| both | 598, 539, 549 | 8,238; 7,009; 6,914 | 1,309; 1,168; 1,238 |

About 5% does not pay for a lease that lets a frozen client hold up a race. The three disk rounds dominate.

**Not built.** Several sessions in one mount would need requests routed by file, and the output threads suggest that the disk
would take most of the gain.

## The third replica's delay

One constant of 2 ms was both the batching of accepts for the third replica and the hedge of an accept without a quorum. Medians of
three alternating runs on an idle 32-core machine:

| hedge, batching | one thread | 64 threads | server CPU there, µs | library |
|---|---|---|---|---|
| 2 ms, 2 ms | 508 | 7,224 | 1,426 | 47,387 |
| 2 ms, 10 ms | 522 | 7,726 | 1,163 | 47,495 |
| 5 ms, 5 ms | 516 | 7,416 | 1,277 | 46,196 |
| 10 ms, 10 ms | 545 | 7,541 | 1,184 | 44,445 |

The second row is kept. A longer hedge loses at saturation, where the fastest two of three replicas matter.

## After the kernel contract, summaries and the request queue

Six alternating runs on an idle machine (12 servers, 4 mounts, 64 threads, 4 KiB): `da8983d` published 8,714 frames a second (8,264 to 9,746), and `725892e` 7,501 (6,833 to 8,341), which is 13.9% less.
It was 10.3% before summaries moved into the inode. A mount's profile is flat, with 61% in the kernel; each frame has one more request, FLUSH.
Through the library, with batches and on a loaded machine, the servers' user time rose by about 22% and the client's time by about 30%. The largest single item was 650 clock readings for each publish in the
transport's heuristics, 9% of the client; `Scheduler::GetRecentTime` removes most, and its gain was not measured by itself. Next are the shard row, decoded and encoded for each accept, and an `epoll_ctl` for each message.
