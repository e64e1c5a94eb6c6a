# A spare without free space took over

**Found by** an independent model-run test of spares and membership.

**Symptom.** It filled its disk, and every write of the set failed with ENOSPC.

**Cause.** The set's data was compared with the size of the spare's file system.

**Fix.** It is compared with the free bytes plus those of the spare's own store. A member with an empty disk still compares with the size, because the store that it has set aside must not block its rebuild.

**Test.** `ClaimTest.ASpareWhoseDiskAnotherProgramHasFilledReplacesNobody`.

**Cost.** None.
