# After a truncation or a hole within a mapped page, its writeback undid foreign writes

Found by an independent model-run test of the mount.

**Symptom.** Two mounts made 20 locked increments of a mapped counter, with an `ftruncate` to the same size in each. The counter reached 10.

**Cause.** The mount erased the hashes of partly covered pages, which the kernel keeps. A page without a hash passed every comparison, and a file without hashes was not flushed at an unlock.

**Fix.** Such a page gets its new hash, like those of all [own changes](own-write-fails-mapping.md). A missing hash means zeros.

**Test.** `test_unlock_saves_a_page_after_a_truncation_within_it`, `test_writeback_after_an_own_change_undoes_no_foreign_write`.

**Cost.** One read of the page.
