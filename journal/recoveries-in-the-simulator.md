# The simulator combines moves with recoveries

**Problem.** Three losses of release 0.3.0 needed a move and a rollback together. Seeds with moves never ran `server recover` or `server adopt`, and recovery had only scripted tests.

| question | options | choice |
|---|---|---|
| Which run? | More faults in the ordinary one; or a run of its own. | Its own, `--recoveries`. A rollback loses acknowledged writes, so the linearizability check does not apply. |
| Which files must survive? | A model of what each backup has; or the stores themselves. | The stores, read while all servers are stopped. A file counts if the newest owner of its slot has it, or else every set with records of that slot. |

Two of my first expectations were wrong. A survivor may lack a blob, after which no heal ends, so the operator recovers only from a member that has all. An inode whose first link is undecided in the backup is no named file.

It fails without each of `ErasureIsRecorded`, `ReleaseReadsOwnerGate` and `ReturnedSlotAwaitsRepair`, first at seeds 3, 90 and 93. A seed took 1.1 to 1.4 s of one core at `-O1` on a saturated machine.

## What it found

| seed | bug | state |
|---|---|---|
| 34, 563 | A grace period, and an import, that never ended | [fixed](bugs/slot-erased-without-proof.md) |
| 208 | Slot maps of equal versions were never merged | [fixed](bugs/equal-slot-maps-never-merge.md) |
| 501 | An abort revived a name whose removal deleted its file | [fixed](bugs/abort-revives-name-on-healthy-set.md) |
| 10202 | A restored source ended the grace period of an open file | [fixed](bugs/move-keeps-all-orphans.md) |
| 20330 | No set had a complete copy of a slot. The recovered set opened its own, empty import, and another set's later import, which had the files, was replaced. | open |
| 20592 | A restored destination opened its import without a grace period, although the source had the report of a frozen client. The open, unlinked file was deleted right after `repair`. | open |

The last search, of seeds 20001 to 20600, failed only on the last two. No fix of them has been tried yet. For the first, `RankCopy` could prefer the import with the higher move id, or one with records. For the second, `OpenCopy` could set `keeps_orphans` when it opens an import.

It has no outage during a move apart from the backup, no spare that replaces a member, and no added or removed set.
