# An undecided change blocked the later holders of its lock (partly open)

- **Found by** an independent model-run test of the clients.
- **Symptom.** A set lost its quorum during a truncation under a POSIX lock. Later holders of the lock got `EROFS` for changes on a healthy set, as did a `link` of the locked file.
- **Cause.** The change's intent stayed on the locked inode, and the next intent had to decide it on the set without a quorum.
- **Fix.** Such an intent only delays the eviction of its client's holders. Once none of those that preceded it is left, the next intent overwrites it.
- **Left.** While that holder keeps its lock, the intent must stay, and an inode has only one.
- **Tests.** `NameFaultTest.UndecidedChangeUnderAReleasedLock*`, and `KnownIssueUndecidedChangeUnderAHeldLockBlocksNoChangeOnAHealthySet`. The original script passes on real processes.
- **Cost.** None.
- **Not built.** A list of deferred intents in the inode would remove the rest. Release 0.2.0 ignores an unknown field, so it would evict the holder without aborting those changes. That needs a new wire version.
