# After `server recover`, a lost rename made a whole tree unreachable

**Found by** an independent model-run test of the operator's tools.

**Symptom.** The old name was on a healthy set and the new one on the recovered set. 5 of 24 directories had neither, `repair` printed none of them, and `fsck` failed for ever.

**Cause.** `repair` visited only what the root reaches.

**Fix.** It now scans all records for inodes that count a link without an entry, and links them in `/lost+found`. It also removes the links of lost names, and gives the entries of a lost directory a new inode.
A scan is no snapshot, so a finding needs two further scans without the link, during which the inode has not changed.

**Tests.** `RolledBackSetTest.RepairNamesWhatALostRenameHasHidden`; `test_repair_after_recovery_from_a_stale_survivor` now requires a clean `fsck`.

**Cost.** One more scan of all records in an idle, intact cluster, and up to four otherwise. Files that were deleted during the survivor's absence can appear there too.

**Follow-up: a live file moved to `/lost+found`.** An independent model-run test of `repair` hid a new file from both scans with two renames, on a healthy cluster. A client that reuses the source name erases the link before the inode changes.
A third scan now looks for the receipts of such renames, and a file that one names is skipped. Test: `RolledBackSetTest.RepairSkipsAFileWithAnUnsettledRename`. Cost: up to five scans instead of four.
A file with a second name now also loses the one in `/lost+found`, although that is newer (`RepairRemovesTheDuplicateNameInLostAndFound`).
