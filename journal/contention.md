# Fair and bounded contention

**Problem.** Seed 3652745 and the `rename-race` scenario failed with EBUSY, and calls on one shared temporary name took up to
985 ms in the promise check. On mounts the damage spreads: a slow rename holds the kernel's directory lock and rename mutex, so
unrelated creates and lookups wait with it. In a run of the promise check, every burst of unexcused calls over 200 ms
began with a call on the shared name.

`tests/unit/simulation_contention_test.cc` reproduced all of it at production timing with 20 clients. *Slow* is a round trip of
15 ms and disks of up to 20 ms, and *very slow* 37 ms, 40 ms, and clients frozen in turn. Cells are the longest call.

| workload | fast, before | after | frozen server, before | after | slow, before | after | very slow, before | after |
|---|---|---|---|---|---|---|---|---|
| renames onto one name | 15 ms | 11 ms | 76 ms | 40 ms | 7.7 s | 1.4 s | 18.8 s | 6.6 s |
| renames from one name | 759 ms | 14 ms | 1,637 ms | 76 ms | EBUSY | 1.3 s | 31 s | 6.1 s |
| the same, predicted | 849 ms | 14 ms | 949 ms | 105 ms | EBUSY | 1.4 s | EBUSY | 5.5 s |
| writes of one file | 15 ms | 11 ms | 376 ms | 51 ms | 2.9 s | 0.9 s | EIO, EROFS | 6.1 s |
| directory moves | 1,024 ms | 70 ms | 1,613 ms | 424 ms | EBUSY | 5.2 s | EBUSY | 25 s |
| mkdir and rmdir | 1,205 ms | 137 ms | 2,088 ms | 465 ms | 31 s | 7.0 s | EBUSY | 50 s |

On fast servers, renames onto one name went from 1,328 to 1,693 a second, and cycles on the shared name from 136 to 1,099.
The default shard count changed between the two columns of the last row; with the old one, its first two "after" cells were
about 155 and 550 ms.

## Causes, and what replaced each

The first six went in together, so they have no separate numbers.

| cause | change |
|---|---|
| The lock expired after 50 ms whatever its holder did. Once a turn took longer, every holder preempted the previous one. | The holder renews it. Renewals start with the request, because the grant and a first renewal may take more than 50 ms. |
| A waiter gave up after 2 s, or when the lock's replica was silent, and went on without a lock. A frozen replica released 20 proposers at once. | It queues on the next replica, and has no timeout. |
| A client that had not been preempted lately went past the queue, and preempted the holder. | The lock's replica refuses its prepare. The holder still has that replica and the third. |
| A turn was three round trips: grant, prepare, accept. | The Unlock carries the ballot and the value to the next holder. Two round trips. This is the gain in the rate of renames onto one name. |
| Waiters polled an intent with updates, so each poll was a turn ahead of the owner's own. Then they competed for the next file of that name, with exponential back-off. | Polls are reads. A loser returns ENOENT or EEXIST, which is linearizable because the name was absent, or present, during its call. |
| An intent was fenced by age, and at once by any older operation. A move held its source while it waited for the move lock, and a retry lost its age. | Moves queue before they place an intent. Long or once-fenced operations hold a lock that waiters respect. `FenceDelay` is gone. |
| With the second voter frozen, each holder waited 10 ms for it in its own turn. | A prepare under the lock hedges after 2 ms: 128 to 213 ms became 85 to 130 ms. |
| All rmdirs queued on the first guard, and started over for each new directory. | They queue on the entry: 735 ms became 155 ms. It costs every rmdir one round in memory. |
| With 200 clients, the limits of 64 receipts and 96 edits blocked an update, and newer ones refilled the list before its next turn. | An update that was blocked once has a limit of 1,024: 1,211 ms became 281 ms for renames, and 1,279 ms became 240 ms for writes. |

`open(O_CREAT)` alternated a create and a lookup, and returned EAGAIN after 16 rounds. An EEXIST that does not wait for a rename
in flight makes that likelier, so the create now returns the link that it met.

## What failed

- **A timeout of 10 s on the wait, and of 2 s on a turn.** On very slow servers, 20 moves take longer than that. The waiters
  that gave up fenced the holder, and the queue never recovered.
- **Trusting a grant from the second replica.** A client that wakes from a freeze sees its own pause as the replica's silence,
  and got the empty lock of the next replica. It now checks that this replica is still the first voter.
- **Queueing rmdir only after a sign of contention.** The sign lasts 100 ms, so on slow servers most calls skipped the queue.
  Queueing always was not enough either: a holder that had lost the lock in a freeze had to queue again.
- **One owner id for all requests of an acquisition.** Four of 20,000 seeds hung. An Unlock was lost with its connection, the
  client asked again, and its renewals kept the first grant alive, ahead of the second request.
- **Keeping the ballot on the replica when nobody waits.** With 4 clients, 1,636 renames/s became 1,629, and with pauses 1,171
  became 1,204. Not kept.

Not built: a lock for every intent. It needs no rule about retries, but at saturation every rename is slow, and the renewals
would add to the congestion.

## Real processes

The promise check (`run full --duration 120 --seed 14`, on tmpfs and 12 oversubscribed cores) had 12 latency violations before,
and none after. The longest call that it does not excuse went from 385 to 88 ms, and p99 during faults from 35 to 11 ms. That is
one run each, under the checker of that time. The cores were too busy to compare rates: 20 racers on 4 mounts gave 254 to 315 renames/s before and 304 to 312 after.

Seed 15, under the stricter checker that followed, found two more causes. One was a recall that waited 0.35 s for a file that the
kernel had forgotten. The other was a stall of 977 ms that began when a frozen server resumed. The likely cause, which a scripted
test reproduces: that server grants leases to old requests on closed connections, and withholds accepts for a second. If a newcomer's
prepare has reached one of the other two replicas, the accept has one vote and one refusal, and waited for the third. It now starts
a new ballot instead.

`rename-race full` on the same cores raced through its 240 faults without a failed call, with 27,059 acknowledged renames. Its
latency limits were missed (3.3 s for an observer), and a timeout of mine ended it during the final `heal wait`.

## What remains

- Each client detects a frozen server by itself, in up to 30 ms. In a queue of whole operations those delays add up, so 20
  clients that move directories without a pause exceed 200 ms.
- A client that renames onto a name only once needs two turns, because its receipt is dropped in a second one. 200 such clients
  get about 1,000 renames/s, and about 550 while a server is frozen. The next holder could drop settled receipts for it.
- The rename of a busy directory still waits 0.35 s for other kernels' cached names.

The next promise check showed the same stall five times, always after a freeze of over 4 s. The fix had missed an accept with two
refusals, which also waited for the third replica, only to learn that nobody had accepted it.

## Sticky directories

Seed 70002161 starved a rename until EBUSY. In a sticky directory a rename reads the owner of the file that it replaces, and it gave up
its turn to do so. By its next turn another racer had replaced that file. Every earlier contention test ran as root, who skips the check.

| simulated racers | before: cycles/s, longest call | the round keeps its lock for the retry | and the retry does not help to settle |
|---|---|---|---|
| 20 | 448; 1,103 ms | 878; 23 ms | the same |
| 200 | 217; 6,496 ms | 681; 1,612 ms | 848; 461 ms |

The second cause appeared only after the first fix: each retry started at the low limit of receipts, and spent its turn on settling.
Rejected on paper: the owner in the link changes the disk format and is outdated by `chown`; the queue of operations would not order
the racers who skip the check.

A review then found that the racers of one session, which share its turns, still starved. Longest call with 20 and 200 of them:

| | ms |
|---|---|
| as above | 1,124; 1,538 |
| no pause before the retry | 28; 1,156 |
| a loser waits in the replica's queue of operations | 1,021; 1,229 |
| the session orders them itself (kept) | 16; 164 |

## Turns that were lost on slow servers

A change of repair timing made the test of one session's sticky renames fail with EBUSY on very slow servers. It had passed by luck:
2 of 30 seeds failed. The suspect was that settling uses up the retained lock. Reading the code showed that and three more ways to
lose a turn. A sweep of every contention test over 30 seeds found the last row. The first five rows went in together.

| cause | change |
|---|---|
| The session's queue gave up after 2 s, which 20 slow turns exceed. This repeats the first entry of "What failed". | No timeout. |
| A rename waited in that queue with its intent placed. Servers fence it after 3 s, and the retry went to the back. | The queue comes before the intent, and a turn covers all attempts. |
| The next round of the session took the retained lock, whoever had submitted it. Root's renames could replace the file too. | `Proposal::ReserveKey` defers other updates, and the retry goes first. |
| The lock was retained for 100 ms, which a slow read exceeds. | It lasts as long as the read, at most 2 s. |
| A retry that had to queue again could not retain its new lock. | It can. |
| Jitter lets the lock expire on the replica, often unknown to its holder, who then went to the back. | An interrupted turn resumes at the front. A second check of the owner counts as proof of the expiry. |
| With 200 clients and no fault, 2 of 30 seeds had EIO: a preempted accept queued behind more turns than a value has authors (128). | It resumes at the front too. |

Longest call on very slow servers, as the median and the maximum of 30 seeds (60 for the sticky cells of the last row):

| | sticky, 20 sessions | sticky, one session | not sticky |
|---|---|---|---|
| before | 29.8 s; 50.7 s | 17.7 s; 26.9 s | 6.4 s; 9.4 s |
| the first five rows, and the last | 16.3 s; 20.8 s | 6.3 s; 6.8 s | not measured |
| a holder that knows of the expiry resumes at the front | 17.7 s; 28.7 s | the same | 3.9 s; 4.4 s |
| and one that infers it | 7.2 s; 11.9 s | the same | unchanged code |

On fast servers, 20 sticky sessions went from 881 to 1,068 cycles/s. One session went from 1,258 to 1,053, because its intents no
longer overlap. On a mount the kernel serializes those renames anyway.

Still open: mkdir and rmdir with a frozen server exceed the test's 200 ms in about 12 of 30 seeds, before and after (median 197 ms,
maximum 240 ms). No call fails, and a pass of that queue takes 137 ms without a fault. A client that is frozen with an accept in
flight while 128 others change the key still gets EIO.

## Rates in the simulator

Twenty clients in a closed loop, on the simulator's network (round trip 0.15 ms) and disks (up to 0.4 ms), from
`build/unit_tests --gtest_filter='*Contention*' --gtest_output=json`:

| every client | cycles/s | longest call | with a server frozen for 0.4 s |
|---|---|---|---|
| publishes onto one name | 1,692 | 12 ms | 40 ms |
| the same in a sticky directory | 1,077 | 19 ms | 52 ms |
| creates, writes and renames one shared name | 2,695 | 10 ms | 64 ms |
| writes one file | 1,828 | 12 ms | 50 ms |
| moves a directory of its own | 317 | 73 ms | 116 ms |
| creates and removes one directory | 307 | 103 ms | 150 ms |
