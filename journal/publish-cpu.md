# The CPU cost of a small publish

## Problem

The goal is 100,000 publishes of 4 KiB a second on 12 servers, at 200 µs of server CPU over all replicas and 100 µs of client
CPU. A quiet 32-vCPU AMD EPYC virtual machine gave 31,000 a second, 370 µs and 215 µs. A server is one thread, so it has 40 µs for each publish
of its set.

## Roofline

One publish with a predicted rename, counted from the code. The unit costs are rough figures for that machine.

| resource | per publish | cost |
|---|---|---|
| messages | 2 prepares to 2 replicas and 5 accepts to 3: 19 requests, 19 replies | 6.3 requests per server |
| digests | 3 keys, each compared by 3 pairs of replicas | 2 cold visits per key and server |
| system calls and wake-ups | 38 sends and 38 receives, divided by the messages in a batch | a wake-up costs the sender 15 µs: 570 µs unbatched, 57 µs in batches of 10 |
| copies of the data | per replica: into the socket, out of it, into the message, into the log batch | 48 KiB, about 5 µs |
| disk bytes | 3 × about 5.6 KiB | 1.7 GB/s at the goal, of the disk's 2.5 GB/s |
| syncs | 3 rounds in the foreground and 2 behind, each shared by a whole batch | 25 to 50 µs per batch |
| cache misses | about 14 cold key lookups per server, of 2 or 3 dependent misses each | 5 to 12 µs per server |

That gives about 25 µs per server, provided that the batches are large. The disk allows at most 150,000 a second. The profile
was flat, and its largest items were hash lookups and `operator new`, both waiting for memory. So the plan was to touch fewer
cold cache lines, not to run fewer instructions.

## Method

Other work kept the load average at 60 to 220 on 32 vCPUs, and the same binary varied between 242 and 456 µs within an hour.
Only runs made at the same time or back to back compare. Unless stated otherwise: one set on tmpfs, real-time priority, 256
clients on 2 threads, 5 or 6 s. Such a run ends before the first tombstone is dropped.

## Result

Three runs of each, simultaneous, load average 64 to 70.

| version | per second | servers, µs | one event loop, µs | client, µs |
|---|---|---|---|---|
| before | 7,452, 7,340, 7,624 | 442, 456, 448 | 123, 126, 122 | 208, 212, 200 |
| after, same names (`--random-names`) | 11,460, 11,627, 12,235 | 225, 226, 221 | 61, 61, 60 | 161, 160, 150 |
| after, names `NAME.tmpN` | 12,347, 12,172, 12,516 | 208, 210, 213 | 56, 56, 55 | 148, 149, 148 |

The client's two threads limit the last two rows. The goals are missed under this load, and a quiet machine has not been measured.

## What each change gained

One pair of runs each, so differences under 5% are noise.

| change | servers, µs | client, µs |
|---|---|---|
| together: inline keys in `ExpiringMap`, overlay entries in blocks, the key filter, encoding on the stack | 279 → 248 | 125 → 121 |
| deferred pending marks and unsettled rows | 351 → 226 | |
| jemalloc for mimalloc (two pairs) | 249 → 229, 237 → 215 | 153 → 152, 145 → 137 |
| temporary names that predict the rename: 5 accepts, not 6 | 215 → 196 | 148 → 136 |
| key states forgotten after 0.5 s, and prefetched hash slots | 212 → 202 | |
| tombstones queued in batches, and dropped without a read | not measured alone; RocksDB had 14% of the samples after 35 s | |

**Deferred marks.** A new key cost the insertion and erasure of two pending rows and an unsettled row, and a sort for the scan
between. Now one append lists it, in the same batch as its record. A restart marks every listed key for both peers, which is safe
because a surplus mark only costs a digest. Deriving the marks from the replayed log would save even the append, but each
checkpoint would then have to write all of them at once.

**Tombstones.** Every temporary name leaves one, and the drop read it back from RocksDB to see that it was unchanged. A table of
overwrite clocks, by key hash, now proves that without a read. Keeping the tombstones in memory for their 30 s was rejected by
estimate: 190 MB at the goal. Without the table's updates, the simulator's second seed breaks an invariant of the store.

**Key filter.** A publish looks up four absent keys, and RocksDB probes one filter per table file for each. The rebuild of the
single filter reads the whole index, in the background, after each start and each doubling.

**Allocator.** mimalloc had 14 to 17% of the samples. The likely cause is that it reuses a freed block only after the rest of its
page, when the block has left the cache. tcmalloc equalled jemalloc (230 and 217 µs), but has no thread that returns an idle
server's memory. With 8 MiB frames, jemalloc and mimalloc were within 3%.

## What failed

- Transparent huge pages for the heap: 275 → 288 µs with mimalloc, 260 → 290 µs with jemalloc, whose idle server grew from 30 to
  74 MiB. TLB misses were the wrong guess, or the host maps the guest in small pages.
- Link-time optimization: 246 → 245 µs, and 159 → 154 µs in the client. Not worth its link time.
- A minimum of 200 or 500 µs per turn of the event loop, to enlarge the batches: 239, 234 and 242 µs, and a lower rate.
- Sort keys of 24 bytes in the overlay's B-tree: its insertions rose from 2.4% to 5.6% of the samples. Only the checkpoint's sort
  keeps them.

## Profile-guided optimization

A flat profile suits it. Four sets and 1,024 clients on an idle 32-core machine, three alternating runs:

| build | per second | servers, µs | client, µs |
|---|---|---|---|
| `-O3` | 51,294; 38,481; 46,344 | 247, 297, 265 | 256, 328, 275 |
| with a profile | 51,000; 42,056; 45,966 | 242, 275, 255 | 259, 296, 280 |
| with a profile and ThinLTO (kept) | 50,802; 45,337; 47,439 | 239, 257, 247 | 258, 280, 272 |

That is 3 to 13% less server CPU. Four simultaneous pairs on one set in memory, which share their noise, gave 8 to 10% less, and 9 to 12% more
publishes. Mounts gained nothing measurable. The training uses no mount, so that a package builds without `/dev/fuse`.

The cost is a second compilation and builds that differ. A committed profile would avoid both, but is a 3 MB binary file that goes stale.
The tests on real processes run this build, because it is the one that is installed.

## Client threads of the benchmark

| sets | threads | per second | client, µs |
|---|---|---|---|
| 1 | 1, 2, 4 | 7,434, 12,928, 16,670 | 132, 140, 199 |
| 4, without real-time priority | 8, 12, 16 | 11,727, 12,305, 14,013; again 12,097, 33,119, 44,226 | 166, 176, 175; 147, 150, 169 |

Four threads for each set were the fastest, and eight threads cannot exceed 60,000 a second at 135 µs. The default is therefore
half of the cores. More threads make smaller batches, so the client's CPU per publish rises.

## Long runs

On the shared disk, at a load average of 60 to 130, one run each. The rates mostly show that load.

`bench/scenarios large-set full --scale 0.33`, with 6.3 million files of 256 bytes:

| figure | value |
|---|---|
| empty set | 8,196 a second, 352 µs |
| full set | 10,011 a second, 508 µs |
| memory of a server, idle and peak | 32 and 663 MiB |
| restart after a crash | 2.6 s |
| an empty replacement votes, and has all blobs | 114 s and 359 s |
| disk space of three replicas | 11.3 GiB |

At a CPU limit, the full set would reach 69% of the empty one's rate. By linear extrapolation, the replacement in a set of 19
million files votes after 345 s under the same load.

`bench/scenarios steady-unlink full --scale 0.2` ran for 120 s at 7,887 a second and 886 µs. The space followed the rate between
2.3 and 5.2 GiB, without a trend.

With all 19 million files, one server once peaked at 1,257 MiB. After jemalloc's decay was set to 2 s, the highest peak of one run was 770 MiB.

## What remains

- An unlink adds four accepts, a prepare and an audit on each replica, and the last three find their rows in RocksDB. On one set
  it halved the rate. Deleting an orphan without a Paxos round would be the next step.
- The kernel has 20% of the client's samples with 2 threads for a set, and a third of the server's with 8.
- A client reads the clock about 200 times per publish (5%), and resumes a dozen cold coroutine frames per round.

## Deleting files

A closed loop of publishes and unlinks on one set, in its steady state, by shares of the event loop's samples. Rates on the shared
machine varied twofold with the host's steal time, so only shares compare.

| cost | before | change | after |
|---|---|---|---|
| The audit of a deleted file: a RocksDB iterator, and sorting the overlay of the blob table for it | 12% | The audit row lists the blobs. | 3% |
| Reading the orphan from the index, 10 s after its last change | 12% | Orphans' records stay in memory, at most 131,072. | 3% |
| A prepare read its record twice, and a hot directory's once for each lease | 4% | The key's state keeps a small value. | 0.5% |
| One row in the tombstone queue for each deleted inode | 5% | The deletion is deferred like any other change, and marks are cleared in batches. | 2.5% |
| Cache misses in the digests | 11% | A batch prefetches its hash slots and states. A use no longer relinks a recent node. | 5% |

Without unlinks, one pair of runs gave 16,937 a second at 197 µs of server CPU before, and 23,005 at 151 µs after.

A deletion without a Paxos round was rejected on paper. Each replica could accept the tombstone by itself, as the next version of
the orphan's ballot, but only if it has promised no higher ballot, and the floor of the evicted promises nearly always is higher.
