# One open file kept all orphans of a moved slot, sometimes for ever

**Found by** independent model-run tests of growth and of the clients' record.

**Symptom.** After a mount had died with one open file, 100 replaced frames of its slot kept their space, and `fsck` reported each. `rebalance pause` did the same. After `set remove --force`, the slots never deleted a file or moved again.
The outage of a drained set failed `execve`, and a cancelled drain stalled releases for 9 minutes.

**Cause.** A move reduced the source's reports to the flag `keeps_orphans`. Only the source cleared it, in the task that also erases, which a pause stops and which worked through slots that had returned.

**Fix.** The invariant: *the destination keeps the files that the source has reports of, and no longer than those reports last.*

- The source writes the union of two replicas' reported ids into the destination's gate, and shrinks it as clients move their reports. The collector, announced unlinks and executables consult that list.
- That runs in its own task, also during a pause. An erasure skips a release whose gate has changed.
- The destination ends the period itself 5.5 minutes after it has seen the source removed, or if the source has lost the move. `rebalance wait` counts those slots.
- A source that awaits `repair` may have lost reports, so it neither shrinks a list nor ends a period. `simulator --recoveries` found that with seed 10202: a restored source made its destination delete an open file.

Importing the reports into the destination's table with the seal would need a feature level and a second code path until finalization. It would also need a rule for when a client's own report supersedes the imported one.
The list only narrows the flag, so an older server that ignores it keeps too much, never too little.

**Limits.** A slot with over 1,024 reported files has no list. A slot still cannot move on, and its source cannot be removed without `--force`, until the reports have expired.

**Tests.** `KeptFilesTest.PausedMoveKeepsOnlyTheFileOfASilentClient` and `GracePeriodEndsAfterTheForcedRemovalOfItsSource`, and the six scripts.

**Cost.** One write of a gate for each change of a list.
