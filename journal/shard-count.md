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

On 240 idle machines ([earlier runs](scale-runs.md)), the median of 15 calls on an empty directory through the library, in ms:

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

## Narrower directories

With 64 shards on 80 sets, a small directory costs hundreds of requests. The goal was an eighth of that, with one directory still taking 50,000 creates a second.
`bench/count_requests.py` at `122d5473`, one run each; [the manual](../docs/using.md#trees-of-small-directories) has the counts on 80 sets.

| sets | shards | `mkdir` | listing | `rmdir` | a file of `rsync -a`, 10 in a directory |
|---|---|---|---|---|---|
| 2 | 2, the default | 23 | 12 | 56 | 41 |
| 2 | 1 | 18 | 8 | 43 | 42 |
| 20 | 16, the default | 97 | 81 | 239 | 55 |
| 20 | 8 | 53 | 39 | 135 | 48 |
| 20 | 4 | 33 | 24 | 82 | 44 |
| 20 | 1 | 18 | 10 | 45 | 41 |

The cost follows the shards, not the sets. No spread reaches the goal of 35 requests for a file of `rsync`. A listing costs two rounds for each shard, one for `opendir`'s times and one for the names.

On the [first full-size cluster](reconnection-storms.md), while some of its machines were flooded, one run each; times are for 50%, 90% and all clients:

| 3,920 to 4,000 mounts | 64 shards | 8 shards |
|---|---|---|
| 20 frames each into one directory, s | 4.9; 7.3; 15.7 | 9.5; 10.9; 19.9 |
| job start, s | 3.7; 3.9; 5.4 | 1.4; 1.7; 5.2 |
| list 200 frames, s | 3.0; 4.1; 4.5 | 0.8; 1.1; 1.5 |

384 sessions of the library published 48,000 to 57,000 frames a second into one directory of 64 shards, and 30,000 to 36,000 with 16.

**No spread meets both goals.** An eighth needs 4 shards, and 50,000 creates a second need more than 16 on those machines. The default stays, because a hot directory is the main job and its count cannot change later.
`mendfs mkdir --shards` exposes the inherited count, which only the library could set. It needs no new format.

Not built: random sets for the files of a narrow directory. It would move one of a publish's five accepts off the directory's sets, but each file would then need two sets, and a lookup one more round.
A tree already uses all sets, because each directory has other shards, and a set that is fuller than the mean passes new files on. The real fix is a directory that starts as one register and spreads when it gets busy.
