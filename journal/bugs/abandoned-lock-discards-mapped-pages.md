# An abandoned lock of another mount discarded mapped pages until it expired

Listed among the [known issues](../../docs/known-issues.md).

**Symptom.** `msync` gave EIO within 10 s of a `close` that could not release its lock.

**Cause.** The first conflict was final.

**Fix.** The save waits until the holder is gone, or has renewed or changed its lock.

**Test.** `test_unexpired_abandoned_lock_of_another_mount_fails_no_writeback`.

**Cost.** A real conflict is reported after about 2 s, and an abandoned lock delays the save by up to 10 s.
