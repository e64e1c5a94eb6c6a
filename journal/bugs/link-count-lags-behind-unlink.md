# A lock file had two holders after its unlink

- **Found by** an independent model-run test of the known faults.
- **Symptom.** After a third mount's `unlink` had returned, one process locked the old file and saw `st_nlink` 1, and another locked the new
  one (50 of 50 files).
- **Cause.** The link count was settled before the return only if the remover had seen the file locked, and otherwise 20 ms later.
- **Fix.** An unlink settles the link count before it returns, if the inode's set has a quorum.
- **Left.** The library and the commands skip the wait while they remove names in the order of their own listing. A rename over a file has
  [another design](link-count-lags-behind-rename.md).
- **Test.** `LockFaultTest.HolderSeesTheLinkCountAfterTheUnlinkOfAnUnlockedFile`.
- **Cost.** An unlink takes a prepare and an accept more: 798 rounds for 200 files, where the limit of the listing test is 400.
