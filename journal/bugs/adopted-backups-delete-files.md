# Adopted backups deleted intact files before `repair`

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A set was restored from three backups that were taken during a copy. 13 of 552 frames that were readable afterwards were gone 45 s later.

**Cause.** A restored inode's first link was unsettled, and its temporary name was gone, so it became an orphan. Only `server recover` postponed the deletion of orphans until `repair`.

**Fix.** `server adopt` and `recover-keys` store a request. The server deletes no orphan while it has one, and proposes the same mark in the membership as `recover` sets. Nothing tells a backup from a moved disk, so every `adopt` does that.
After `adopt` the proposal needs all three members; until then only the adopted ones postpone.

**Test.** `RolledBackSetTest.FileWhoseLinkWasUnsettledInAdoptedBackupsSurvivesUntilRepair`, `test_operator_accepts_the_loss_of_keys_that_the_peer_missed`. **Cost.** After each `adopt`, deleted files keep their space until `repair` has run, and the member counts as moved once.
