# `SEEK_END` returned an old size after `fallocate`

Found by an independent model-run test of the mount.

**Symptom.** After an allocation of 10 MB and a foreign truncation, an append went to 10 MB, also under a lock.

**Cause.** The mount did not record that the kernel raises `i_size` after FALLOCATE, and so saw no need to lower it.

**Fix.** It records that size.

**Test.** `test_seek_end_is_current_after_an_allocation_and_a_foreign_truncation`.

**Cost.** None.
