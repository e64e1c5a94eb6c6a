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

Shards are consecutive slots, so the share is `1 / min(shards, sets)` at any cluster size. The shards of a call are handled in
parallel, and mkdir creates its guards after it returns, so latency grows far more slowly than the request count.

## Choice

16 stays. By arithmetic, one directory shared by all clients at 50,000 publishes/s then puts about 3,100/s on each of its sets;
with 4 shards it would be 12,500/s, ten times the average set's load at the goal of 100,000/s on 80 sets. The price is about 100
requests a directory, which a few dozen frames in it outweigh. 64 would nearly quadruple that price for every directory to help
the rare one, which can be given up to 128 shards through the library.

Skipping the prepare round of new guards, as the creator does for the inode, would remove two thirds of mkdir's reads. It is not
done: a creation records the epoch of only the inode's set.
