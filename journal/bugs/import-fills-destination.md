# A move filled its destination for good

**Found by** an independent model-run test of growth.

**Symptom.** Overwrites of one file of 48 MiB put 477 MiB of dead blobs on the destination, which then purged its trash, and the drain never ended. A plan gave a slot of 132 MiB to a set of 128 MiB. A second drain skipped the check for space.

**Cause.** The destination frees nothing during an import, the mover copied without a limit, and a full destination made it wait for space that only its own end could return.

**Fix.** The invariant: *an import that cannot finish within the destination's space is cancelled and erased.* The mover cancels it if the slot does not fit, or if its replaced bytes exceed both its live bytes and 64 MiB,
or 4 MiB beside a set that is 80% full. A full destination cancels its imports itself, which covers a mover that has restarted.
The planner moves a large slot only to a set that ends less full than the donor is, and each drain checks the space while any draining set has slots.

`set drain` also needed the capacity of a dead set without slots, so that set could never be removed. It no longer does.

**Tests.** In `growth/`: `overwrites_fill_destination_forever.py`, `planned_slot_exceeds_added_set.py`, `second_drain_skips_fit_check.py` and `dead_set_without_slots_cannot_be_removed.py`.

**Cost.** A cancelled slot is copied again from the start, after 25 s. A slot that is always overwritten faster than it is copied still never moves.
