# A replaced file's link count lags behind the rename (open)

- **Found by** an independent model-run test, with [the same lag after an unlink](bug-link-count-lags-behind-unlink.md).
- **Symptom.** Right after a rename over a file, `fstat` on another mount returns the old link count.
- **Cause.** The rename leaves the replaced inode to the settling in the background, unless it has seen the file locked.
- **Attempt.** Rename and `PublishFile` set `EntryChange::settles_link_count`, as unlink does. Two real mounts then showed the right count for 20 of 20 files.
  But in the simulator a call took up to 122 ms in `HungDiskLatencyTest` (limit 40 ms), and 230 ms beside a frozen server (limit 200 ms). It was reverted.
- **Test.** `LockFaultTest.KnownIssueHolderSeesTheLinkCountAfterARenameOverAnUnlockedFile`.
