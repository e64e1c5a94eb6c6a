# A mapping lock never evicted a dead holder

- **Found by** an independent model-run test of the changes to mapped pages.
- **Symptom.** After a process on another mount had closed its locked file during an outage, each `msync` gave `EIO` and discarded the stores, although
  nobody held a lock. The previous release has it too.
- **Cause.** A failed release leaves an entry that only a contender's eviction removes. A request tried that at once only if it refused to wait with
  `EAGAIN`, and a mapping lock refuses with `EDEADLK`.
- **Fix.** A request for a mapping lock tries the eviction after each conflict.
- **Left.** The writeback still fails in the 10 s before the entry expires.
- **Test.** `LockFaultTest.MappingLockEvictsAnExpiredHolder`.
- **Cost.** One request to two replicas before such a writeback fails.
