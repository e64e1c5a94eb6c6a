# File locks: where they live, who expires them, and what a close costs

All times are medians from a local cluster of one set, on a 32-vCPU AMD EPYC virtual machine at a load average of about 55.

## The table is in the inode

**Problem.** Locks must survive a server's loss, and a client that has lost one must not write afterwards.

| option (reasoned, not built) | flaw |
|---|---|
| a lock manager in one server's memory, with reclaim after a failover | a second failover protocol, a grace period, and fencing that rests on clocks |
| a separate register per file | a write cannot check another register atomically |
| **the inode register** | each lock and unlock is a round to disk, and the table travels with every write |

With the third, the write's mutator looks for its holder id in the value that it extends, so fencing is a consequence
of the Paxos order. A file without locks pays 4 bytes. Three runs of 500 cycles, lock / 1-byte write / unlock:
543 / 583 / 561 µs, 571 / 580 / 574 µs and 459 / 468 / 459 µs.

A trap: the proposer may answer EAGAIN from an outdated value, so the mutator reports a conflict as a success that
changes nothing, which forces a confirming round.

## Servers evict, not waiters

[silent-clients.md](silent-clients.md) has since moved the eviction to the contender. Servers still measure the silence.

The first plan had a waiter evict a holder whose counter it had watched for 10 s. It was dropped before it was built,
for two reasons. A single `flock -n` long after a client's death would fail, having watched nothing. And a file that
nobody locks again would keep its dead holders for ever. Comparing a renewal's logical clock needs no watching, but that
clock jumps, and it runs on while a set has no quorum, so an outage would cost live clients their locks.

Each replica therefore indexes its locked inodes and counts the sweeps for which a counter stays the same. Clients have
no eviction code. The locks of a frozen mount passed on after 10.6 s. A lock survives 13 s with one or two servers killed
or paused. The table of unsettled keys was not reused: its time restarts with any change of the inode, so one live
writer would keep a dead holder listed.

## FLUSH

**Problem.** Closing any descriptor releases a process's POSIX locks, and FUSE reports that only by FLUSH. Whether a
description gets FLUSH is fixed at open, before anyone knows whether it will be locked.

Requests seen with `-o debug` on Linux 7.3, for create, lock, dup, close, close:

| description | requests after CREATE |
|---|---|
| with FLUSH | SETLKW, FLUSH, FLUSH, RELEASE |
| `FOPEN_NOFLUSH`, POSIX lock or flock | SETLKW, RELEASE |

The hope that the kernel would send an unlocking SETLK in place of FLUSH was wrong: it keeps no local record of a
forwarded lock.

`close` took 39, 42 and 56 µs with FLUSH, and 20, 14 and 14 µs without (three runs of 500 each, alternating). That is
under 2% of a 4 KiB publish under this load, and less than the spread between runs.

| option | verdict |
|---|---|
| **FLUSH for every description** | exact, but one more request per frame, which involves no server |
| no FLUSH for any created, write-only description | `fopen(path, "w")` with `lockf` is a common lock file, and a child's lock would outlive the child |
| no FLUSH for a description created with `O_WRONLY` and `O_EXCL` | The first choice, up to da8983d. A parent that closed such a descriptor and locked again lost that lock when its child exited. |

No request can turn FLUSH on after the open, so the exception could not be made right, and it was removed. Its price, from one thread that
published 4 KiB frames with and without FLUSH in turn (three runs of 1,000 each, load average about 85):

| median, µs | without | with |
|---|---|---|
| `close` | 14, 17, 21 | 69, 66, 63 |
| publish | 3,710, 4,195, 6,207 | 3,756, 4,273, 6,059 |
| CPU time of the mount | 1,385, 1,173, 1,127 | 1,427, 1,225, 1,175 |

That is at most 2% of the latency, and 3 to 4% of the mount's CPU time.

## RELEASE comes after close returns

flock and OFD locks end with RELEASE, which the kernel sends in the background. With nothing else, a non-blocking
request on another mount right after `close` was refused in 128 of 300 tries (measured on descriptions without FLUSH).

FLUSH is synchronous but does not say whether the close is the last. So it marks the description's holders as closing
in the inode, a contender that meets the mark waits for up to 1 s, and the holder clears the mark after 100 ms if no
RELEASE has come. A holder without FLUSH carried a permanent mark. Both kinds: 0 of 300 refused.

The permanent mark was first worth only 100 ms, and the contender polled with prepares, which can preempt the release
that it waits for. The test failed under AddressSanitizer at a load average of 100. The contender now polls by reading,
and both marks are worth 1 s.

## Waiters poll

[herds.md](herds.md) has since added a queue, in which only the first waiter polls.

A waiter reads the inode at random intervals of up to a quarter of the time that it has waited, 1 to 100 ms. A queue
in the inode would be fair, but would cost each waiter a round to disk and renewals of its own; it was not built.
Three mounts in a tight lock, read, write, unlock loop, while each server was killed in turn, completed 565 / 546 / 494
cycles (flock), 396 / 544 / 643 (POSIX) and 463 / 579 / 545 (OFD), so none starved.

## A release and an earlier unlink

Python's filelock unlinks, unlocks, and has the next holder check `st_nlink`. The inode lost its link 20 ms after the unlink, so there were two holders.

| option | verdict |
|---|---|
| every unlink and rename waits for the link count | one more round to disk for each frame that replaces another |
| the release first flushes the settle queue | a round more, and the queue gives up after a failure or when it is full |
| **the release's own accept removes the link** | atomic, and no further round |

A third client cannot use that accept. Its unlink waits for the settling if its lookup saw a lock on the file, which costs other files nothing.
Left: a third client's unlink that began before the lock was taken.

## Deadlocks

A mount knows its own holders and waiters, so each waiter searches for a cycle at each poll, and only the cycle's latest waiter fails. For cycles across mounts,
see [bugs/deadlock-across-mounts.md](bugs/deadlock-across-mounts.md).

An OFD lock must never get EDEADLK, and `fuse_lk_fill` sends the same fields for both kinds. An owner that uses two descriptions is a process. Otherwise
the mount reads the blocked thread's `/proc/PID/syscall`, but only once it has found a cycle. I expected Linux to ignore each cycle with an OFD waiter. It
reports one if a POSIX request closes it; the mount does not.

## Thousands of readers

Each owner was an entry in the inode, limited to 256, and each mount renewed its entries every 2 s.

| option | verdict |
|---|---|
| raise the limit (reasoned) | 4,000 entries are about 180 KB in every accept and read, and 2,000 renewals a second |
| one entry for each mount (reasoned) | solves only the descriptors of one mount |
| members in the servers' tables of open files (reasoned) | a writer must query and order that state against the inode, and a dead reader would count for 5 minutes |
| **one entry that counts its members** | Constant size, the same fence, and no change to the servers. A dead member is noticed only after the live ones have left. |

The first eight owners keep their own entries, so that small cases keep exact eviction and process ids. A member reads the inode every 2 s, and renews only if nobody has.

Simulated clients that all lock at once (`SharedLockTest`; the run with 4,000 takes 164 s, so the test has 400):

| clients | all have locked and read | all have closed | renewals in 20 s |
|---|---|---|---|
| 400 | 0.22 s | 0.22 s | 94 |
| 4,000 | 2.2 s | 2.2 s | 89 |

The simulator charges no CPU time, and hid a quadratic cost: each waiter for the inode's FIFO lock sent a renewal every 17 ms. With 4,000 library sessions in
one process and real servers, at a load average of 35 to 60, locking took 63 s. A waiter now stops after 0.5 s: 6.8 s in one run, and 30 s in another, in which
206 requests failed with an unknown outcome. A first shared lock is therefore retried; one run then took 42 s without a failure, and had not ended its unlocks after 75 s.
Stopping after 0.2 s gave 9.0 s in one run, but would leave slow links less margin. 500 sessions shared each client thread.

One quadratic cost remains: a pending lock request counts as the server's silence, so each waiter pings it once in each hedge delay. Probing less often
made waiters take the server for silent, and failed the contention tests. A queued request would first have to stop counting as silence; [herds.md](herds.md) does that.

## Changes with an unknown outcome

Any change that failed with `EIO` used to mark its holder lost. Lock seed 714001193 showed the cost once the workload had upgrades: the set lost its quorum
during one, and a client that was never silent lost its shared lock. Joined holders widened the case, because a member writes the inode even for a refused upgrade.

| option | result |
|---|---|
| exempt the case from the check | leaves an outage able to take a lock |
| roll the change back (reasoned) | splitting merged ranges can exceed the limits |
| **the next renewal adopts the inode's entry** | No extra round. Its write also keeps the change from taking effect later. |

Both outcomes of a change that only adds contain the old locks, so I/O continues meanwhile. That is false for a partial unlock or a downgrade, which lost the lock at first.
They now succeed, and the renewals repeat them: the caller believes that it has given the range up, and the inode holds at least the rest. Only a downgrade that also adds bytes still loses the lock.
A member whose new id is absent cannot tell "never left" from "left and was evicted", so it counts itself again. The surplus expires like a dead member.

## Simulation

`simulator --locks` passed 12,000 seeds: 419,091 completed critical sections, and 31,483 that ended with an error under
faults. With the fence left out, the unit test finds a violation within its 100 seeds.
