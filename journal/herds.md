# Herds: thousands of clients that do the same thing at once

**Problem.** On 4,020 mounts of da8983d, `makedirs` of one output directory took 101 s. 4,000 shared lockers took 42 s. Each loser took a turn on a key,
and each waiter pinged the lock's replica every 10 ms.

## One mechanism: the batch

| option | verdict |
|---|---|
| Losers poll by reading, and wait 2 to 10 s for the creator (the prototype) | 3.2 s on the farm, but a dead creator costs seconds, and polls grow with the herd. |
| Every unlock wakes all waiters (reasoned) | Suffices for create, but cannot count the members of a lock or divide file ids. |
| **A grant takes all waiters along as followers** | Two turns for any number. A dead leader costs one lock duration. |

The herds that use it: create, unlink and rename of one name, materialization, the allocator, a first file lock, a member's unlock, and a member's renewal.
The allocator was on nobody's list: a client prefers an allocator on its first entry's set, so 4,000 fresh mounts chose among three.

A leave is the only change that is unsafe to count twice. A member therefore sends one request, and otherwise stays counted like a dead one.

Steps on the way, with simulated clients and a round trip of 2 ms:

| step | effect |
|---|---|
| batches and long polls | `makedirs` and a publish: 154 ms for 500 clients, and 709 ms for 4,000 (90 and 220 ms if the directory exists) |
| a first prepare yields to a fresh promise, because each preempted accept needs a turn to learn its outcome | 142 ms for 500. One `O_CREAT` by 500: 72 to 36 ms. |
| batches for create alone | failed the fairness check of 200 racers on one name (5 to 27 cycles each): creators were released together, and then queued as renamers |
| batches for unlink and rename too | 32 to 62 cycles each, and 9,209 a second instead of 2,461 |
| requests for a cold key share one read of the index | Found by the test of the dead creator, in which one read took 82 ms. My first fix, in the store alone, did nothing: the acceptor let each request finish before the next began. |
| renewals in a batch | Found on the farm, where a shared lock still took 4.6 s: batch leaders waited 3.7 s for the inode. The log has no background calls, so renewals are an inference. Simulated on slow disks: 191 renewals in 20 s became 63. |

## Waiters

Only the first 32 waiters of a lock ping and renew, which keeps the failover of short queues at 30 ms. The others send a long poll, and ping each time that their wait has doubled,
at least every 5 s. Without that limit a frozen server would cost a waiter as long as it had already waited. So 4,000 waiters still send 800 pings a second.

Waiters for a file lock queue in a FIFO lock without a hold limit, and only the first polls. With the usual limit of 5 s, each expiry would have woken a whole batch of readers.

## Measurements

Simulated, for each client (`build/unit_tests --gtest_filter='*Herd*' --gtest_output=json`; the second column with `kClientCount` raised). Starts are spread over 10 ms, and CPU time is free.

| all clients | 500: ms, requests | 2,000: ms, requests |
|---|---|---|
| create one directory, three levels deep, and publish | 142, 66 | 349, 67 |
| the same, if it exists | 82, 34 | 189, 39 |
| open one new file | 36, 17 | 35, 15 |
| take a shared lock; release it | 23, 6; 37, 3 | 24, 6; 37, 3 |
| try an exclusive lock | 24, 8 | 25, 8 |
| take an exclusive lock in turn | 3,537, 25 | 13,982, 27 |
| execute one program | 19, 9 | 89, 9 |

128 mounts and 16 sets on one machine at a load average of 40 to 54, one run each. The second build also has the summaries in the inode, so `getattr` is left out of the counts.

| `farm_load` step | ec35eaa: slowest ms, requests | with batches |
|---|---|---|
| mkdir | 1,333, 563 | 241, 70 |
| mkdir, existing | 515, 46 | 181, 48 |
| shared | 797, 71 | 161, 31 |
| exclusive | 2,381, 125 | 1,617, 52 |
| assets | 2,149, 839 | 2,165, 836 |

4,020 mounts on 240 servers (705b4a4, before the batch of renewals and the retained reports), as the median in ms and requests: mkdir 1,851 and 81; existing 532 and 57; create 491 and 25; shared 4,558 and 68;
execute 688 and 26; assets 10,575 and 1,185. The first mkdir step also opened the mounts' connections.

## Small files: not solved

Reading 50 files after two misses each is no queue: the clients' CPUs limit it. A file costs 4 requests for the misses, 4 for entry and inode, 1 for the blob, and 3 each to report its open and close.

- A mount's lookup always doubled as a prepare, so it asked the same two replicas: the third had 0 of 4,200 reads. After 16 lookups without a change of a name, it now only reads. Blob reads were already spread.
- A report now stands for 5 s. That moves the 3 requests of a close out of the burst and merges those of one set; it does not remove them.

| not kept or not built | saves | why not |
|---|---|---|
| report to two replicas, and let the third copy (built) | 1 to 2 of 15 | The third fetched each client from its peers, 1.4 requests for each file. Thousands of fetches would delay the exchange that drives the quorum clock. It needs a batched fetch first. |
| a small file's bytes in the reply to the read of its inode | 1, and a round trip | not built; the next step |
| one replica answers alone, under a lease from a peer | 3 to 4 | A server whose clock stops would return an old value. |
| a lease on a directory's absent names | 4 | Each create would have to recall it; it fits directories of one shard. |

A listing still scans two replicas of every shard.
