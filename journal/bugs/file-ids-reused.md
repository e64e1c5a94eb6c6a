# File ids and move sequences were handed out twice

**Found by** two independent model-run tests, of the operator's tools and of earlier leads.

**Symptom.** After `recover-keys`, or `adopt` of an older backup of one set, new files overwrote intact old ones (40 to 44 of 100), and a directory could be moved into itself.

**Cause.** Both return the allocators and the move lock to older counts. Only `server recover` added a margin. A creator assumes that its inode is unused, and replicas accepted that.

**Fix.**

- `adopt` stores each counter with a margin, as an accept that has reached no peer. The restoration of a lost counter proposes it with a margin. The margins vary, so that two restorations of one backup differ.
- A margin covers about two months at full load, so `repair` also raises each counter to the highest number that any record uses.
- A replica refuses an accept that assumes an empty register, if it holds an inode. The creator then reads that inode. `PublishFile` fails with EUCLEAN. After a create, the first use removes the name, and writes fail with EUCLEAN.

**Not covered.** A create commits on its entry alone, so it succeeds before the collision is seen. Reading the inode first would add a round trip to every create, for a state that only snapshots of a whole set still reach.

**Tests.** `test_adopted_backup_hands_out_no_file_id_twice`, `test_adopted_backup_keeps_moves_in_order`, `DiskDamageTest.AcceptedLossOfAnAllocatorReusesNoFileId`, `RolledBackSetTest.*`.

**Cost.** Each `adopt` uses up at most 1/256 of the set's file ids.
