# A failed `close` kept the POSIX lock of a dead process

Found by an independent model-run test of names and locks.

**Symptom.** A process was killed with a buffered write in an outage, or exited with a failed writeback. Its lock was renewed for as long as its parent had the descriptor.

**Cause.** The mount failed FLUSH before its handler ran. After a failed WRITE of pages, the kernel sends no FLUSH at all.

**Fix.** A WRITE of pages always succeeds, and FLUSH always releases the locks: in the background, after the saves, if those are delayed. A new lock waits for such a release.

**Test.** `test_exit_with_a_failed_writeback_releases_the_lock`, `test_kill_with_buffered_writes_in_an_outage_releases_the_lock_after_them`.

**Cost.** None is known.
