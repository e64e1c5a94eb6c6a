# What the simulator found

`tests/simulation/regression_seeds.txt` has every seed. None of these gave wrong data or lost an acknowledged change.

| seed | symptom | cause | fix |
|---|---|---|---|
| 37 | heap overflow in the client | A merge of edits read the current inode, but its mutator first ran on the older value that the session still owned, and erased more edits than that had. | The mutator declines, which makes the proposer prepare again. |
| 10850 | a file could never be written again, and `heal wait` never returned | An accept reached one replica, and its blob rotted there. Every prepare found that version as the highest and could not rewrite it. | If no replica has the blobs, the proposer drops that replica's promise. The other two are a quorum. |
| 237456 | EBUSY with one server down | A lock request whose client had timed out was still granted, and held the lock until it expired. That made more requests time out. | Unlock withdraws a waiting request, and a repeated request keeps its position. |
| 28738 | EBUSY for three renames over a directory | An intent was fenced after a fixed delay, and the contended renames took longer than that. Meeting another intent on a guard also cancelled the older operation. | The delay doubles for a session that is fenced, up to 8 times. Guards and the move lock wait for an older holder and fence a younger one. |
| 515652 | EBUSY for rmdir, with no fault | Five removals of one directory each closed some of its 16 guards and fenced the others. | The first guard is closed before the others, so contenders queue there. That adds two rounds to rmdir. |
| 1083047 | EIO from a read of a healthy, fragmented file | One request asked for hundreds of ranges and took longer than the round timeout, on every retry. A hard disk could do that in production. | A request has at most 128 ranges. |
| 413 | a server exited | Opening the store on a disk that another program had filled fails with ENOSPC. | The server retries. |
| 137424 | EINVAL instead of ENOENT | The ancestor check trusted the inode of a directory whose removal had committed but not settled. | A cycle is confirmed on the directory's guard. |
| 325 | `publish_file` returned ESTALE | Its unnamed file expired during an outage. | It returns EROFS. |
| 1532 | EIO with one server down | A restart moves the clock past the ballot ceiling, whose lead was a fixed second. That matters only with the simulator's short histories. | The lead is 1/30 of the history lifetime, still a second in production. |

## Limits of the contract that it made explicit

- A file id is valid in another session only after a lookup, because a new inode may exist only in its entry.
- `..` follows a move when the move settles, not at its commit point. It is no longer in the linearizability check; fsck checks
  it at the end of each run.

## Errors of the harness

The final cleanup deadline was a multiple of the history lifetime alone, and some seeds draw an orphan lifetime above it. It is
now derived from all lifetimes. Overlapping restores once damaged two disks of a set; the system then refused to rebuild, as it
should. The others are in the list of seeds.

My wrong guess: for seed 237456 I first blamed unfair retries and nearly accepted EBUSY as documented behaviour. The trace showed
lock replies arriving a hundred requests late.

## Five million seeds

| seed | symptom | cause | fix |
|---|---|---|---|
| 43235 | a tombstone outlived the cleanup deadline | Only ballots raised the clock's ceiling. A rebuild queued a tombstone on an idle set, a power cut on all rewound the clock by 1.1 s, and the row was in the future. | Queueing a tombstone covers its clock. |
| 1405516, 1528193, 1699751, 3122964 | EROFS with one server down | The client learned a replaced server's address, but kept the old address's connection backoff and failure time. It took the outage for an old one, and gave up before it had tried the new address. | A new address resets both. |

The second fix changes a seed's schedule from its first replacement on, so passing proved nothing. Applied only from the last
address change, it made 1528193 and 1699751 pass with traces that were identical up to the failing call. The failures that
remain are in docs/simulator.md.

**The two harness changes, checked by someone other than their author.** Stopping faults after 50 s changes no safety check,
and at the level `masked` a stalled operation still fails on its own timeout. It gives up only the demand that a workload ends
under endless faults, which is not promised. None of 20,000 seeds was still running its workload at 50 s. A poller that survives
raises the operation limit by as much as before, and a killed one only by the lookups that it began.

## After the faults that aim at rare rules

| seed | symptom | cause | fix |
|---|---|---|---|
| 70002161 | EBUSY from a rename in a sticky directory | See [contention](contention.md#sticky-directories). | The round keeps its lock. |
| 71129227 | EBUSY from rmdir | A rename of that directory into itself waited for the rmdir, to learn whether the directory still exists, and held an intent on the rmdir's commit key meanwhile. To fence it, the rmdir had to write inside the directory that it had closed, so it fenced itself, 32 times. | That rename fails with EINVAL before it places an intent. My first fix only skipped its wait, which narrowed the race. |
| 74010746 with `--locks` | EIO for a lost lock, without any fault | The previous holder of the FIFO lock transferred a version older than this client's own last change. Its accept would have been preempted, but the mutator had already missed its file lock in that value and marked it lost. | A transfer below the latest known version is ignored. The trace is identical up to the failing call. |

Ignoring such a transfer was the wrong depth: the latest version is forgotten with the key's state, and any outdated value has the same
effect. A mutator now only notes which grants its value lacks, and the loss is marked once the update has returned that mutator's result,
which the proposer does only for a confirmed value. `latest_version` is gone. The same search found a second decision from an outdated
value: an unlock of one range marked the holder as released if that value lacked its other ranges, which ended their renewal and
fencing. The holder now keeps a copy of its ranges. `OutdatedTransferTest` scripts both.

Seeds 71006523 and 71283754 reached the limit of the search, and passed with a larger one.

## `fsck` beside the restoration of a lost key (seed 400340337 at `4cee4ac`)

The restoration leaves a version on one replica, which a healer rewrites after about four digest intervals. `fsck` confirmed a finding after `orphan_lifetime` and six `server_settle_delay`, without any term for digests.
The seed draws a digest interval of 9.9 ms and a settle delay of 3.0 ms, so `fsck` gave up after 30 ms, and the rewrite came after 36 ms. At production timing those are 28 s and about 1 s.
The period now includes eight digest intervals.

## The search of `4cee4ac`

At `4cee4ac`, 5 of 760,000 seeds from 400000000 on failed, and none of 20,000 with `--locks`.

| seeds | failure | state |
|---|---|---|
| 400256082, 400455226, 400665575 | A directory's link count was wrong or unknown. | fixed: it is always 1 |
| 400514683 | A server with a damaged index took back a deleted record. | fixed |
| 400340337 | The final `fsck` ran beside the restoration of a lost key, and reported its unfinished change. The replicas agreed just afterwards. | fixed: `fsck` also waits for the digests before a repair |

## The search of `4b296ea6`

| mode | first seeds | count | failed |
|---|---|---|---|
| plain | 900000000, 900025000, 900050000, 900075000 and 901000000 | 92,000 | 0 |
| `--moves` | 920000000, 920050000 and 920100000 | 25,500 | 2: [a returning slot](bugs/returning-slot-loses-summary.md), fixed |

The targets were 100,000 and 200,000. On a busy machine a seed took about 0.2 s, or 0.3 s with moves, and the search ended after 66 minutes. It precedes the
[check of late labels](projects-labels.md#late-names), which changes the schedules of slow and abandoned calls. With that check, at `3e56350c`, none of 2,000 seeds from 931000000 failed with `--project`.
