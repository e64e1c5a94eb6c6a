# The rest of a render night

## Problem

Apart from publishing, a farm stats paths, probes search paths, lists, removes, and reads frames and textures. At first every
`read` cost a round for the inode and one for the bytes, and every lookup of a file two or more.

All rates are from `bench/compare.py` on 32 AMD EPYC vCPUs with a load average of 70 to 190 from other work, which also shared the
disk. They moved by a factor of two between runs, so only large ratios and the round counts mean anything. mendfs: two
alternating runs each; peers: one run each, at other times. "After" includes the kernel's caching of directories.

| | before | after | MooseFS without caches | MooseFS, caching | GlusterFS, caching |
|---|---|---|---|---|---|
| stat/s, depth 6 | 2,158; 1,456 | 6,416; 3,477 | 1,000 | 5,449 | 155,810 |
| failed lookups/s | 1,135; 1,894 | 21,697; 15,003 | 2,033 | 5,685 | 38,394 |
| `ls -l`, 20,000 names, names/s | 1,192; 808 | 11,930; 9,905 | 290 | 7,178 | 23,710 |
| mkdir/s | 429; 309 | 325; 269 | 216 | 2,486 (no sync) | 48 |
| `rm -r`, files/s | 295; 279 | 258; 216 | 416 | 1,205 (no sync) | 114 |
| sequential read, MB/s | 135; 153 | 609; 436 | 387 | 232 | 280 |
| 3,000 reads of 4 KiB, frames/s | 0.57; 0.26 | 8.9; 10.9 | 7.8 | 15.1 | 14.7 |
| one texture, 16 readers, MB/s | 694; 154 | 5,156; 2,046 | 938 | 5,584 | 8,211 |

Only the peer without caches lets a read see every earlier change. mkdir and `rm -r` each wait for one disk round, which took
about 4 ms on that machine; they show no gain there. Server CPU for each removed file was 2.4 ms with the changes below
alone, and 7.7 ms on a later version, idle time included. The event loop's polling is the suspect; that was not isolated.

## What each change gains

Sequential round trips of one client, from `tests/unit/client_caching_test.cc` in simulated time, disk time included. The
counts marked * are by construction, not measured.

| change | work | before | after |
|---|---|---|---|
| leases on absent names | 1,000 failed lookups | 1,000* | 9 |
| prefetch along a listing | list and look up 3,000 names | 6,000* | 92 |
| byte cache and readahead | 3,000 reads of 1,000 bytes | 3,000* | 7 |
| prepare the next listed name | look up and unlink 200 names | 482 | 276 |
| a lease on the first read of an inode | lookup, then getattr or open | 3* | 2* |
| release an own lease with the accept | change a leased key | 2* | 1* |

## Decisions

**Bytes are cached by file range and inode version, not by blob.** A hit then resolves no extents, a frame that was written in
3,000 pieces is a dozen entries, and the safety argument is one line. The cost is that any change of the inode drops the
file's cache. A read counts as sequential only if it starts exactly where one ended. "The previous byte is cached" was rejected
on paper: random reads of a large file would each pull in 8 MiB once a tenth of it was cached. Without the version check the
simulator fails at its sixth seed.

**Leases follow demand.** Each lease lets a frozen client delay one change by a second, so a name that is absent or was just
written is leased only at the eighth read. The kernel's few lookups during a publish stay below that.

**A listing prefetches only when lookups follow it.** Leasing everything that readdir returns would make a plain `ls` hold up
writers. A program that sorts the names first gets no prefetch. Reading a guessed inode in parallel with its entry would also
help fresh files, but is wrong: it can pair the name after a rename with the size before the last write.

**Large directories** rescanned the first 128 rows of all later shards after each shard, about 15,000 wasted rows at 16 shards.
The cursor now remembers that the directory is large.

## Small writes

A durable write of 4 KiB is one accept, so a frame of 3,000 pieces takes 3,000 disk rounds: 0.2 frames/s on the loaded machine.
Nothing specific to such writes was changed. Their profile also shows the audit of the growing file, which each merge of its
pages queues and which visits all its blobs; that was not removed.

`-o buffered_writes` joins them into 12 accepts: 7.3 frames/s, against 6.4 for MooseFS with fsync in the same comparison and 2.7
for GlusterFS (one run each). What remains is one FUSE request a piece. The option is off because a write that has returned can
then be lost with its mount. An error stays on its descriptor, because the writes after a lost one would leave a hole that
nothing reports.

## Not built

- The kernel's page cache for leased files, which is how the peers read small pieces without a FUSE request. A frozen mount
  cannot invalidate pages, and the kernel revalidates them only by size and modification time.
- Kernel caching of the names of files, which gives GlusterFS its stat rate. Every rename or unlink of such a name would wait
  up to 0.35 s.
- Returning a small file with its inode. The inode is read by the lookup, which cannot tell `stat` from `open`, so every `stat`
  would read the disk.
