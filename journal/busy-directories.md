# The last calls over 200 ms

**Problem.** The [promise check](promise-check.md) of `2aefccf` had 49 latency violations in four classes, and excused every rename of a
busy directory, which took 0.35 s by design. Simulated figures are from `client_lease_export_test` and `simulation_contention_test`.
Real ones are from tmpfs on 18 cores that other builds shared, at load averages of 15 to 60.

## The wait for a kernel's cached name

A recall waited for the timeout, 0.1 s, and for a margin of 0.25 s, because the kernel starts the timeout when the calling thread runs again.

| Option | Result |
|---|---|
| `FUSE_EXPIRE_ONLY` | Not built. It takes the parent's lock, which the renaming call holds. A revalidation holds no lock, so a reply on its way would cache the name again, and the margin would stay. |
| `FUSE_NOTIFY_INC_EPOCH` | Not built. It needs no lock and covers replies on their way, but needs Linux 6.16, and invalidates every name of the mount. That detaches what is mounted on them. |
| Count the margin from the last export | It already was. A busy name is exported again at each timeout. |
| A shorter timeout alone | At best 0.25 s. |
| No export of recently changed directories | The check renames each one every 4.5 s, so this would pass it, and leave the rename of an old directory at 0.35 s. |
| Read the thread's state from `/proc` | Not built. A running thread proves nothing, and safety would depend on which PID namespace `/proc` shows. |
| Take the thread's next request as proof | Chosen. The margin is unchanged wherever there is no proof. |

Only synchronous requests are proof. A release or a readahead may be older than the lookup, and SELinux sends a getxattr between the reply and
the start of the timeout. A cached path may cause no further request, so the reply carries uncached attributes, and the permission check
asks for them. Other threads get them uncached too, for at most 10 ms, or their answer would satisfy that check.

The margin had also covered the kernel's timer ticks, which can be late on a virtual machine. The mount now adds the lag of the coarse clock
and two ticks, instead of a new assumption.

| | before | confirmation, and a timeout of 50 ms |
|---|---|---|
| rename under 6 processes that stat through the directory: medians of 7 runs | 316 to 350 ms | 37 to 55 ms |
| maximums of those runs | 352 to 359 ms | 62 to 133 ms |
| stat at depth 6: kernel requests for each call, 16 threads, 4 runs | 1.008 to 1.014 | 1.024 to 1.035 |
| the same, one thread | 1.002 to 1.015 | 1.011 to 1.028 |
| calls/s, 16 threads | 76,000 to 136,000 | 87,000 to 123,000 |
| calls/s, one thread | 9,000 to 39,000 | 10,000 to 20,000 |

The load hides any difference in the rates; the request counts suggest a cost of 2%. The maximums above 62 ms are probably threads that found
the attributes cached after all, and confirmed only with their next lookup. The timeout of 0.1 s was not measured with confirmation; it would double both waits.

## Lookups that waited for another mount's rename

A lease is on two replicas. If one of them dies, the third stores the rename's intent at once, while the survivor withholds it. A reader sees
both versions, and cannot know whether the dead replica has the new one. Its repair is withheld as well.

| Option | Longest simulated lookup during a recall of 300 ms |
|---|---|
| Before | 300 ms, for two of the three choices of the dead server |
| The holder vouches for the old value, and the replica passes that on | Not built: a second use of clocks for safety. |
| A prepare waits for the leases | Not built: each `mkdir` that fails with EEXIST would recall a busy directory. |
| A round that only recalls, before a change of a directory's entry | Under 25 ms. Chosen. It costs one round in memory: 332 directory moves a second became 315. |

## The stall of 0.36 s

My first guess was the disk, which all servers shared. But writes in other directories went on for 0.15 s of it, until each client had
met a stalled directory. The first calls all involved one that had been created 0.5 s earlier, during a rolling restart, and one of them was a
`mkdir` of it that failed with EEXIST. Nobody changed it. So the likely cause is a *rewrite*: one replica had missed the entry's last version,
and a prepare or a read repair proposed the same value again, which recalled every mount's lease. The records cannot prove that. In the
simulator such a rewrite took 301 ms. A replica now accepts its current value at once, since a lease promises a value and not a version.

## Queues with a frozen server

Traces of the contention test showed three delays in each turn of a FIFO lock. Longest calls of 20 clients, in ms:

| | directory moves, frozen | killed | mkdir and rmdir, frozen | killed |
|---|---|---|---|---|
| before | 424 | 110 | 470 | 266 |
| all three changes | 116 | 82 | 184 | 141 |
| without the early end of a call (and with the wait counted for each acquisition only) | 333 | 83 | 302 | 265 |
| without passing on silences | 418 | | 416 | |
| without ordering by the total wait | 242 | 131 | 373 | 225 |

- **The early end.** A call with two insufficient answers, such as two refusals of an outdated ballot, waited 10 to 20 ms for a replica that it
  already knew to be silent. This also slowed races on one file name: 838 cycles a second became 1,025, and the longest call went from 79 to 48 ms.
- **Silences.** A waiter sends nothing to other servers, so it met the frozen one only in its turn. Pings during the wait were rejected on paper: 200
  waiters and 64 sets would send two million a second. The holder passes the *duration* of the silence, because one turn is too short to reach
  the 30 ms after which a replica is asked last. The successor pings, so a wrong report costs it one round trip.
- **The order.** When the lock's replica failed, its queue formed again in random order, and a holder that had to retry went to the end.

The recall round first made `CreationsAndRemovalsOfOneDirectory/VerySlow` fail its fairness check, with 1 step of one client against 7 of another. It passes
with these changes, which also took its longest call to 26 s.

The real violations of this class, 202 to 214 ms, came while unrelated calls on all mounts took 30 to 50 ms. Slow machines and the kernel's directory locks
may explain more of them than these timeouts do.
