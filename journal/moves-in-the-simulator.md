# Slot moves in the simulator

**Problem.** The models of a move omit time, a second move, retries across a redirect, listings, directory times and `server recover`. A move also starts only
while all six members vote, takes a few milliseconds of a seed, and concerns one slot of 16,384. A seed's 20 to 150 operations use a few dozen slots, and its
faults come every 3 to 100 ms. Moves that run beside the existing seeds would therefore rarely start, and hardly ever meet an operation.

## Options

| option | verdict |
|---|---|
| Add a set and let the planner move its share | Reasoned. Over 5,000 empty slots move for each one in use. It is left to scripted tests and real processes. |
| Set the targets of the slots in use, and leave operations and faults on their own clocks | Kept for a fifth of the seeds each, because it needs no assumption about where bugs are. |
| **The same, and let operations and faults wait for a step of the move** | Chosen for the others. Each step is a `CountBranch`, which also names the running host. |

The two schedules were not compared by their rates of detection. The mix gave, in 2,000 seeds: 9,490 commits, 410 aborted seals, 1,224 cancelled imports, 72 lost trackers,
1,163 accepts with an unknown outcome that were redirected, 213 clients frozen across two moves, and 450 removed sets.

The final check scans all replicas itself instead of trusting `fsck` or `rebalance status`. That found the leaked record below.

## Bugs

| found by | bug | fix |
|---|---|---|
| seed 1014 | After a cancelled import, the release scanned a replica that still had the importing gate with the same move id. A late import landed there, heal chose it, and the record outlived the release. | The release waits for the cancellation on each replica. |
| seed 1336 | A mover merged the status of a former member, which by then served another set, into the wrong set. Its move never started again. | It ignores that status. |
| seeds 1906, 12039 | While the destination of a committed move had no quorum, calls failed with EROFS after the operation timeout, although `outage_timeout` was longer. | A slot that stays closed counts as an outage. |
| seed 20985 | **A server aborted.** It raised the destination's epoch to one that a learner had already reported. | The raise compares the membership's epoch. |
| seed 11526 | A member that missed its replacement kept voting in a set that was then removed, and never became a spare. | It erases its store. |
| seeds 49, 126, 192, 271, 60985 | `heal wait` never returned, and `fsck` failed or waited for half an hour, if a set was removed while they ran. | Both skip that set. |
| the recovery at each step | A destination that was recovered from an older state kept `keeps_orphans` for ever, so the slot could not move again and its orphans stayed. | The recovery ends the grace period if the source has no open file. |
| `run-growth` | `set remove` called a working set silent. A new process sends its first request in epoch 0, and did not repeat it. | It repeats the request. |
| seeds 30041, 30183 and five more | In a new process, `rebalance status` described the layout of version 0 if the first fetch of the layout failed. | It waits for the newest layout that a reply has shown. |

A seed's schedule changes with the code, so these numbers no longer reproduce them. No seed lost data or returned wrong file contents or names with all rules enabled.

## Wrong guesses

- **One administrator session for the whole seed.** It knew every epoch and the layout, which no command does. About 7,500 seeds missed the bug of `set remove`, and the first run on real
  processes that used the command found it. With the commands in new sessions, 32 of the first 181 seeds failed on it or on the next bug.
- **All intervals are scaled.** The poll of the layout is 5 s, longer than most seeds. Seed 30151 missed an announcement and exceeded a bound that omitted the poll. The bound now has it, and half of the seeds shorten the poll.
- **Any segment size fits.** In seed 40686 a store filled a disk of 160 KiB with segments of 16 KiB, which holds the layout of 32 KiB twice. A store's reserve counts in segments, so seeds with moves now have at least 64 KiB.
- **Random seeds would catch most rules.** In 150 seeds each they caught 13 of the 33. Many of the others guard a step that an earlier one already covers: the mover waits for the leases before it asks a witness for them.
  The rest need two faults within one seal. Scripted tests remove them.
- **Faults at the pace of `run` would meet moves.** 10,000 nearly empty slots move in under 10 s, so only 3 of 7 faults did. The next fault now follows a number of moved slots.
- **A release takes seconds.** With killed mounts, 9 slots waited for the reports of dead clients to expire. They had not after 18 minutes of faults, which restarted all servers every few minutes, and did 5.5 minutes after the last fault. The faults now end ten after the last move, and the small run kills no mount.
  A replica keeps a client's silence only in memory, so a restart begins the count again. Storing it would need a clock that only runs while the client could have reported, and an early expiry deletes an open file, so it stays a known issue.
  `rebalance status` said "about 0 s left" throughout, because it multiplied the 9 slots by the past pace. It now gives no time while slots are blocked and none is being copied.
- **Balance is a count of slots.** The scenario first filled the cluster from 20 directories with a Zipf distribution, and one set was 30% off with equal counts. The planner now weighs bytes, and the scenario writes equal directories and judges bytes.

## The last search before `89dac2eb`

Of 6,200 seeds and 150 with `--locks`, one failed: `fsck` waited for a removed set, which that commit fixes.
