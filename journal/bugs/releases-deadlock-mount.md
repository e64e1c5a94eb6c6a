# Many releases of mapped files deadlocked the mount

Found by an independent model-run test of the mount.

**Symptom.** A process with shared `flock` locks on 400 mapped files exited. Every page read, writeback and release of the mount then hung.

**Cause.** RELEASE is a background request, and its handler waited for a writeback before it gave up the mapping lock. A writeback is a background
request too, and the kernel holds those back while 256 are unanswered.

**Fix.** The handler replies first, and keeps a reference on the node while it releases the mapping lock. No other background request waits for the kernel.

**Test.** `test_exit_with_locks_on_many_mapped_files_blocks_nothing`. No cost was measured.
