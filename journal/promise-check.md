# The black-box promise check

The simulator leaves out the kernel, FUSE, TCP and RocksDB. This check was written from the documents alone, and sees only
system calls. Two of its three findings are in the kernel's path, where the simulator cannot look.

## The checker

| Option | Result |
|---|---|
| A general search for a linearization | Not built. 20 clients on one name and dozens of EIO results that stay pending make a failing history exponential, and the answer would be "gave up". |
| Shape the workload so that each object has a polynomial test | Chosen. Registers with unique values (zones), two-state names (earliest deadline first), logs (monotonic length) and listings (lifetimes). |

The first two algorithms agree with an exhaustive search on 5,000 random histories each. A rename writes two registers that
share its deadline, which checks the single commit point without a model of the whole tree.

Clients agree on directories and on change windows through the wall clock, so they need no coordination on several machines.
A client works relative to a descriptor of the tree: after a mount is detached, a path would give a false ENOENT.

A wrong guess: the first run showed 676 stale permissions. The probe had changed its user but kept group 0, so the group's bit
applied, not the others'.

## Finding 1: ESTALE by name after another mount moved a directory

16 of 395,418 calls, renames and stats, in a run of 180 s. It is also deterministic: mount B looks at `p/d`, mount A moves it
to `q/d`, and `rename("q/d", "p/e")` on B fails with ESTALE on every attempt. The daemon never returns that error. A directory
has one dentry, so the kernel must move the old one, and only *tries* the rename mutex and the old parent's lock. A
rename holds the first itself, and any create holds the second.

| Option | Result |
|---|---|
| Invalidate the old entry before the reply | Not built: that needs the old parent's lock, which the caller may hold, and cannot drop a busy dentry. |
| Change the node's generation | Not built: the kernel marks the old inode bad, which breaks working directories. |
| A node id for each parent under which the kernel knows the directory | Chosen (`fuse/node_table`). No ESTALE by name in any later run. |

The price is a table of the directories in the kernel's cache, and that `..` of an old descriptor no longer follows a move by
another mount. Before, it followed only once something had looked up the new path.

## Finding 2: an outage deleted open files

After 13 s without a quorum, reads of replaced files gave ESTALE although no client had been frozen. Clients could not renew
the orphans, and the surviving server's 10 s had run out when the quorum returned. The lifetime now restarts after a server
has lacked a quorum or has been frozen, as the timeout of file locks already did.

## Finding 3: identical renames both succeed

Three mounts created one temporary name exclusively and renamed it to one final name. 225 creates succeeded, and 290 renames.
The daemons' debug logs show exactly 225 successful RENAME requests. In the other 65, the file moved between the kernel's two
lookups, both returned the same inode, and the kernel answered by itself. No data is affected.

A lookup does not say that it belongs to a rename. A node id for each name of a file would avoid it, but would split the
kernel's inode, and with it mappings and hard links. Reading the caller's system call from `/proc` needs privileges and the
caller's PID namespace. Neither was built; the limit is documented. The checker lets a rename be void only if it overlaps
an identical one, and the workload also races renames of one source to different destinations, where it is strict.

## Latency

Every `full` run failed `latency`, at load averages of 80 to 155 on 32 AMD EPYC vCPUs; calls without any fault exceeded 200 ms too. One
run with server faults only, on tmpfs and before the kernel cached names, had a maximum of 169 ms in 161,643 calls at a load
average of 144. Once the kernel cached names, the rename of a busy directory took its documented 0.35 s, and held the kernel's
rename mutex meanwhile, so renames between other directories on that mount waited too. The check now allows that delay.

## Finding 4: a freeze during the sweep deleted open files

On idle machines, two of nine `full` runs lost open files after two servers of each set had been frozen for 13 s. The fix of
finding 2 measured a freeze only across the collector's sleep. A freeze that began while the sweep was suspended went unnoticed.
A monitor now polls apart from the sweep, and is asked for each orphan. The first regression test, with slow disks and freezes
at 30 offsets, passed without the fix. It failed only once the sweep was waiting for the deletion of another orphan.

## The allowance for busy directories

The first allowance excused any directory rename or removal up to 550 ms, cached or not, and every overlapping rename, even on
another mount. In one run it excused 372 of the 398 slow calls during server faults, so a delay by repair could hide there.

| Option | Result |
|---|---|
| Ask the daemon whether the name was cached | Not built: the check would trust the system that it judges. |
| No allowance | 378 violations in a run, against 236 such calls without a fault in half as many calls. That buries any effect of repair. |
| Derive "busy" and the kernel locks from the record, and subtract only the overlap | Chosen. 15 violations in the same run. |

The 15 showed two delays that the documents do not describe. Seven were the removal of a directory that was far from 30 lookups,
and the calls behind it: the mount counted lookups by name, across `rmdir` and `mkdir`. Seven were calls on other mounts than
the one that renamed a busy directory.

## Open files in a partition of two servers

Two server machines were cut off from everything else for 13 s, and 403 reads of replaced files then gave ESTALE. The run's fault
list had called that a `client` fault too, which excused them. Was that honest?

The brief allows a read to fail, and forbids only stale *names*. The guarantees said that a client that is "cut off" for 7 s can
lose an unlinked file, but also that service resumes by itself after two servers were unreachable. The two servers keep their
quorum, and cannot tell this partition from the death of all clients. Keeping orphans while no client is connected would cover
only the case in which every client is on the other side. So it is a limit, and the guarantees now name this case.

The label was too wide all the same: `client` also excused ENOTCONN, and ESTALE on a file that still had its name, which would be
lost data. `partition` is now a kind of its own. ESTALE needs a descriptor that was open for 7 s of it, and a recorded unlink or
replacement. The run on several machines also has the opposite case, all three servers apart, where no ESTALE is allowed.

## Promises that had no check

A second list of the documents' promises found four gaps, now closed: reads without a quorum must fail after a second; a failed
client delays others by at most a second; refusals become fast after 5 s; and wall clocks may jump, which the recorder itself
did not survive. The third check contradicted the documents: a system call took up to 1.12 s to fail, not 0.5 s. The durations
cluster at 0.5 and 1.0 s, so a call waits for one or two requests. The documents were corrected, not the system.

## The runs of build 68ebb25

Once the mount counted lookups by directory, no removal was slow in six `full` runs. Two causes remain.

When a frozen server resumes, changes of a hot key stall for about a second, in five episodes. The duration suggests a lease
that the resumed server grants or waits for, but system calls cannot show that. The rehearsal, on an earlier build, had no such
stall, and neither had two of the six runs, so one run is no evidence of a fix.

The rule for "busy" is probably too strict. It restarts the count after a pause of 0.35 s, a number taken from the code, and then
rejects renames that last as long as the documented delay although each mount had resolved the directory 22 to 102 times since its
last change. A system call can make more than one lookup, and the mount may forget a count later than that. The rule was not
loosened after it had failed; these calls are reported as violations of their own kind.

## The runs of build 8fbed25

The same seeds ran once more after the proposer stopped waiting for a third replica after two refusals. The five freezes that
had stalled calls for 888 to 1,204 ms (without the wait for a busy directory) now gave 19 to 124 ms. Violations in runs 1 to 6
fell from 88 to 15, but steal also fell, from 1.3-5.2% to 0.1-1.7%, so only the 63 calls of the stalls count for the fix. All 15
came during rolling restarts; system calls do not show why. The analysis also found a gap in the check: `refusal_time` skips calls
that start before the `outage` interval, and those are the ones that wait for the whole timeout. The earlier "longest call,
3.0 s" was therefore wrong: that build took 6.6 s too, and this one up to 7.9 s. The check now also judges calls that overlap a
`quorum` or `partition` fault, against the documented 8 s. Calls inside an `outage` keep their 7.5 s, which run 6 would have exceeded.
One round of all faults (`run full --seed 1 --duration 60`, on 12 shared cores) then passed, with a longest wait of 7.2 s.

## The runs of build 857a52e

This was the first check of the profile-guided build, with new seeds (7 to 12, and 13 on six machines), each run once. It cost
11 core-hours. The earlier build, with seeds 1 to 6, had 15 latency violations in the local runs and 40 on six machines, with maximums
of 485 and 467 ms. This one has 23 and 13, with 699 and 448 ms. Seeds and steal differ, so neither change says much about the build.
The earlier guess that violations need a rolling restart was wrong: 6 of the 23 came during one, 12 as servers froze, and 5 after a
kill. What they share is the rename of a busy directory.

A model that had not written the new `refusal_time` compared it with the old one. Every call that the old one judged gets the same
limit and the same measured wait, and the excuse for a dead or frozen mount applies only to the newly judged calls. The conditions of
`quorum` are unchanged. So it is at least as strict, and it failed at once: finding 5.

The workload runs as root, so it never reached the new path for renames in a sticky directory. A separate run subclassed it: user
1234, one hot name, directories of mode 1777, and a second user whose renames must fail. Its rehearsal reported a wrong listing,
because the script had made its directories without recording the calls; it then recorded them. That script is not in the repository,
and there was no run without the sticky bit to compare its 80 renames a second with. No client moves a directory into itself; only the
simulator covers that change.

That run's figures follow. On six machines, 21 clients of one user other than root published frames onto one name in a directory of mode 1777,
for 50 s. Each server machine in turn had its servers killed for 5 s. This is the check's workload reduced to that name.

All 4,015 renames succeeded, every read saw one whole winner, and no check but `latency` found a violation. Another user's 846
renames onto the name all failed with EPERM. A rename took 125 ms at the median, so the queue alone often exceeds 200 ms:

| | calls over 200 ms | maximum |
|---|---|---|
| no fault | 352 of 9,945 | 578 ms |
| server failure or repair | 175 of 13,363 | 390 ms |

## Finding 5: refusals queue behind a directory's kernel lock

In run 9 a create failed after 8.08 s, against the documented 8 s. The five clients of that mount were all in one directory when the
quorum was lost. Two opens failed after 5.05 s, and three creates after 6.07, 7.09 and 8.08 s. `open(O_CREAT)` holds the directory's
lock exclusively, and each holder spends a second on its own refusal. So the documented bound had been fitted to a workload with five
clients on a mount, first as 6 s and then as 8 s, and is no property of the system.

To test that, N threads created files in one directory of one mount, and two of the three servers were killed for 30 s.

| threads | seconds until the calls in progress failed | longest call that started after 7.5 s |
|---|---|---|
| 1 | 5.1 | 0.52 s |
| 5 | 5.1, 6.2, 7.2, 8.2, 9.2 | 0.53 s |
| 16 | 5.1, 6.2, and so on to 20.6 | 0.53 s |

Later calls probably fail at the lookup of the directory, before they need its lock. All failed with EROFS, so only the time is wrong.
The check's limit was not raised. A fix would refuse at once, instead of after 0.5 s a request, while a set is known to lack a quorum.

## The runs of build b6c6fae

The fix of finding 5 lets calls fail after one poll for 0.1 s after a refusal. The same seeds ran once more, with the same limits and
workload, for 11 core-hours. The six-machine plan had not been saved, so it was rebuilt from the earlier fault file: the same faults at
the same times, but the four cuts and the freeze of a single server machine may have hit other machines. The sticky run was not repeated.

| | 857a52e | b6c6fae |
|---|---|---|
| longest wait for a refusal, by run | 7.0 to 8.1 s | 5.4 to 7.2 s |
| longest call that started 7.5 s into an outage | 1.04 s | 0.55 s |
| refusals on six machines | 603 | 15,322 |
| `latency` violations in runs 7 to 12 | 11, 1, 2, 5, 4, 0 | 1, 57, 0, 6, 5, 5 |
| `latency` violations on six machines | 13 | 0 |
| last refusal of 16 threads in one directory | 20.6 s | 5.1 s |

The risk of the fix was a refusal after the quorum has returned, which the check would excuse for 2 s. So the records were also searched
without that allowance: every refusal ended inside its fault's interval. The last ones ended at most 0.14 s after the driver began to
resume frozen servers, and 0.73 s after it began to restart killed ones, which do not vote for their first second. EIO rose from 65 to
1,033 on six machines, but only from reads: changes gave 11 before and 12 now. Fast refusals simply let the clients make more calls.

Run 8 had 8.7% steal, against 0.6% before, and made 40% fewer calls than the others' average. That probably explains its 57 violations,
since the fix acts only without a quorum, but the records cannot prove it. The run was not repeated, and counts as it is.

The fix shrinks finding 5 by a factor of about 70, but does not remove it. Each queued call still polls once, so about 45 fit into the
0.1 s, and the next one probes for 0.5 s. With 16 threads that is invisible; 64 showed the step, and 256 and 512 took 8.3 and 12.1 s.
A second run with 512, to see when its slow successes ended (at most 0.15 s after the kill began), also took 12.1 s.

## The runs of build 2aefccf

One more fix had landed: a client ignores a ballot transfer that is older than its own change. The same seeds ran once each on the
profile-guided build, with the same limits and workload, for 11.1 core-hours. The six-machine plan was again rebuilt from the fault
file, with the same faults at the same times; the cuts and the freeze of a single server machine may have hit other machines. The
sticky run and the table of threads in one directory were not repeated. No check but `latency` failed.

| | b6c6fae | 2aefccf |
|---|---|---|
| calls | 10.1 million | 11.6 million |
| steal in runs 7 to 12, percent | 0.1, 8.7, 0.2, 0.9, 1.2, 0.2 | 1.0, 0.0, 2.1, 1.9, 0.2, 0.3 |
| `latency` violations in runs 7 to 12 | 1, 57, 0, 6, 5, 5 | 11, 0, 2, 8, 24, 1 |
| `latency` violations on six machines | 0 | 3 |
| longest violation | 601 ms | 360 ms |
| longest wait for a refusal, by run | 5.4 to 7.2 s | 5.5 to 7.7 s |
| last refusal after a partition was healed | 0.1 s | 0.6 s |

Seed 8 went from 57 violations at 8.7% steal to none at 0.0%, which supports the guess that steal caused them. Steal does not explain
run 11, at 0.2% on average: 17 of its 24 violations are one stall on all four mounts, which ended for all of them 0.36 s after it began.
It came in a rolling restart, 0.5 s after servers 2, 5 and 8 voted again and just before servers 0, 3 and 6 were started. The records
and the logs do not show why, so they can neither blame nor clear the fix.

These runs are no evidence that the fix works, because the check had not found the bug before it either. They show only that it broke
no promise that held before. The longest refusal, 7.7 s, is a rename in run 11, and leaves little room below the 8 s.

That build waited 0.35 s for a busy directory; the maximums include that wait, and the counts exclude it.

| run | steal | no fault: over 200 ms | maximum | server failure or repair: over 200 ms (violations) | maximum | longest wait for a refusal |
|---|---|---|---|---|---|---|
| 7 | 1.0% | 0 of 358,635 | 364 ms | 11 of 807,646 | 427 ms | 5.5 s |
| 8 | 0.0% | 0 of 549,323 | 360 ms | 0 of 1,201,219 | 490 ms | 5.5 s |
| 9 | 2.1% | 0 of 395,215 | 360 ms | 2 of 635,532 | 380 ms | 7.1 s |
| 10 | 1.9% | 0 of 271,113 | 389 ms | 8 of 616,489 | 490 ms | 5.8 s |
| 11 | 0.2% | 0 of 378,511 | 382 ms | 24 of 691,729 | 427 ms | 7.7 s |
| 12 | 0.3% | 0 of 469,823 | 362 ms | 1 of 986,395 | 500 ms | 5.6 s |
| six machines | 0.5 to 1.9% | 0 of 385,343 | 413 ms | 3 of 201,878 | 423 ms | 6.2 s |

| calls | count | runs | duration | what the records show |
|---|---|---|---|---|
| `stat` through a busy directory while another mount renames it | 26 | 7, 10, 11 | up to 347 ms | 25 occurred during rolling restarts, and one at a wipe. The guarantees describe only the wait on the same mount. |
| Creates, opens, renames and removals on all four mounts | 17 | 11 | up to 360 ms | They are one stall of 0.36 s in a rolling restart, and ended together. Its cause is unknown. |
| Renames of files | 4 | 12, six machines | up to 220 ms | One server of each set had been killed, or was cut off from the clients. |
| `rmdir` and `mkdir` of one name | 2 | 9 | up to 214 ms | They occurred just after frozen servers had been resumed. |

## Removing the allowance for busy directories

The documented wait fell from 0.35 s to 60 or 120 ms. It is still 0.3 s after a failed `mkdir`, an `O_PATH` open, or a lookup from
another PID namespace. The workload fails `mkdir` only on directories that are never removed, or that are removed long before 30 lookups.
Its only `O_PATH` open is of the tree's root.

| Option | Result |
|---|---|
| Subtract 120 ms by the old rule | Not built: the wait fits into the 200 ms, and the brief's promise has no such exception. |
| Subtract nothing | Chosen. It also deletes the model of busy directories and kernel locks. |

Two changed promises got checks. `directory_delay` limits directory changes without a fault, which nothing judged before.
`repeated_refusal` covers "further calls fail at once". That promise is per replica set, which system calls do not show, so the check
judges only a call whose path the same mount has just refused. The watermark got no check: it needs a new fault, a damaged log.

| violations | six-machine record of 2aefccf, old checker | same record, new checker | short local run of 2b2cade |
|---|---|---|---|
| `latency` | 3 | 78 | 0 of 142,910 |
| `directory_delay` | | 34 of 1,086 | 0 of 526 |
| `repeated_refusal` | | 221 of 5,786 | 0 of 8,092 |

So the checks reject the old behavior on a real record too. The short run used tmpfs, and says nothing about stalls of a disk.

The test of finding 5 was repeated on `cf40bd7`. The first refusals now stay below 8 s up to 1,024 threads. There a later call took 2.6 s,
against the documented second, at a load average of up to 205 and with all threads in one Python process; the cause was not isolated.
The first runs with 16 and 256 threads printed nothing, because the script took the maximum of the later calls over 0.3 s and there was none.

## The runs of build 6f6c9ff

The same seeds ran once each on the profile-guided build, with the same workload and the stricter checker, which subtracts nothing.
For the first time, every check passed in every run. With a rehearsal, they cost 10.2 core-hours.

| | 2aefccf | 6f6c9ff |
|---|---|---|
| calls | 11.6 million | 11.0 million |
| `latency` violations in runs 7 to 12 | 11, 0, 2, 8, 24, 1 | none |
| `latency` violations on six machines, by the current checker | 78 | none |
| slowest call during a server fault, by run | 380 to 500 ms | 116 to 191 ms |
| slowest call without a fault, by run | 360 to 413 ms | 79 to 215 ms |
| slowest call during another client's failure | 1,119 ms | 966 ms |
| longest wait for a refusal, by run | 5.5 to 7.7 s | 5.4 to 7.5 s |

Most of the gain in the maximums is probably the shorter wait for a busy directory; no run isolates one change. The margins are small:
9 ms for `latency` in run 11, and 0.5 s for `refusal_time` in runs 9 and 10. Only the summaries of runs 7 to 12 were kept, so the cause
of the 191 ms is unknown. The sticky run and the table of threads in one directory were not repeated.

The rehearsal tested the scripts on an earlier profile-guided build, on six machines with **one** core each, which were saturated.
It failed `latency` with 18 of 148,113 calls, up to 307 ms, and passed every other check in 495,931 calls. So the 200 ms need spare
processor time. A `run small` with seed 5 on one of those machines passed; it asserts no time limit, and had 3 calls over 200 ms.

The six-machine plan had to be rebuilt again, this time from the list in the documents, so its times may differ from earlier runs.
Servers are on machines 0 to 2, and clients on 3 to 5.

| second | fault | duration |
|---|---|---|
| 12, 28, 44, 60 | 0 is cut off from all; what 1 sends is lost; what 2 receives is lost; 0 is cut off from the clients | 8 s each |
| 76 | 1 is frozen | 8 s |
| 92, 108 | 2 loses power; 0 loses power and its disk | 5 s, 3 s |
| 126 | the clocks of 1, 2 and 5 jump by +1 hour, -1 hour and +1 day | to the end |
| 136, 158 | 0 and 1 are cut off together; 0 and 1 are each cut off alone | 13 s each |
| 181, 200 | all servers lose power | 3 s, 13 s |
| 230, 252 | 3 is cut off; 4 is frozen | 10 s, 9 s |

The rules for the intervals were fixed in the rehearsal. A `server` interval ends when `heal wait` returns, or 5 s after the clock jumps.
After a power loss on all, `quorum` ends at the last server's vote. The others end with the step that undoes the fault. Step times are
rounded to 0.1 s, so an `outage` is narrowed by 0.1 s at each end, and the other intervals are widened by that much.

A new comparison of the documents with the table of promises added seven rows. This check covers wall clock jumps, and EBUSY in a
queue. It does not cover corrupt or old disks, the order of a queue, the library or buffered writes, which have other tests. No end-to-end test was
found for two time bounds: the lag of link counts, directory times and `..`, and the 50 ms after a client's death in a rename.

## The runs of build 7ac97bc

The cluster budget allowed only the six-machine run (seed 13, the schedule and the rules above, no rehearsal), for 2.7 core-hours. Seeds 7 to 9
ran once each on the 32-core development machine instead of on 8-core machines, so their figures do not compare with the earlier ones. Run 9
recorded while the single-threaded checker of run 8 was still running, for its first 150 s. No check but `latency` failed, and no run was repeated.

| | 6f6c9ff | 7ac97bc |
|---|---|---|
| `latency` violations in runs 7 to 9 | none | 0, 2, 5 |
| slowest call during a server fault in runs 7 to 9 | 116, 152, 116 ms | 142, 219, 510 ms |
| `latency` violations on six machines | none | 1 |
| slowest call during a server fault on six machines | 158 ms | 240 ms |
| calls on six machines | 953,033 | 688,510 |
| refusals after their fault's interval on six machines | 0 | 532, at most 0.3 s late |

On six machines, one mount started three renames between directories within 20 ms, 0.8 s after a one-way partition had ended. They returned
one after another, after 115, 176 and 240 ms, which fits the kernel's rename mutex. The first moved a directory. Other calls completed at a steady
rate meanwhile, so the servers did not stall. A rename onto a hot name took 28 ms at the median there, and the least round trip was 4 ms. The
run made 28% fewer calls than the last one. No run of the old build on the same machines says whether the machines or the build caused that.

In run 8, both violations came 0.6 to 1.0 s after three wiped servers began to vote and to copy blobs. Calls completed at about a fifth of the
rate that followed the repair, and I/O wait was 16% over those 5 s, against 3 to 7% around them. Nine servers share that disk, so the copy probably
delayed the syncs; the records cannot prove it. One rename overlapped an `rmdir` of 164 ms in its source directory, and the other a rename of
194 ms in its directory, each on the same mount.

In run 9, one rename between directories onto a hot name took 510 ms. It began 0.08 s after the wiped servers listened again, and ended 0.5 s before
they voted. The mount's four other clients needed the same kernel locks, and returned within 3 ms of it. The other mounts completed calls at
their usual rate, and steal was 0.3%, so load does not explain it. Other mounts renamed onto the same name about 20 times meanwhile, so the name was not blocked.
The call ended 512 ms after its source's create began, which matches the client's timer for settling a creation (0.5 s, in batches of 20 ms). That is
only a guess: a short reading found no path on which a rename waits for that timer, and starvation by the other renames is not excluded.

The two time bounds without a test now have simulator tests, on idle and healthy sets. Reading the code showed a case that they omit. One
sweep at the cleanup priority both deletes orphans and settles a dead client's changes, in key order. A busy degraded set lets the orphans
accumulate, so it can probably exceed the documented 10 s. That was not reproduced. No test bounds the lag of a file's link count.

A model that had not written them compared the changed fault tests of `7c211d0..7ac97bc` with their predecessors. None accepts a wrong answer that
it rejected before. The test of a killed mount accepts ENOENT only for the source of an unacknowledged rename, and then requires the whole file under
exactly one name. The SIGTERM test now waits for the exit instead of a log line, but for 120 s instead of 60 s.

**The rename of 510 ms was not reproduced.** A simulated workload of the same calls, with one server of each of three sets wiped, ran for
7 core-minutes without a call over 150 ms. A mount that dumped its recent calls after any request of over 250 ms then ran the check's workload through
195 wipes of three servers, half on tmpfs and half on the disk, and dumped nothing. Those wipes did not follow a 13 s freeze, as that of run 9 did by 4 s.
A second reading of the rename, the rounds, the FIFO locks, the leases and the directory summaries found no wait that the creation's timer would end.

## Partial failures

Kills, freezes and wipes of `da8983d` had given no wrong answer, while half-failed disks, links and configurations gave many. The check
therefore got a second driver, holders of locks and unlinked files, and a record of `status`. It no longer excuses identical renames.

| Question | Options | Choice |
|---|---|---|
| Where do the new faults go? | Into `run`, as `server` faults; or into a run of their own | Their own, with their own kinds. `latency` keeps its limit, calls and faults, so its results still compare. The holders and the `status` poll do run beside it now. |
| How are bits flipped? | A proxy for each address; or nftables on the router | nftables. A veth verifies no TCP checksum, and the rule also reaches open connections and the links between servers. |
| How does one address reach the wrong server? | An edited configuration; or DNAT on the client | DNAT, which needs no remount. Cutting that server off from all other hosts makes it stale, which turns a double vote into wrong answers. |
| When is a lock known to be lost? | Ask the mount; or infer it | Inferred: another holder got it before the close, or a call under it gave EIO outside any outage. A holder keeps a failing descriptor for 60 s, so that the loss shows after the fault. |

The load that saturates a link took four attempts, judged by whether `da8983d` failed.

| Bulk threads | Result |
|---|---|
| 64 write, read and unlink frames in one directory | It passed. The kernel's directory lock let few of them transfer at once. |
| 128 read one frame each, again and again | It failed, but most reads came from the mount's cache: 1,706 MiB in 20 s over 100 Mbit/s. |
| 128 with a directory each, and a new frame for each read | It passed. The `mkdir` calls staggered the threads. |
| The same, but all write at once and then all read at once | Chosen. 489 violations of `held_locks`, 187 of `open_files` and 163 of `availability`. |

`da8983d` fails `exclusive_names` in every run, through identical renames. Beyond that, it failed these checks:

| faults of the run | failed checks |
|---|---|
| hung disks, also with a reboot; a redirected address; a wrong configuration; a long freeze | `names`, `files`, `durability`, `no_unwritten_zeros`, `appends`, `listings`, `directory_moves`, `error_codes`, `availability`, `held_locks`, `open_files`, `status`, `wrong_configuration`, `fsck` |
| a flapping client link; a client's large packets | `availability`, `held_locks`, `open_files`, `status` |
| hung disks; a server's large packets; a moving drop | `stalls` (159 calls, up to 20 s), `availability` |
| flipped bits; an unreadable index sector, from which it never recovered | `whole_frames`, `error_codes`, `damage_repair`, `recovery` |
| an unreadable sector in a blob | `damage_repair`, `recovery` |
| full disks, also with a peer down; random bytes | `availability`, `held_locks`, `status` |

It never failed `check_stop`, probably because under load it refuses any stop within a second. With the hang of the disk disabled, the current
build fails `check_stop` and `status`, so neither passes by default.

The mixed workload found what single-purpose tests of the new transport had missed. With a client's large packets dropped, every call of that mount
waited until the fault ended, and its locks and open files were lost, probably because large replies, and small messages that share a packet, travel on the control
connection too. And a read of 8 KB in several extents counted as a bulk transfer, so it waited 13 s behind others, or failed.

## The runs of e1af6e9

The first complete run of the partial faults, at `45b5d1d`, failed on a client's dropped large packets and on a moving drop. Both were fixed in the transport.
A `small` run under load got ENOSPC from `unlink`; see `full-disks.md`. Three `full` runs have passed since the transport's fixes, one of them at `8452ecc`.

The six-machine record first failed twelve checks besides `latency` with `--clock-offset 0.05`, the bound that had sufficed 40 minutes earlier. The first violations were reads of one
recorder's writes before they began. A UDP echo then measured that recorder's clock 128 ms ahead of another's, and with 0.14 only `latency` failed. That bound also makes
the check less exact. Measure the offset in each run; the recorders could do so themselves.

Three runs of `run full` found one wrong answer, which `da8983d` also gives: see the end of `kernel-contract.md`.

## Spares, waiting mounts and summaries

| Question | Options | Choice |
|---|---|---|
| Who changes link counts? | The existing clients; or one more client for each mount | One more, so that the mix of the others stays. It changes a directory in bursts, 4.5 s apart, because steady changes would hide a lag. |
| How is a directory's time judged? | Against the changer's wall clock; or by whether it changes | By change: a time that anyone saw before a change began must be gone after the lag. That holds with wrong clocks too. |
| Does a reboot wait for a repair? | `check-stop` first; or by the calendar | By the calendar. A reboot beside a dead disk is the outage that `outage_timeout` is for. |

All runs shared 32 cores with other work, so their times say little.

| run | build | load average | calls | failed checks |
|---|---|---|---|---|
| `run full`, seed 21, without the new checks | `e050b8f` | 50 to 140 | 601,015 | `latency`: 7, up to 232 ms |
| `run-partial full`, seed 22, likewise | `e050b8f` | 50 to 140 | 438,374 | none |
| `run-month full`, seed 1 | spares, before they landed | 70 to 140 | 1,169,606 | `latency`: 1,155, up to 691 ms; `directory_delay`: 3 |
| `run full`, seed 23 | `8957dec` | about 58 | 1,068,950 | `link_counts`: 194; `directory_times`: 104; `latency`: 2, up to 204 ms |
| `run-partial full`, seed 24 | with the bound on a summary's delay | 45 to 120 | 686,911 | `availability`: 1; `stalls`: 2, up to 1,079 ms; `directory_delay`: 2 |
| `run full`, seed 25 | `4b96593`, which has that bound | about 80 | 717,318 | `latency`: 9, up to 266 ms |

**The lag of seed 23** was 2 to 4 s, only while a server was killed or frozen. The summary's writer extended its batch delay by the clients' queueing delay, without a
bound. Eight such faults exceeded 2 s on that build, and never 1.5 s on one with the bound. The two builds had other differences too.

**The error of seed 24** matches the last case of "A value on one replica" in `full-disks.md`. The mount retried the rewrite about 350 times a second for 20 s.
It is not new: with the kill at most 0.4 s after the disk had filled, some call waited over 2 s in 4 of 10 faults on `ec35eaa`, and in 1 of 10 on the new build. It is not fixed.

The month's slow calls were spread over 85 faults and over the whole of each, and not only its start. No run on a quiet machine separates the load from the repair.

## `run full` on idle machines

At `e1af6e9`, seed 7 passed, seed 8 returned one old size ([since fixed](kernel-contract.md#a-stat-beside-a-truncate-of-the-same-mount)), and seed 9 failed `latency` with 228 ms. At `50725bd`, seeds 37 and 38 passed every check.

`run-month full --seed 39` failed `recovery` there. A repetition with `status` sampled every 2 s showed no stuck rebuild: the members had 30 to 250 pending records, as in flight, but counted as behind for over 3 s
after each reboot, also those that had not rebooted. Why the digests confirm so late at a load average of 25 is open. The farm's restarted server was also still behind after two minutes.
