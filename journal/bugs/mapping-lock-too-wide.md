# The mapping lock discarded pages that nobody else had locked

Found by an independent model-run test of the clients.

**Symptom.** `fsync` gave EIO and lost stores if another mount locked a page between two of this mount's, or if readers on both mounts held `flock`. An unlock could also return without saving its page.

**Cause.** A run of pages needed one covering lock, the mapping lock was the hull of all runs, read-only descriptors counted, and any mapping lock made an unlock skip its save.

**Fix.** Coverage uses the union of the exclusive locks. The mapping lock has separate ranges, which are joined only beyond 64. Only a lock of a writable descriptor requires it. An unlock skips the save only after a store outside the exclusive locks.

**Test.** `tests/cluster/test_kernel_mapping_locks.py`.

**Cost.** One lock request for each separate run of pages.
