# An unlink in a returned slot deleted a published file

**Found by** an independent model-run review of the protocol.

**Symptom.** After `server recover` had returned slots to their source, the removal of revived temporary names deleted 105 to 228 of 4,000 files that had their final names.

**Cause.** The return rolls the slot back, but only the *recovered* set awaited `repair`.

**Fix.** The invariant: *the set that serves a rolled-back slot awaits `repair`.* The recovery proposes the mark in that set's membership before it opens the gate, and a marked set starts no move, so the slot cannot leave its mark.
A mark in the gate would be finer, but clients see memberships and not gates, and programs of 0.3.0 would ignore it.

**Tests.** `simulator --recoveries` fails without `ReturnedSlotAwaitsRepair`. `protocol/returned_slot_loses_published_files.py` passes.

**Cost.** That whole set deletes no file and moves no slot until `repair`, also if a late spare causes the return after an earlier `repair`.
