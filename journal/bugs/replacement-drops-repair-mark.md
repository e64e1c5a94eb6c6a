# A disk replacement ended the postponement of deletions

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After a restoration, the replacement of one disk let the servers delete files before `repair` had run.

**Cause.** The mark is the cause of one member, which its successor overwrote.

**Fix.** If the last marked member is replaced or moved, a peer inherits the mark. A field in the membership would have changed the stored format.

**Test.** `SetAwaitsRepairAfterTheReplacementOfAllDisks`. **Cost.** The mark overwrites the record of an earlier move, so a marked member's next move needs an empty disk.
