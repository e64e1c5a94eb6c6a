# A spare without free space took over

**Found by** an independent model-run test of spares and membership.

**Symptom.** It filled its disk, and every write of the set failed with ENOSPC.

**Cause.** The set's data was compared with the size of the spare's file system.

**Fix.** It is compared with the free bytes plus those of the spare's own store. A test of this fix showed the same for a member with an empty disk, which now compares in the same way, unless it has set a store aside: that must not block its rebuild.

**Test.** `ClaimTest.ASpareWhoseDiskAnotherProgramHasFilledReplacesNobody` and `AnEmptyStoreWhoseDiskAnotherProgramHasFilledDoesNotJoin`.

**Cost.** None.

**A changed test.** `test_files_with_one_copy_are_repaired_first` relied on such a disk joining. It now fills the disk just after the join, with the same sizes and checks.
