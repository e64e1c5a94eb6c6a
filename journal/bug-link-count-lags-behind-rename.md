# A replaced file's link count lags behind the rename (open)

- **Found by** an independent model-run test, with [the same lag after an unlink](bug-link-count-lags-behind-unlink.md).
- **Symptom.** Right after a rename over a file, `fstat` on another mount returns the old link count.
- **Cause.** The rename leaves the replaced inode to the settling in the background, unless it has seen the file locked.
- **Attempt.** Rename and `PublishFile` set `EntryChange::settles_link_count`, as unlink does. Two real mounts then showed the right count for 20 of 20 files.
  But in the simulator a call took up to 122 ms in `HungDiskLatencyTest` (limit 40 ms), and 230 ms beside a frozen server (limit 200 ms). It was reverted.
- **Second attempt.** The rename prepared the replaced inode beside its commit, and then waited only for the removal of that link. The test below and the 63 contention tests passed.
  Two of 30 cases of `HungDiskLatencyTest` took 61 and 71 ms, so it was left out. The slow calls were creates and listings, which read the directory's inode just as a server with hung reads began to stall its log.
  They waited up to 60 ms for that server. If such reads repeat their poll instead, this design may pass.
- **Third attempt.** The same design on two real mounts gave the right count for 20 of 20 files, against 1 of 20. But the link is then often gone between another mount's lookup and its next request.
  Beside a publisher, 6 of 391 calls of `link` on the name gave `ENOENT`, and 4 calls of `stat` the link count 0. Without the change none of 401 did, since that needs a delay of 20 ms.
  The guarantees allow the lag, and forbid that `ENOENT`, so the change was left out. The kernel repeats a call only once, and does not tell `stat` from `fstat`.
- **No fix in the reader.** An inode does not know its names, so a reader cannot find the receipt.
- **Test.** `LockFaultTest.KnownIssueHolderSeesTheLinkCountAfterARenameOverAnUnlockedFile`.
