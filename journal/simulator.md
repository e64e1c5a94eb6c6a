# The design of the simulator

**Problem.** Run the production code under enough schedules to find protocol bugs, and judge each run without false alarms,
in about 20 ms.

## The checker

Names form one history, because renames tie them together. Each file's content is a history of its own. A new file gets the
number of its operation as its group id, so a create that never returned can still be recognized later.

The search is best-first over (applied operations, state). An observation is applied as soon as it matches, which loses no
order. An operation of unknown outcome costs 8 steps of progress, so that nearby reorderings are tried first. I chose that
over plain depth-first search by reasoning and did not compare them. Faults stop after 12 unknown outcomes. A search that
visits ten million states fails the seed, so that a real violation cannot hide as "inconclusive".

| what reached the first limit, a million | how often | change |
|---|---|---|
| 8 to 10 tasks write one file and nothing reads it | 6 of about 90,000 seeds | the workload reads the files after 80 / task count changes |
| the attributes that chmod returns were a step of their own | 1 of about 140,000 | they are checked at the change's own point, which is also stricter |
| seed 1056131, a read after concurrent writes | 1 of about 140,000 | the limit is ten million |
| 20 clients rename onto one name while others list it | 22 of 826 | not kept: the simulator stays at 10 tasks, and 20 writers are left to the tests on real processes |

### Many writes to one file

Four of 5 million seeds still reached the limit or exhausted the memory. The search ordered two overlapping writes wrongly, learned
that only at a read hundreds of steps later, and tried every order in between first. Orders that differed in bytes that nobody read
also counted as different states.

`file_reduction.cc` finds the possible sources of each byte that a read returned. A written byte that is nobody's source becomes a
value that matches no read, which merges states. Any other write of that byte must not come between all the sources and the read,
which rejects a wrong order at once. Both only remove orders, so a mistake causes a false alarm and cannot hide a violation. A test
compares the verdicts with the plain search on 20,000 small histories.

| search | undecided within 16 MiB, of 20 random histories of 200 operations that overlap about 20 others |
|---|---|
| plain | 14 |
| unread bytes merged, and constraints from bytes with one source | 6 |
| also from bytes with several sources, such as zeros | 6: my guess was wrong, and all six were stuck at an append |
| also from the size that an append or a short read saw | 1, which the default limit decides |

Seeds 862558, 1479824 and 3332595 (at `f81940a`) and 10626045 (at `a2d660b`) now pass in at most 0.4 s of CPU and 53 MB each. Before,
1479824 and 10626045 ran out of 6 and 12 GB. The second row was enough for the first three. Each disabled safety rule was still detected.

### Large files

At `b6c6fae`, seeds 74099208 and 74463481 reached the limit of 1 GiB of queued states in about 2 s. They looked like hard searches, but
the files had grown to 340 and 700 KB, and each state held a copy with two bytes for each byte: a few thousand states filled the limit.
States now hold runs of equal bytes. With only that change, both seeds pass at that commit, in 1.2 and 2.1 s and 72 and 106 MB.

### The final check's retry

Seed 2679021 needed two repetitions of the final check: its scan found a corrupt row and started a rebuild, and a client then
settled an old creation. More retries would also excuse a tombstone that keeps returning. Instead, a repetition is free only if an epoch
rose, and the one other retry first waits until every client has begun to settle.

## Making the faults count

With crashes, partitions, freezes and disk faults at random times, removing a safety rule was detected within 500 seeds for
13 of the 17 rules. The other four showed what the first version lacked.

| rule | first version | what was missing | first failing seed afterwards |
|---|---|---|---|
| FloorAfterEviction | none within 12 s | a client that stalls between prepare and accept: any turn of a host may now stall | 358 |
| CeilingAfterRestart | none in 3,000 | the same, and runs that stay on one file | 1,427 |
| RepairCarriesBlobs | none in 3,000 | a blob with one copy gives a wrong answer only if that very disk is lost in the next milliseconds, so a monitor now counts copies | 444 |
| FreeNeedsChosen | none in 3,000 | heal that stays off while accepts reach minorities: the fault "separate peers" | 3,356 |

The second column is for all fault levels and the last for `unrestricted`. Half of all faults are injected up to 3 ms after
a mutation starts or a rare branch is reached, because most of a run's time is idle.

### The margin of the mutation tests

Each mutation test has 30,000 seeds, and every change of timing draws them anew. `RenewalChecksVersion` had once needed 14,653. The first
failing seed says little, so I measured rates: seeds per detection at `unrestricted`, from seed 1. A rate of 1 in 300 misses a tenth of the
budget once in 22,000 draws, and 1 in 1,000 once in 20.

| rule | before (detections) | after (detections) | what was missing |
|---|---|---|---|
| RenewalChecksVersion | 2,700 (3) | 190 (50) | a client that is idle for one to four leases while another renames its directory |
| CeilingAfterRestart | 1,000 (8) | 150 (50) | a pause at the moment when a second proposer gets its promise, and a restart of the whole set |
| FreeNeedsChosen | 600 (12) | 77 (50) | an accept that stays on one replica for several digest intervals, while another replica lags |
| LearnNeedsChosen | 420 (13) | 110 (50) | the same |
| DropNeedsAllReplicas | 270 (12) | 68 (51) | an outage longer than `history_lifetime` |
| RecallWaitsForKernel | 240 (12) | 220 (45) | more busy paths; this gained nothing measurable |
| FloorAfterEviction | 210 (12) | 100 (50) | the same pause as for the ceiling |
| the other 14 | at most 112 | at most 95 | |

Detections in 1,000 seeds of the one-file focus, for each attempt:

| attempt | CeilingAfterRestart | FreeNeedsChosen | LearnNeedsChosen |
|---|---|---|---|
| before | 6 | 9 | 5 |
| longer gaps between the resumptions of the clients | 5 | 8 | 3 |
| a digest interval of 3 ms, at twice the CPU time | 3 | 20 | 6 |
| faults every 15 ms instead of 40 | 10 | 12 | 6 |
| half of the restarts restart the whole set | 11 | 10 | 4 |
| the pause waits for `kTakeoverBranch` | 23 | 13 | 3 |
| both | 49 | 14 | 3 |
| only the fault "limit accepts to one replica" | | 234 | 224 |
| that fault with the peers separated too | | 223 | 5 |

Tuning intervals gained little. A trace showed why: most writes come from the client that already owns the key, so a pause at a random
write separates no prepare from its accept. The directory focus alone did not help `RenewalChecksVersion` either (3 of 3,000 seeds): pauses
are log-uniform, and few outlasted a lease. A lookup on each side of a pause of 1.5 to 3 leases gave 20.

## fsck

A scan is no snapshot. One option was to recheck each suspect by point reads. That cannot confirm "this inode has no name",
since an inode has no pointer to its entries. fsck therefore repeats the whole scan, and keeps a finding only while every
pass makes it again with the same record versions. One code path serves both purposes. A clean idle cluster costs one pass;
a real problem costs about 30 s. Two passes are not enough: two renames can hide a file from both while its inode is read
between their updates.

## Cost

A seed takes about 16 ms of one core, measured over 300 seeds with `perf` before the longer faults were added. No function
has more than 8% of the profile.

Over 400,000 seeds have run so far, across successive commits, on a shared 32-vCPU AMD EPYC virtual machine. The run of a million seeds at one commit is
still to do: `build/simulator --count 1000000`.
