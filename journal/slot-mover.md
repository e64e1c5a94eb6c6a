# The mover of slots

**Problem.** A set must hand a slot to another set while clients use it, with no call waiting over 200 ms, at most of a rebuild's rate, and a small cluster must double within a minute.
[slot-gates.md](slot-gates.md) has the replica's side. The protocol was model-checked first: copy, seal, two witnesses, delta, commit. This entry has what the models did not decide.

## Imports

| option | verdict |
|---|---|
| The ordinary proposer, with a verbatim write | Two rounds for each key, and its rewrite drops the blobs that only a page references. |
| **One accept without a prepare** | Chosen. A move id has one writer. Its scan of all three destination replicas, each with the new gate, has seen every earlier ballot, and a healer's rewrite still prepares. |

**Which blobs a changed file needs.** A set of all sent blob ids costs 32 bytes for each extent, which is a gigabyte for a slot of 4 KiB writes. The mover keeps only the last imported value, and compares the two extent maps page by page.
A blob that the source has freed meanwhile is recorded as missing, and the next import asks for it only if it is still referenced. A 32 MiB file under 150 writes a second was sent less than 1.25 times.

**Trap found by reading.** An audit frees unreferenced blobs whose ids are below the record's version. An imported blob keeps the id that the source gave it, so it can be below an *earlier* import, and the audit of that one would free it.
Audits therefore erase nothing during an import.

**Trap found by reading.** `rmdir` succeeds when two closed replicas are empty, because the closed guard keeps the third one's name from ever being chosen. An import passes the guard, and would choose it.
The models had no guards. Such an entry now aborts the seal and gets an ordinary round.

## Who sends the bytes

The first mover read every blob from its own disk and sent three copies. Simulator, 125 MB in frames of 1.3 MB, MB/s, one seed:

| limit | rebuild | the mover sends, 16 slots | all three replicas send, 16 slots | and copies pause for a seal, 2 slots |
|---|---|---|---|---|
| links of 125 MB/s, under load | 112 | 41 | 111 | 103 |
| hard disks, idle | 136 | 41 | 99, 16 aborted seals | 112, none |
| hard disks, under load | 93 | 16, longest call 723 ms | 50, 192 ms, 10 aborted seals | 48, 154 ms, none; with 16 slots 43, 124 ms, none |
| SSDs, under load | 706 | 873 | 848 | 918 |
| hard disks, files of 32 KiB | 122 | 5 | 11 | 12 |

Letting each destination replica fetch from one source replica was rejected without a run: it fixes the links, but each source disk then reads everything. With forwarding each reads a third, and the mover stays the only author of ballots.

**Missed:** 80% of a rebuild on hard disks under load, and for small files. A slot is a small, scattered share of its disk, so each blob costs a seek. Only one pass over the disk for all leaving slots would avoid that,
and it would need all their records in memory and all their imports open for days.

## Many slots

The plan had one slot at a time, each with a lease deadline of 1.1 s: 2.5 hours for 8,192 empty slots. The mover now asks when the slot's last lease ends, which for most is at once, and runs 256 moves together.
A local scan first tells whether a slot is large; four of those copy at a time. No message covers several slots, because this was fast enough.

Real processes on one 32-core machine that other work kept at a load of 75 to 215, built with `-O1`, on tmpfs, with 100 publishes a second. One set grew to two, until `rebalance wait` returned:

| data before | load | seconds | move, MB/s | rebuild, MB/s | longest call, ms | longest seal, ms |
|---|---|---|---|---|---|---|
| 4 GB | 76 | 12 | 382 | 522 | 21 | 42 |
| 4 GB | 141 | 29 | 99 | 305 | 74 | 64 |
| 4 GB | 209 | 23 | 197 | 374 | 129 | 106 |
| none | 216 | 15 | | | 88 | 122 |

No seal was aborted. These rates include the gate rounds of 8,192 nearly empty slots on the same event loops. With all six servers on one virtual disk, at low priority and a load of 103, a growth and a drain took 24 and 17 s, and the longest call 208 ms.

## The pause

- The mover is the third replica, not the first voter. No move starts unless all three vote, so it needs no election, and clients neither ask it first nor take their FIFO locks there.
- The destination opens before the source's gate becomes `moved`, which costs a fourth disk round. In parallel, a crash could leave a `moved` source and a closed destination, and no replica with a reason to act.
- A fixed timeout of the seal, with a rule to seal only while syncs are fast, would keep a cluster with slow disks from ever growing. The gate carries the timeout, which grows after repeated aborts.

## Release

The plan waited 6 minutes, so that every live client had reported its open files to the destination. **Wrong first guess:** release at once if the slot has no orphan. A file that is open and still linked can lose its name a second after the move.
The exact condition is that the source has no report in the slot, given that a client withdraws a report only after the destination has it. A silent client's report expires at the source as it always did.

## What the simulator found

No seed showed a loss. Scripted faults at each step passed at the first run; random seeds found three bugs:

- The erasure of a cancelled import scanned a replica that still had the `importing` gate of the same move id. A late import then outlived the release.
- The readiness poll merged the status of a server that had left the destination for another set, and so took that set's membership. The move waited for ever.
- The mover proposed an epoch that a learner had already reported, which stopped the server at an invariant.
