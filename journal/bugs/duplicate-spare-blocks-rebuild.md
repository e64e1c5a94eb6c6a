# Two machines that ran as one spare blocked a rebuild

**Found by** an independent model-run test of open leads.

**Symptom.** They joined two sets at the same time. A replaced disk of the first set then never joined.

**Cause.** A survey kept one address for each server index, so one of the two members seemed to be down.

**Fix.** It asks each member at its own address. `status` does not yet report the duplicate index.

**Test.** `DuplicateSpareTest.AnEmptyDiskJoinsASetWhoseSpareIsInAnotherSetToo`.

**Cost.** None.
