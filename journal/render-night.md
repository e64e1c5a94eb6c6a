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
writers. A program that sorts the names got no prefetch until the second pass. Reading a guessed inode in parallel with its entry would also
help fresh files, but is wrong: it can pair the name after a rename with the size before the last write.

**Large directories** rescanned the first 128 rows of all later shards after each shard, about 15,000 wasted rows at 16 shards.
The cursor now remembers that the directory is large.

## Small writes

A durable write of 4 KiB is one accept, so a frame of 3,000 pieces takes 3,000 disk rounds: 0.2 frames/s on the loaded machine.
Nothing specific to such writes was changed. Their profile also shows the audit of the growing file, which each merge of its
pages queues and which visits all its blobs; see below.

`-o buffered_writes` joins them into 12 accepts: 7.3 frames/s, against 6.4 for MooseFS with fsync in the same comparison and 2.7
for GlusterFS (one run each). What remains is one FUSE request a piece. The option is off because a write that has returned can
then be lost with its mount. An error stays on its descriptor, because the writes after a lost one would leave a hole that
nothing reports.

## Second pass

On an 8-core AMD EPYC virtual machine whose host was shared. One binary varied by a factor of five on its disk within minutes, so the
changes were also timed with the servers' data in memory, alternating in both orders. Each change affects only its own row.

| change | work | before | after |
|---|---|---|---|
| count the kernel's references to files | `rm -r` of 500 files, per s | 830, 786, 786, 742, 751, 723 | 3,307, 2,476, 2,721, 2,140, 2,440, 2,060 |
| | the same on disk | 505, 494, 320 | 1,197, 729, 894 |
| prefetch in sorted orders | `du` of 10,500 files, per s | 3,190, 2,798, 2,511 | 15,002, 17,695, 6,788 |
| guards without a prepare | mkdir, per s | 1,968, 1,678, 1,866, 2,031, 505, 2,046 | 2,412, 1,716, 2,364, 1,776, 1,885, 905 |
| | the same on disk | 888, 930, 575 | 861, 334, 659 |
| free replaced pages directly | 24,000 appends of 4 KiB: mean, µs | 161, 129, 150, 502 | 141, 135, 133, 133 |
| | p99, µs | 1,296, 690, 787, 2,955 | 476, 395, 410, 467 |
| drop bytes behind a large read | a new mount's first 256 MiB from disk, MB/s | 898, 926, 1,134, 1,175, 1,249 | 1,113, 1,316, 1,340, 1,466, 1,471 |
| | its second file, median | 1,722 | 1,614 |

**`rm -r`.** I expected surplus requests. A file takes LOOKUP, UNLINK and FORGET, and waits for one disk round, which is the minimum.
The time was in the first rmdir, 0.35 s. The kernel forgets a file when it is unlinked, so the invalidation for the recall of its lease failed.
That can also mean that a lookup's reply is still on its way, so the mount tried again every 10 ms until the attributes had timed out,
for each file and replica. With a count of references it can tell the cases apart. An rmdir still takes about 8 ms.

**Sorted orders.** `rm -r`, `du` and `find` sort a directory of over 10,000 names by inode number, and shells sort by name. A lookup that
misses the listing's order now sorts it, if the name is among the first 16 in one of those orders. One attempt was too few: `1000` was
first by inode number and fourth by name, and the test took 2,161 rounds instead of under 100.

**mkdir** waits for one round in memory and one to disk. The materialization of 16 guards follows in the background, and made about 90
requests of each mkdir, 32 of them prepares. Commit 07f1d9b skipped those, **without a measurable gain in the rate**, and was reverted. A creator's ballot must be below
every other one that can be chosen, but the entry records only the epoch of the inode's set. The creator therefore skipped the prepare only
if two replicas of the guard's set have answered in its epoch. "Accept if the replica has no record" was rejected on paper: one such
replica would outrank a chosen value of an earlier epoch.

**Appends.** A merge replaces a page, and the audit that freed it visited every blob of the file. A replica now compares the pages of
the two versions and remembers the replaced ones in memory. The durable audit row is unchanged, so a restart falls back to the full audit.
The first version waited for proof that the merge was chosen, which is lost when the key's state is evicted: 9 of 4,000 seeds kept an
audit forever. The median append is unchanged, at 340 to 500 µs on a disk whose durable write takes 150 to 200 µs. On one pair of long-running
clusters in memory, frames of 3,000 pieces were 5 to 20% *slower* after the change in all six runs. New clusters, in the table, did not
show that, and I found no cause.

**Reads.** Readahead of 16 or 32 MiB gained nothing over 8. The benchmark also spends time on its own buffer and verification, and one run
on a new machine fell to 164 MB/s, probably from faulting that buffer in, which it now does beforehand. `dd` reads 1,100 to 2,000 MB/s from a disk of 2,300. A read
of 4 KiB takes 40 µs, in which the mount mostly wakes the caller and polls; only the page cache could remove that.

**A million names** in one directory: `ls -l` took 107 s at a steady rate, 9,300 names/s against 10,900 for 20,000 names, and `ls -f`
8.9 s. The mount peaked at 94 MiB and a server at 291 MiB. Nothing needed a fix.

## Not built

- The kernel's page cache for leased files, which is how the peers read small pieces without a FUSE request. A frozen mount
  cannot invalidate pages, and the kernel revalidates them only by size and modification time.
- Kernel caching of the names of files, which gives GlusterFS its stat rate. Every rename or unlink of such a name would wait
  up to 0.35 s.
- Returning a small file with its inode. The inode is read by the lookup, which cannot tell `stat` from `open`, so every `stat`
  would read the disk.
