# The default shard count of a directory

## Problem

A directory's names use at most `shard_count` replica sets, and each shard has a guard register that mkdir creates, readdir
scans and rmdir closes. More shards spread a busy directory; fewer make the others cheap.

## Measurement

Four sets and one mount; 100 empty directories at each count, one run, load average 80 to 90. Requests are the reads
(prepares and scans included) and accepts that all servers counted for one call, with its background work. The share is that
of the busiest set in the accepts of 1,000 publishes into one directory.

| shards | share | mkdir: reads, accepts, median ms | readdir: reads, ms | rmdir: reads, accepts, ms |
|---|---|---|---|---|
| 1 | 1.00 | 5, 12, 6.5 | 7, 5.0 | 13, 15, 21 |
| 4 | 0.26 | 13, 21, 6.2 | 13, 5.7 | 24, 36, 29 |
| 16 | 0.26 | 45, 57, 6.7 | 37, 9.5 | 62, 108, 35 |
| 64 | 0.26 | 185, 201, 7.3 | 137, 12.0 | 207, 393, 39 |
| 128 | 0.26 | 384, 393, 6.4 | 267, 12.2 | 429, 779, 50 |

These counts include a prepare round for each new guard, which the creator now usually skips.
Shards are consecutive slots, so the share is `1 / min(shards, sets)` at any cluster size. The shards of a call are handled in
parallel, and mkdir creates its guards after it returns, so latency grows far more slowly than the request count.

On 240 idle machines (docs/scale.md), the median of 15 calls on an empty directory through the library, in ms:

| shards | mkdir and the first stat | readdir | rmdir | one directory for 4,000 clients, publishes/s |
|---|---|---|---|---|
| 4 | 37 | 9 | 43 | |
| 16 | 47 | 13 | 55 | 29,200, bound by its sets (first series) |
| 32 | 62 | 18 | 61 | |
| 64 | 72 | 22 | 91 | 65,100, bound by the machines |
| 128 | 88 | 23 | 109 | 101,700 (first series, with more machines) |

## Choice

The first choice was 16 everywhere, from the arithmetic that 3,100 publishes/s for each set would do. On real machines a set
carried 1,800, so the goal of 50,000/s in one directory was missed.

The default now follows the set count, up to 64. By that figure, 32 shards would reach 58,000/s, which leaves no slack for a reboot or
for the other directories on those sets. 64 makes mkdir, readdir and rmdir 1.5 to 1.7 times as slow as 16. 128 exceeds the 80 sets, and
loads some of them twice. A cluster of 1, 2, 4 or 8 sets gets that many shards, because more would spread nothing: on four sets,
the three calls take 107 requests in place of 309. The root keeps 16, which are part of its id, and so do the directories that exist.

## The cost that the first measurement missed

The kernel asks for the attributes of every directory on a path, and a mount then reads each shard's summary from two replicas once a
second. For 4,000 mounts and one directory that is 128,000 reads a second at 16 shards, and would be 512,000 at 64.

A client now refreshes an expired summary from one of 12 servers, which keep it at most half a second old while requests are frequent.
A server never makes the client wait: without a recent copy, the client reads the shards. The first load, and the one after the client's
own mkdir or rmdir, also read the shards. With 100 simulated clients and 64 shards on one set, reads fell from 11,050 to 1,570 a second. The
servers' share of those does not grow with the clients. This was not run on real machines.

Rejected: a cache on the inode's set alone, which would add 4,000 requests a second for each directory to the sets that already renew its
leases; and a lease on the summary, which every create would have to recall.
