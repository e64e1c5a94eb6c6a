# Two guards waited for each other for ever

- **Found by** reasoning about the [rules for values](../validation.md).
- **Symptom.** After a faulty client had stored two directory removals that commit in each other's directory, both directories refused changes.
- **Cause.** Aborting either removal needs a fence on an entry of the other directory, whose closed guard refused it.
- **Fix.** A closed replica takes an accept that leaves its stored link, receipts and intent as they are. Such a replica never counts as empty, so no removal relies on its refusal.
- **Test.** `SimulatedInvalidValueTest.CycleOfGuardsIsResolved`. The test of 300 cycles expected `EROFS` within the timeout, and now expects success. Only a faulty client shows it, so it was not run on real processes.
- **Cost.** A closed replica decodes the stored entry before it refuses an accept with a link.
