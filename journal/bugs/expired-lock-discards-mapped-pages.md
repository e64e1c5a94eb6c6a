# An expired lock of another mount made a mount discard mapped pages

Found by an independent model-run test of the fixes to mappings. The previous release has it too.

**Symptom.** A process had closed its locked file during an outage. Long afterwards, `msync` on another mount gave EIO and lost its stores, although nobody held a lock.

**Cause.** Only a contender evicts an expired holder, and a non-blocking one only if it refuses the wait with EAGAIN. The request for the mapping lock used another code.

**Fix.** It uses EAGAIN. A holder that has not expired yet still fails the writeback.

**Test.** `test_expired_lock_of_another_mount_fails_no_writeback`. A conflict now costs one more round.
